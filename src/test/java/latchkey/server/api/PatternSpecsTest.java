package latchkey.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import latchkey.api.RoleSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatternSpecsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "reload\n",
        "reload|\nwrite erase",
        "write\terase",
        "reload ",
        " reload",
        "write  erase"
      })
  void aPatternThatNeedsWhatNoCommandHoldsIsRefused(String pattern) {
    assertThatThrownBy(() -> Specs.rule(new RoleSpec.Rule(null, pattern)))
        .hasMessageContaining("which no command does");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {" *reload", "write  *erase", "reload( .*)?", "reload[^\r\n]*", "reload[ \t].*"})
  void whatIsOptionalOrInAClassIsTaken(String pattern) {
    assertThat(Specs.rule(new RoleSpec.Rule(null, pattern)).pattern()).isEqualTo(pattern);
  }
}
