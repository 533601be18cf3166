package latchkey.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import latchkey.model.Account;
import latchkey.model.Digest;
import latchkey.model.Edit;
import latchkey.model.JobKey;
import latchkey.model.Mark;
import latchkey.model.Principal;
import latchkey.model.Refused;
import latchkey.model.Role;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import latchkey.wire.Bytes;
import latchkey.wire.Level;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two plans made on one estate never both take effect. */
class PlansTest {
  private static final SignIn ADMIN = new SignIn("admin", 1, 1, 1, Long.MAX_VALUE);
  private static final long BASIS = 1;

  private DirectoryState state = new DirectoryState();

  @BeforeEach
  void found() {
    state.apply(
        new DirectoryCommand.Found(
            new Account(
                new Principal("admin", Principal.Kind.JOB, List.of(), true),
                Optional.empty(),
                List.of(new JobKey.Stored(ADMIN.keySerial(), new Bytes(new byte[32])))),
            Level.NEWEST));
  }

  @Test
  void anOvertakenPlanIsRefusedAfterARestoreTooAndItsIdServesForANewOne() throws IOException {
    var first = (Saved) decide(plan("first", BASIS));
    restart();

    assertOvertaken(plan("second", BASIS));
    assertThat(decide(plan("second", first.index()))).isEqualTo(new Saved(first.index() + 1));
    assertThat(decide(plan("first", BASIS))).as("a retry").isEqualTo(first);
  }

  @Test
  void anOvertakenBulkChangeIsDropped() {
    decide(new Proposal.Stage(ADMIN, 7, 0, role("bulk")));
    decide(plan("small", BASIS));

    assertOvertaken(new Proposal.SwitchOnPlan(BASIS, new Proposal.SwitchOn(origin("bulk"), 7, 1)));
    assertThat(state.mirror().view().staged()).isEmpty();
    assertThat(state.mirror().view().estate().policy().roles()).containsOnlyKeys("small");
  }

  @Test
  void aBulkChangeOvertakesButItsChunksAndMarksDoNot() {
    decide(new Proposal.Stage(ADMIN, 7, 0, role("bulk")));
    decide(new Proposal.WriteMarks(origin("mark"), List.of(Mark.revoke(Subject.key("admin", 2)))));

    assertThat(
            decide(new Proposal.SwitchOnPlan(BASIS, new Proposal.SwitchOn(origin("bulk"), 7, 1))))
        .isInstanceOf(Saved.class);
    assertOvertaken(plan("small", BASIS));
  }

  private void assertOvertaken(Proposal plan) {
    assertThatExceptionOfType(Refused.class)
        .isThrownBy(() -> decide(plan))
        .withMessageStartingWith("Other changes were saved");
  }

  private void restart() throws IOException {
    var bytes = new ByteArrayOutputStream();
    state.freeze().writeTo(new DataOutputStream(bytes), state.level());
    state = new DirectoryState();
    state.restore(
        new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())),
        state.snapshotVersion(state.level()));
  }

  private Object decide(Proposal proposal) {
    return state.apply(new DirectoryCommand.Proposed(proposal));
  }

  private static Proposal plan(String name, long basis) {
    return new Proposal.ApplyPlan(basis, new Proposal.ApplyEdits(origin(name), role(name)));
  }

  private static List<Edit> role(String name) {
    return List.of(new Edit.PutRole(new Role(name, 1, List.of())));
  }

  private static Proposal.Origin origin(String request) {
    return new Proposal.Origin(ADMIN, Digest.of(request), Digest.of(request));
  }
}
