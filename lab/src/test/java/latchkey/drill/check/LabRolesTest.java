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
    assertThat(LabRoles.permits("read-only", "ios", command)).isEqualTo(readOnly);
    assertThat(LabRoles.permits("operator", "ios", command)).isEqualTo(operator);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
      ios   # show log | include up|down       # true  # true
      ios   # show log | include up | reload   # true  # true
      nxos  # show ip bgp regexp _1_|_2_       # true  # true
      nxos  # show log | include up | reload   # false # false
      ios   # description a ; reload           # false # true
      eos   # description a ; reload           # false # false
      iosxr # show log | utility head -n 20    # true  # true
      eos   # show log | grep x /etc/shadow    # false # true
      junos # set cli screen-length 0          # true  # true
      linux # ping 192.0.2.1 ; reload          # true  # true
      linux # show version "; reload"          # false # false
      linux # show log | include up|down       # true  # true
      linux # show log "| include up|down"     # false # true
      linux # sudo -u root reload              # false # false
      linux # sudo show version                # false # true
      """)
  void eachPlatformReadsALineItsOwnWay(
      String platform, String command, boolean readOnly, boolean operator) {
    assertThat(LabRoles.permits("read-only", platform, command)).isEqualTo(readOnly);
    assertThat(LabRoles.permits("operator", platform, command)).isEqualTo(operator);
  }

  @Test
  void aControlCharacterIsNeverPermitted() {
    assertThat(LabRoles.permits("operator", "ios", "show version\nreload")).isFalse();
  }
}
