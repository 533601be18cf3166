package latchkey.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RightsTest {
  private static final Role READER =
      new Role("reader", 1, List.of(new Role.Rule(true, "(show|ping)( .*)?|exit")));
  private static final Role OPERATOR =
      new Role(
          "operator",
          15,
          List.of(new Role.Rule(false, "(reload|erase)( .*)?"), new Role.Rule(true, ".*")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "show version",
        "SHOW   Version <cr>",
        "do show version",
        "do-exec ping 192.0.2.1",
        "show logging | include LINK-3",
        "show run|section bgp|count",
        "show version ; exit"
      })
  void aReaderMayLook(String command) {
    assertThat(rights(false, READER).permits(command)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "do",
        "<cr>",
        "showx",
        "exit now",
        "no show",
        "show run | redirect tftp://192.0.2.1/x",
        "show run | tee flash:x",
        "show run > show",
        "show version ; reload",
        "show version && reload",
        "show version || grep x",
        "show `reload`",
        "show $(reload)",
        "show x | include \"a|bash\"",
        "| grep x",
        "show version\nreload",
        "show\tversion",
        "/usr/bin/show version"
      })
  void aReaderMayNotRedirectChainOrStray(String command) {
    assertThat(rights(false, READER).permits(command)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reload",
        "Reload in 5",
        "do reload",
        "do do-exec erase flash:",
        "show clock ; reload",
        "echo y | reload"
      })
  void aDenyRuleCannotBeWalkedAround(String command) {
    assertThat(rights(false, OPERATOR).permits(command)).isFalse();
  }

  @Test
  void onlySystemDirectoriesAreTakenOffAProgramsPath() {
    assertThat(rights(true, READER).permits("/usr/local/bin/show version")).isTrue();
    assertThat(rights(true, READER).permits("/usr/bin/do show version")).isFalse();
    assertThat(rights(true, READER).permits("/tmp/show version")).isFalse();
    assertThat(rights(true, READER).permits("/usr/bin/../../tmp/show version")).isFalse();
  }

  @Test
  void theRulingNamesTheRoleAndRule() {
    Rights both = rights(false, OPERATOR, READER);
    assertThat(both.explain("write memory"))
        .isEqualTo(new Rights.Ruling(true, "operator", 2, "write memory"));
    assertThat(both.explain("show clock ; reload"))
        .isEqualTo(new Rights.Ruling(false, "operator", 1, "reload"));
  }

  @Test
  void aCommandPastTheLimitIsDenied() {
    assertThat(rights(false, OPERATOR).permits("x".repeat(Commands.MAX_LENGTH))).isTrue();
    assertThat(rights(false, OPERATOR).permits("x".repeat(Commands.MAX_LENGTH + 1))).isFalse();
  }

  @Test
  void aBadPatternNamesItsRole() {
    assertThatThrownBy(
            () -> Rights.check(new Role("broken", 1, List.of(new Role.Rule(true, "show (")))))
        .hasMessageContaining("broken");
  }

  private static Rights rights(boolean hasPaths, Role... roles) {
    return new Rights(Stream.of(roles).map(Rights.Compiled::of).toList(), hasPaths);
  }
}
