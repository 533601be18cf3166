package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

class AuditCsvTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"", "show \"a, b\"", "zürich-1", "10.0.0.1", "22", "2027-01-05T09:14:03.512Z"})
  void ordinaryTextIsUnchanged(String text) {
    assertThat(readBack("command", text).get("command").asString()).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1+1",
        " =1",
        "+1",
        "-1",
        "@A1",
        "＝1",
        "'a",
        "007",
        "1e5",
        "1/2",
        "mar-1",
        "TRUE",
        "10.100.200.100"
      })
  void whatASpreadsheetWouldAlterIsMarkedAsText(String text) {
    assertThat(readBack("port", text).get("port").asString()).isEqualTo("'" + text);
  }

  @Test
  void otherFieldsAreKeptAsJson() {
    String other = readBack("details", "a\u202E\n\"").get("other").asString();
    assertThat(other).isEqualTo("{\"details\":\"a\\u202E\\n\\\"\"}");
  }

  @Test
  void noTextAddsARowOrAFormulaWhicheverTheSeparator() {
    var random = new Random(1);
    String letters = "=+-@;,\"' \t\r\n\\$a1";
    for (int round = 0; round < 20_000; round++) {
      var text = new StringBuilder();
      random.ints(round % 8, 0, letters.length()).forEach(it -> text.append(letters.charAt(it)));
      assertThat(row("command", text.toString()))
          .hasLineCount(1)
          .doesNotContainPattern("\t|;[ \"]*[-=+@]");
      assertThat(readBack("command", text.toString()).get("command").asString())
          .doesNotContainPattern("^ *[-=+@]");
    }
  }

  private static String row(String field, String text) {
    return AuditCsv.row(JsonMapper.shared().createObjectNode().put(field, text));
  }

  private static JsonNode readBack(String field, String text) {
    return CsvMapper.shared()
        .readerFor(JsonNode.class)
        .with(CsvSchema.emptySchema().withHeader())
        .readValue(AuditCsv.header() + row(field, text));
  }
}
