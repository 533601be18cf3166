package latchkey.model.policy;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.model.Shipped;
import latchkey.model.commands.Commands;
import latchkey.model.platforms.Platform;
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
    assertThat(rights(Platform.IOS, READER).permits(command)).isTrue();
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
        "show x | include \"a|redirect flash:x\"",
        "| grep x",
        "show version\nreload",
        "show\tversion",
        "/usr/bin/show version"
      })
  void aReaderMayNotRedirectChainOrStray(String command) {
    assertThat(rights(Platform.IOS, READER).permits(command)).isFalse();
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
    assertThat(rights(Platform.IOS, OPERATOR).permits(command)).isFalse();
  }

  @Test
  void onlySystemDirectoriesAreTakenOffAProgramsPath() {
    assertThat(rights(Platform.LINUX, READER).permits("/usr/local/bin/show version")).isTrue();
    assertThat(rights(Platform.LINUX, READER).permits("/usr/bin/do show version")).isFalse();
    assertThat(rights(Platform.LINUX, READER).permits("/tmp/show version")).isFalse();
    assertThat(rights(Platform.LINUX, READER).permits("/usr/bin/../../tmp/show version")).isFalse();
  }

  @Test
  void theRulingNamesTheRoleAndRule() {
    Rights both = rights(Platform.IOS, OPERATOR, READER);
    assertThat(both.explain("write memory"))
        .isEqualTo(new Rights.Ruling(true, "operator", 2, "write memory"));
    assertThat(both.explain("show clock ; reload"))
        .isEqualTo(new Rights.Ruling(false, "operator", 1, "reload"));
  }

  @Test
  void aCommandPastTheLimitIsDenied() {
    assertThat(rights(Platform.IOS, OPERATOR).permits("x".repeat(Commands.MAX_LENGTH))).isTrue();
    assertThat(rights(Platform.IOS, OPERATOR).permits("x".repeat(Commands.MAX_LENGTH + 1)))
        .isFalse();
  }

  @Test
  void aBadPatternNamesItsRole() {
    assertThatThrownBy(
            () -> Rights.check(new Role("broken", 1, List.of(new Role.Rule(true, "show (")))))
        .hasMessageContaining("broken");
  }

  @Test
  void anUnsafePatternThatWasStoredFailsClosed() {
    String unsafe = "((a?){100}){100}";
    var stored =
        new Role(
            "stored",
            1,
            List.of(
                new Role.Rule(true, unsafe),
                new Role.Rule(true, "exit"),
                new Role.Rule(false, unsafe),
                new Role.Rule(true, ".*")));

    assertThat(rights(Platform.IOS, stored).permits("exit")).isTrue();
    assertThat(rights(Platform.IOS, stored).explain("a"))
        .isEqualTo(new Rights.Ruling(false, "stored", 3, "a"));
    assertThat(rights(Platform.IOS, stored, READER).permits("show clock")).isTrue();
    assertThat(Rights.flaws(stored)).hasSize(2);
  }

  @Test
  void aRoleHoldsTheMostRulesOfTheGreatestLengthButNotOfTheGreatestSize() {
    var longest = new Role.Rule(true, "(a|bc)? d*".repeat(Role.MAX_PATTERN_LENGTH / 10));
    var largest = new Role.Rule(true, "(a{1000}){9}");

    assertThat(Rights.flaws(new Role("long", 1, nCopies(Role.MAX_RULES, longest)))).isEmpty();
    assertThatThrownBy(() -> Rights.check(new Role("large", 1, nCopies(Role.MAX_RULES, largest))))
        .hasMessageContaining("too large");
  }

  @Test
  void aCommandThatWouldTakeTooMuchWorkIsDeniedButPlainRulesCostNothing() {
    String longest = "x".repeat(Commands.MAX_LENGTH);
    var costly =
        new Role(
            "costly",
            1,
            List.of(new Role.Rule(false, ".*(x{1000}){9}y"), new Role.Rule(true, ".*")));
    var rules =
        new ArrayList<>(nCopies(Role.MAX_RULES - 1, new Role.Rule(false, "no " + "y".repeat(400))));
    rules.add(new Role.Rule(true, ".*"));

    assertThat(rights(Platform.IOS, costly).permits("x".repeat(100))).isTrue();
    assertThat(rights(Platform.IOS, costly).permits(longest)).isFalse();
    assertThat(rights(Platform.IOS, costly, OPERATOR).permits(longest)).isTrue();
    assertThat(rights(Platform.IOS, new Role("plain", 1, rules)).permits(longest)).isTrue();
  }

  private static Rights rights(Platform platform, Role... roles) {
    return new Rights(
        Stream.of(roles).map(Rights::compile).toList(), List.of(), Shipped.named(platform.label()));
  }
}
