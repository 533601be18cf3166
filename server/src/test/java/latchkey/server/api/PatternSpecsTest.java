package latchkey.server.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatternSpecsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "reload\n",
        "reload|\nwrite erase",
        "write\terase",
        "write\u00a0erase",
        "re\u200bload",
        "\u201creload\u201d",
        "erase startup\u2013config",
        "reload ",
        " reload",
        "write  erase"
      })
  void aPatternThatNeedsWhatNoCommandHoldsIsRefused(String pattern) {
    assertThatThrownBy(() -> Specs.checkCanMatch(pattern))
        .hasMessageContaining("which no command does");
  }

  @Test
  void soIsAnEmptyOne() {
    assertThatThrownBy(() -> Specs.checkCanMatch("")).hasMessageContaining("is empty");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " *reload",
        "write  *erase",
        "reload( .*)?",
        "reload[^\r\n]*",
        "reload[ \t].*",
        "a[[:alpha:]\\]\t]",
        "a[[:alpha:]\u00a0]",
        "a[\\]\u00a0]"
      })
  void whatIsOptionalOrInAClassIsTaken(String pattern) {
    assertThatCode(() -> Specs.checkCanMatch(pattern)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "clear ip bgp *",
        "clear ip bgp * soft",
        "clear ip (bgp *|ospf)",
        "^debug *$",
        "*",
        "*reload*",
        "show run*",
        "conf* t*",
        "conf*( .*)?",
        "interface Gi0/*",
        "delete flash:*",
        "delete *.bin",
        "rm -rf /*"
      })
  void aWildcardIsRefusedWithTheRightSpelling(String pattern) {
    assertThatThrownBy(() -> Specs.checkCanMatch(pattern))
        .hasMessageContaining("Write .* for any text");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "clear ip bgp \\*",
        "clear ip bgp [*]",
        "\\Qclear ip bgp *\\E",
        "vlan \\d*",
        "a\\pL*",
        "a\\x41*",
        "show( [a-z]+)*",
        "show .*\\| *count",
        "vlan 0*(1|2)",
        "ping 10.*"
      })
  void aStarThatMeansWhatItDoesIsTaken(String pattern) {
    assertThatCode(() -> Specs.checkCanMatch(pattern)).doesNotThrowAnyException();
  }
}
