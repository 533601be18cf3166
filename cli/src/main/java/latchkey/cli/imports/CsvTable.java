package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** A table as ISE exports it, or as a spreadsheet has saved that. */
final class CsvTable {
  private static final int HEADER_WITHIN_ROWS = 20;

  /** ISE ends a heading with its type, as in {@code Name:String(32):Required}. */
  private static final Pattern TYPE =
      Pattern.compile("(?is): *(string|subnets|boolean|integer|enumeration|date|required)\\b.*");

  private static final Pattern PADDING = Pattern.compile("^[\\h\\v]++|(?<![\\h\\v])[\\h\\v]++$");

  record Row(Place place, List<String> cells) {
    /** Empty for a column that the table lacks. */
    String cell(int column) {
      return column < 0 ? "" : Source.readable(cells.get(column), place);
    }
  }

  private final Source file;
  private final char separator;
  private final Row header;
  private final List<String> labels;

  private CsvTable(Source file, char separator, Row header) {
    this.file = file;
    this.separator = separator;
    this.header = header;
    labels = header.cells().stream().map(CsvTable::labelOf).toList();
  }

  /** Null unless a row near its start has several headings, of which one is a name's. */
  static @Nullable CsvTable in(Source file) {
    for (char separator : ",;\t".toCharArray()) {
      try (JsonParser parser = parser(file, separator)) {
        for (int count = 0; count < HEADER_WITHIN_ROWS && parser.nextToken() != null; count++) {
          var table = new CsvTable(file, separator, row(file, parser, 1));
          if (table.labels.size() > 1 && table.labels.contains("name")) {
            return table;
          }
        }
      } catch (JacksonException _) {
        // Another separator may fit its quotes.
      }
    }
    return null;
  }

  Place place() {
    return header.place();
  }

  /** The one whose heading, in small letters alone, matches the pattern. Otherwise -1. */
  int column(String pattern) {
    List<Integer> all = columns(pattern);
    if (all.size() > 1) {
      throw place().fault("The header has two columns for " + labels.get(all.getFirst()) + ".");
    }
    return all.isEmpty() ? -1 : all.getFirst();
  }

  List<Integer> columns(String pattern) {
    return IntStream.range(0, labels.size())
        .filter(it -> labels.get(it).matches(pattern))
        .boxed()
        .toList();
  }

  /** Those below the header that are not empty, and do not repeat it. */
  void forEachRow(Consumer<Row> reader) {
    int line = 1;
    try (JsonParser parser = parser(file, separator)) {
      while (parser.nextToken() != null) {
        line = parser.currentLocation().getLineNr();
        Row row = row(file, parser, line);
        if (row.place().line() > place().line()
            && !row.cells().equals(header.cells())
            && !row.cells().stream().allMatch(String::isEmpty)) {
          reader.accept(checked(row));
        }
      }
    } catch (JacksonException _) {
      throw new Place(file.name(), line).fault("From about here, a quote is not closed.");
    }
  }

  private Row checked(Row row) {
    if (row.cells().size() < labels.size()) {
      throw row.place().fault("This row has fewer cells than the header. Was the file cut short?");
    }
    if (!row.cells().stream().skip(labels.size()).allMatch(String::isEmpty)) {
      throw row.place().fault("This row has more cells than the header.");
    }
    return row;
  }

  private static JsonParser parser(Source file, char separator) {
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(separator);
    return CsvMapper.shared().reader(schema).createParser(file.text());
  }

  private static Row row(Source file, JsonParser parser, int about) {
    var cells = new ArrayList<String>();
    int line = about;
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      line = cells.isEmpty() ? parser.currentTokenLocation().getLineNr() : line;
      cells.add(PADDING.matcher(parser.getString()).replaceAll(""));
    }
    return new Row(new Place(file.name(), line), cells);
  }

  private static String labelOf(String heading) {
    return TYPE.matcher(heading).replaceFirst("").toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "");
  }
}
