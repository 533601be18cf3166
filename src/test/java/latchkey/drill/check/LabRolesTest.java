package latchkey.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabRolesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
      show version                     # true  # true
      DO  Show   version <cr>          # true  # true
      showoff                          # false # true
      configure terminal               # false # true
      reload                           # false # false
      do-exec erase startup-config     # false # false
      show logging | include reload    # true  # true
      show logging | redirect flash:x  # false # true
      show version > flash:x           # false # true
      show version ; include x         # false # true
      show version ; reload            # false # false
      show version && ping 192.0.2.1   # true  # true
      ping $(reload now)               # false # false
      """)
  void eachPartOfACommandMustBePermitted(String command, boolean readOnly, boolean operator) {
    assertThat(LabRoles.permits("read-only", command)).isEqualTo(readOnly);
    assertThat(LabRoles.permits("operator", command)).isEqualTo(operator);
  }

  @Test
  void aControlCharacterIsNeverPermitted() {
    assertThat(LabRoles.permits("operator", "show version\nreload")).isFalse();
  }
}
