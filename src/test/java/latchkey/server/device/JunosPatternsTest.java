package latchkey.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import latchkey.model.Role;
import latchkey.model.Role.Rule;
import org.junit.jupiter.api.Test;

class JunosPatternsTest {
  @Test
  void aListOfPermitsDeniesTheRest() {
    assertThat(patterns(new Rule(true, "show .*"), new Rule(true, "exit")))
        .isEqualTo(new JunosPatterns("^(show .*|exit)$", ".*"));
  }

  @Test
  void denialsBeforeACatchAllLeaveTheRestToTheLoginClass() {
    assertThat(patterns(new Rule(false, "request .*"), new Rule(true, ".*")))
        .isEqualTo(new JunosPatterns("", "^(request .*)$"));
  }

  @Test
  void aDenialThatJunosCannotTakeDeniesEverything() {
    for (String pattern : List.of("clear \\d+", "(?:a|b)", "x".repeat(300))) {
      assertThat(patterns(new Rule(false, pattern), new Rule(true, ".*")).deny()).isEqualTo(".*");
    }
  }

  @Test
  void thePatternsNeverLetThroughWhatTheRulesDeny() {
    var random = new Random(2636);
    var pool = List.of(".*", "show .*", "show log", "show l.*|ping", "ping", "\\w+");
    for (int run = 0; run < 2000; run++) {
      var rules = new ArrayList<Rule>();
      for (int i = random.nextInt(5); i > 0; i--) {
        rules.add(new Rule(random.nextBoolean(), pool.get(random.nextInt(pool.size()))));
      }
      JunosPatterns junos = JunosPatterns.of(new Role("role", 1, rules));
      for (String command : List.of("show log", "show version", "ping", "restart")) {
        boolean runs = command.matches(junos.allow()) || !command.matches(junos.deny());
        boolean permitted =
            rules.stream()
                .filter(rule -> command.matches(rule.pattern()))
                .findFirst()
                .map(Rule::permit)
                .orElse(false);
        assertThat(runs && !permitted).as("%s under %s", command, rules).isFalse();
      }
    }
  }

  private static JunosPatterns patterns(Rule... rules) {
    return JunosPatterns.of(new Role("role", 1, List.of(rules)));
  }
}
