package latchkey.model.estate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import latchkey.model.credentials.SshKey;
import latchkey.model.marks.Subject;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Policy;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** Who can come by an emergency key, and what its removal ends. */
class EmergencyKeysTest {
  private static final String LINE =
      "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIMsU61M06IfXFA9KJKObygs9wlu529q9LsC13TZDu+b0";
  private static final SshKey KEY = SshKey.parse(LINE + " ann@laptop");
  private static final Principal ANN = engineer("1").withEmergencyKeys(List.of(KEY));

  @Test
  void removingAKeyRevokesItsEngineerAndANewCommentDoesNot() {
    Estate estate = edited(Estate.EMPTY, ANN).done();

    assertThat(edited(estate, engineer("1")).ended()).containsExactly(Subject.principal("ann"));
    assertThat(edited(estate, ANN.withEmergencyKeys(List.of(SshKey.parse(LINE)))).ended())
        .isEmpty();
  }

  @Test
  void theNextHolderOfANameDoesNotGetItsKeys() {
    Estate estate = edited(Estate.EMPTY, ANN).done();
    Principal next = ANN.with(List.of(), Optional.empty(), engineer("2").synced());

    assertThat(edited(estate, next).done().accounts().get("ann").principal().emergencyKeys())
        .isEmpty();
  }

  @Test
  void aSyncKeepsKeysAndGivesNone() {
    var job =
        new Principal(
            "sync", Principal.Kind.JOB, List.of(), false, List.of(AdminRight.SYNC), List.of());
    var scope = new SyncScope(job, Policy.EMPTY);
    var edit = new Edit.PutPrincipal(ANN);

    assertThat(scope.allows(edit, edited(Estate.EMPTY, ANN).done(), Level.NEWEST)).isTrue();
    assertThat(scope.allows(edit, Estate.EMPTY, Level.NEWEST)).isFalse();
    assertThat(scope.allows(edit, edited(Estate.EMPTY, engineer("1")).done(), Level.NEWEST))
        .isFalse();
  }

  @Test
  void aJobHasNeitherKeysNorTheRightToExtend() {
    var job = new Principal("job", Principal.Kind.JOB, List.of(), false);

    assertThatThrownBy(() -> job.withEmergencyKeys(List.of(KEY)))
        .hasMessageContaining("Only an engineer");
    assertThatThrownBy(
            () ->
                new Principal(
                    "job", job.kind(), List.of(), false, List.of(AdminRight.EXTEND), List.of()))
        .hasMessageContaining("Only an engineer");
  }

  private static Principal engineer(String id) {
    return new Principal("ann", Principal.Kind.ENGINEER, List.of(), false)
        .with(List.of(), Optional.empty(), Optional.of(new Synced("sync", id)));
  }

  private static EstateEditor edited(Estate estate, Principal principal) {
    var editor = new EstateEditor(estate, Level.NEWEST);
    editor.apply(new Edit.PutPrincipal(principal));
    return editor;
  }
}
