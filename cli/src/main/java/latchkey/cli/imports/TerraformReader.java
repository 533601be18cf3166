package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the blocks, lists and plain values of a Terraform file. Any other expression becomes a
 * child named {@link #COMPUTED}, since it may stand for anything.
 */
final class TerraformReader {
  static final String COMPUTED = "computed";

  private static final int MOST_DEPTH = 30;
  private static final Pattern BLANKS =
      Pattern.compile("(?s)[ \\t\\r]++|(?:#|//)[^\\n]*+|/\\*.*?\\*/");
  private static final Pattern WORD = Pattern.compile("[\\w-]++");
  private static final Pattern PLAIN = Pattern.compile("true|false|null|[0-9]++");
  private static final Pattern HERE_TEXT =
      Pattern.compile("(?s)<<-?(\\w++)\\r?\\n.*?\\b\\1(?=\\s|$)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private final Source file;
  private final String text;
  private int at;
  private int line = 1;

  private TerraformReader(Source file) {
    this.file = file;
    text = file.text();
  }

  /** Each block's labels are its first children, named {@code label}. */
  static List<Tree> read(Source file) {
    var reader = new TerraformReader(file);
    List<Tree> blocks = reader.body(0);
    if (reader.at < reader.text.length()) {
      throw reader.fault();
    }
    return blocks;
  }

  private List<Tree> body(int depth) {
    var fields = new ArrayList<Tree>();
    while (skipTo(",\n") && peek() != '}') {
      Place place = place();
      String name = name();
      if (takes('=') || takes(':')) {
        value(name, fields, depth + 1);
      } else {
        var children = new ArrayList<Tree>();
        while (!takes('{')) {
          children.add(new Tree(place, "label", name(), List.of()));
        }
        children.addAll(inBraces(depth + 1));
        fields.add(new Tree(place, name, null, children));
      }
    }
    return fields;
  }

  private List<Tree> inBraces(int depth) {
    if (depth > MOST_DEPTH) {
      throw fault();
    }
    List<Tree> fields = body(depth);
    if (!takes('}')) {
      throw fault();
    }
    return fields;
  }

  private void value(String name, List<Tree> into, int depth) {
    skipTo("");
    Place place = place();
    int start = at;
    var found = new ArrayList<Tree>();
    boolean isPlain = depth <= MOST_DEPTH && !loops() && plainValue(name, found, depth);
    if (isPlain && (!skipTo("") || "\n,]}".indexOf(peek()) >= 0)) {
      into.addAll(found);
    } else {
      at = start;
      line = place.line();
      skipExpression();
      into.add(new Tree(place, name, null, List.of(new Tree(place, COMPUTED, "", List.of()))));
    }
  }

  private boolean loops() {
    return Pattern.compile("[\\[{]\\s*+for\\s").matcher(text).region(at, text.length()).lookingAt();
  }

  private boolean plainValue(String name, List<Tree> into, int depth) {
    Place place = place();
    if (takes('{')) {
      into.add(new Tree(place, name, null, inBraces(depth)));
    } else if (takes('[')) {
      while (skipTo(",\n") && peek() != ']') {
        value(name, into, depth + 1);
      }
      return takes(']');
    } else if (peek() == '"') {
      String raw = quoted();
      if (raw.contains("${")
          || raw.contains("%{")
          || !raw.replaceAll("\\\\[\\\\\"]", "").matches("(?s)[^\\\\]*")) {
        return false;
      }
      into.add(new Tree(place, name, ESCAPE.matcher(raw).replaceAll("$1"), List.of()));
    } else {
      String word = match(PLAIN);
      if (!word.isEmpty() && !word.equals("null")) {
        into.add(new Tree(place, name, word, List.of()));
      }
      return !word.isEmpty();
    }
    return true;
  }

  private void skipExpression() {
    int start = at;
    for (int open = 0; skipTo("") && (open > 0 || "\n,)]}".indexOf(peek()) < 0); ) {
      if (peek() == '"') {
        quoted();
      } else if (match(HERE_TEXT).isEmpty()) {
        open += "([{".indexOf(peek()) >= 0 ? 1 : ")]}".indexOf(peek()) >= 0 ? -1 : 0;
        advanceTo(at + 1);
      }
    }
    if (at == start) {
      throw fault();
    }
  }

  private String name() {
    String name = peek() == '"' ? quoted() : match(WORD);
    if (name.isEmpty()) {
      throw fault();
    }
    return name;
  }

  /** As it is written. Inside {@code ${}} a quote ends nothing. */
  private String quoted() {
    int open = 0;
    for (int end = at + 1; end < text.length(); end++) {
      char letter = text.charAt(end);
      if (letter == '"' && open == 0) {
        String raw = text.substring(at + 1, end);
        advanceTo(end + 1);
        return raw;
      }
      end += letter == '\\' ? 1 : 0;
      open += text.startsWith("${", end) ? 1 : letter == '}' && open > 0 ? -1 : 0;
    }
    throw place().fault("A quote is not closed.");
  }

  /** Past comments, spaces and these signs. False at the end of the file. */
  private boolean skipTo(String signs) {
    while (at < text.length()) {
      if (signs.indexOf(peek()) >= 0) {
        advanceTo(at + 1);
      } else if (match(BLANKS).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private boolean takes(char sign) {
    boolean there = skipTo("") && peek() == sign;
    at += there ? 1 : 0;
    return there;
  }

  private String match(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(at, text.length());
    if (!matcher.lookingAt()) {
      return "";
    }
    advanceTo(matcher.end());
    return matcher.group();
  }

  private void advanceTo(int end) {
    for (; at < end; at++) {
      line += text.charAt(at) == '\n' ? 1 : 0;
    }
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : '\0';
  }

  private Place place() {
    return new Place(file.name(), line);
  }

  private BadFileException fault() {
    return place().fault("This is not valid Terraform.");
  }
}
