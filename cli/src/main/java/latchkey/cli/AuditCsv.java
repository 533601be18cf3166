package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** Audit records as CSV, in which a spreadsheet takes no text for a formula, number or date. */
final class AuditCsv {
  private static final List<String> FIELDS =
      List.of(
          "time",
          "server",
          "event",
          "outcome",
          "user",
          "login_name",
          "device",
          "port",
          "remote_address",
          "command",
          "sign_in",
          "subject",
          "reason");

  /** Without it, Excel does not read the file as UTF-8. */
  static final String BYTE_ORDER_MARK = "\uFEFF";

  /**
   * A word, a small whole number, a time, or an IPv4 address whose dots could not group thousands:
   * none of them is altered.
   */
  private static final Pattern SAFE =
      Pattern.compile(
          "\\p{L}.*|0|[1-9]\\d{0,8}|(?!\\d+(\\.\\d{3}){3}$)\\d+(\\.\\d+){3}|\\d{4}-[\\d-]+T[\\d:.]+Z|");

  private static final Pattern WORD_WITH_A_VALUE =
      Pattern.compile(
          "(?i) *(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/., \\d]+) *");

  private static final Pattern UNSEEN = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\p{Zl}\\p{Zp}]");

  /** In many countries a spreadsheet begins a new cell at a semicolon, even inside these quotes. */
  private static final Pattern BEFORE_A_FORMULA = Pattern.compile(";(?=[\\h\"]*+[-=+@＝＋－＠])");

  private static final ObjectWriter ROWS =
      CsvMapper.builder()
          .enable(CsvWriteFeature.ALWAYS_QUOTE_STRINGS)
          .build()
          .writer(CsvSchema.emptySchema());

  private AuditCsv() {}

  static String header() {
    return String.join(",", FIELDS) + ",other\n";
  }

  static String row(JsonNode record) {
    var cells = new ArrayList<String>();
    FIELDS.forEach(name -> cells.add(cell(record.path(name).asString(""))));
    cells.add(inert(((ObjectNode) record.deepCopy()).remove(FIELDS).toString()));
    return ROWS.writeValueAsString(cells);
  }

  private static String cell(String value) {
    String text = inert(value);
    return SAFE.matcher(text).matches() && !WORD_WITH_A_VALUE.matcher(text).matches()
        ? text
        : "'" + text;
  }

  private static String inert(String value) {
    String seen = UNSEEN.matcher(value).replaceAll(it -> escaped(it.group()).replace("\\", "\\\\"));
    return BEFORE_A_FORMULA.matcher(seen).replaceAll(";'");
  }

  private static String escaped(String character) {
    var text = new StringBuilder();
    character.chars().forEach(unit -> text.append("\\u%04X".formatted(unit)));
    return text.toString();
  }
}
