package latchkey.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import latchkey.audit.Stored;
import latchkey.model.Refused;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class AuditFilterTest {
  @ParameterizedTest
  @CsvSource({
    "command, RELOAD, command, show reload <cr>, true",
    "command, ^reload, command, show reload <cr>, false",
    "command, ^reload$, command, reload <cr>, true",
    "command, ^reload$, command, reload in 5 <cr>, false",
    "command, echo \"a\"$, command, echo \"a\", true",
    "command, .*, reason, reload, false",
    "outcome, Rule, outcome, rule, true",
    "outcome, locked, outcome, device_locked, false",
    "outcome, not_ok, outcome, revoked, true",
    "outcome, not_ok, outcome, ok, false",
    "outcome, not_ok, outcome, asked, false",
    "outcome, not_ok, command, ',\"outcome\":\"rule\"', false"
  })
  void aFilterReadsOnlyItsOwnField(
      String name, String given, String field, String value, boolean kept) {
    String json = JsonMapper.shared().createObjectNode().put("v", 1).put(field, value).toString();
    assertThat(filter(name, given).keeps(new Stored(json, 0, "server", "run", 1))).isEqualTo(kept);
  }

  @ParameterizedTest
  @CsvSource({
    "command, '', 1 to 500",
    "command, (, not valid RE2",
    "command, (a{99}){9}, too large",
    "outcome, deny, no such outcome"
  })
  void aBadFilterIsAnErrorAndNotAnEmptyResult(String name, String given, String message) {
    assertThatThrownBy(() -> filter(name, given))
        .isInstanceOf(Refused.class)
        .hasMessageContaining(message);
  }

  private static AuditFilter filter(String name, String given) {
    return AuditFilter.of(new Parameters(Map.of(name, List.of(given))));
  }
}
