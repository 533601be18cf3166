package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.api.MarkSpec;
import latchkey.api.SubjectKind;
import org.junit.jupiter.api.Test;

class EnforcementTest {
  @Test
  void aRevocationSaysThatTheKeyStillSignsIn() {
    assertThat(report(MarkSpec.of("revoke", SubjectKind.PRINCIPAL, "backup", null)))
        .contains("a job's key still signs in", "latchkey lock backup\n");
  }

  @Test
  void aLockAndADevicesRevocationDoNot() {
    assertThat(
            report(
                MarkSpec.of("lock", SubjectKind.PRINCIPAL, "backup", null),
                MarkSpec.of("revoke", SubjectKind.DEVICE, "core-1", null)))
        .doesNotContain("signs in");
  }

  private static String report(MarkSpec... marks) {
    return new Enforcement(List.of(), Enforcement.canSignInAgain(List.of(marks)), null).describe();
  }
}
