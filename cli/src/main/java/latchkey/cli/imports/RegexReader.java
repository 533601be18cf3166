package latchkey.cli.imports;

import static latchkey.cli.imports.Regex.ASCII;
import static latchkey.cli.imports.Regex.UNBOUNDED;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a POSIX extended regular expression. Throws {@link UntranslatableException}. */
final class RegexReader {
  enum Dialect {
    /** As the GNU C library reads it, where {@code \d} is the letter d. */
    GNU,
    /** Whatever Perl's and POSIX's syntax agree on, and {@code \d}. */
    COMMON
  }

  private static final int MOST_DEPTH = 30;
  private static final int MOST_LENGTH = 1000;
  private static final Pattern COUNT = Pattern.compile("\\{([0-9]{0,3})(,([0-9]{1,3})?)?}");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:([a-z]+):]");
  private static final Map<String, String> CLASSES =
      Map.ofEntries(
          Map.entry("alnum", "\\p{Alnum}"),
          Map.entry("alpha", "\\p{Alpha}"),
          Map.entry("blank", "\\p{Blank}"),
          Map.entry("cntrl", "\\p{Cntrl}"),
          Map.entry("digit", "\\d"),
          Map.entry("graph", "\\p{Graph}"),
          Map.entry("lower", "\\p{Lower}"),
          Map.entry("print", "\\p{Print}"),
          Map.entry("punct", "\\p{Punct}"),
          Map.entry("space", "\\s"),
          Map.entry("upper", "\\p{Upper}"),
          Map.entry("xdigit", "\\p{XDigit}"));

  private final String text;
  private final Dialect dialect;
  private int at;

  private RegexReader(String text, Dialect dialect) {
    this.text = text;
    this.dialect = dialect;
  }

  static Regex read(String text, Dialect dialect) {
    if (text.length() > MOST_LENGTH) {
      throw new UntranslatableException("it is too long");
    }
    var reader = new RegexReader(text, dialect);
    Regex all = reader.choices(0);
    if (reader.at < text.length()) {
      throw malformed();
    }
    return all;
  }

  private Regex choices(int depth) {
    if (depth > MOST_DEPTH) {
      throw new UntranslatableException("it is nested too deeply");
    }
    var choices = new ArrayList<Regex>();
    do {
      var parts = new ArrayList<Regex>();
      while (at < text.length() && "|)".indexOf(text.charAt(at)) < 0) {
        parts.add(repeated(atom(depth)));
      }
      choices.add(Regex.sequence(parts));
    } while (takes('|'));
    return Regex.either(choices);
  }

  private Regex atom(int depth) {
    char letter = next();
    return switch (letter) {
      case '(' -> {
        Regex inner = choices(depth + 1);
        if (!takes(')')) {
          throw malformed();
        }
        yield inner;
      }
      case '^' -> Regex.Anchor.START;
      case '$' -> Regex.Anchor.END;
      case '.' -> Regex.ANY_LETTER;
      case '[' -> bracket();
      case '\\' -> escaped(next());
      case '*', '+', '?', '{' -> throw malformed();
      default -> Regex.literal(String.valueOf(letter));
    };
  }

  private Regex escaped(char letter) {
    if ("wWsS".indexOf(letter) >= 0 || (dialect == Dialect.COMMON && "dD".indexOf(letter) >= 0)) {
      BitSet listed = lettersOf("\\" + Character.toLowerCase(letter));
      return new Regex.Letter(listed, Character.isUpperCase(letter));
    }
    if (Character.isLetterOrDigit(letter) || "<>`'".indexOf(letter) >= 0) {
      if (dialect == Dialect.COMMON || "bB123456789<>`'".indexOf(letter) >= 0) {
        throw new UntranslatableException("it has the escape \\" + letter);
      }
    }
    return Regex.literal(String.valueOf(letter));
  }

  private Regex repeated(Regex atom) {
    Regex body = atom;
    for (int count = 0; at < text.length() && "*+?{".indexOf(text.charAt(at)) >= 0; count++) {
      if (count > (dialect == Dialect.GNU ? 2 : 0) || atom instanceof Regex.Anchor) {
        throw new UntranslatableException("it repeats a repeat or an anchor");
      }
      body =
          switch (next()) {
            case '*' -> Regex.repeat(body, 0, UNBOUNDED);
            case '+' -> Regex.repeat(body, 1, UNBOUNDED);
            case '?' -> Regex.repeat(body, 0, 1);
            default -> counted(body);
          };
    }
    return body;
  }

  private Regex counted(Regex body) {
    Matcher count = COUNT.matcher(text).region(at - 1, text.length());
    if (!count.lookingAt() || count.group().equals("{}")) {
      throw malformed();
    }
    at = count.end();
    int least = count.group(1).isEmpty() ? 0 : Integer.parseInt(count.group(1));
    int most =
        count.group(2) == null
            ? least
            : count.group(3) == null ? UNBOUNDED : Integer.parseInt(count.group(3));
    if (most < least) {
      throw malformed();
    }
    return Regex.repeat(body, least, most);
  }

  private Regex bracket() {
    boolean negated = takes('^');
    var listed = new BitSet();
    do {
      Matcher named = NAMED_CLASS.matcher(text).region(at, text.length());
      if (named.lookingAt() && CLASSES.containsKey(named.group(1))) {
        listed.or(lettersOf(CLASSES.getOrDefault(named.group(1), "")));
        at = named.end();
        continue;
      }
      char first = inBrackets();
      char last = !text.startsWith("-]", at) && takes('-') ? inBrackets() : first;
      if (last < first) {
        throw malformed();
      }
      listed.set(first, last + 1);
    } while (!takes(']'));
    return new Regex.Letter(listed, negated);
  }

  private char inBrackets() {
    char letter = Regex.checked(next());
    boolean opensAName = letter == '[' && at < text.length() && ":.=".indexOf(text.charAt(at)) >= 0;
    if (opensAName || (letter == '\\' && dialect == Dialect.COMMON)) {
      throw new UntranslatableException("its brackets may mean more than one thing");
    }
    return letter;
  }

  private static BitSet lettersOf(String javaClass) {
    Pattern pattern = Pattern.compile(javaClass);
    var letters = new BitSet();
    for (char letter = 0; letter < ASCII; letter++) {
      letters.set(letter, pattern.matcher(String.valueOf(letter)).matches());
    }
    return letters;
  }

  private boolean takes(char letter) {
    boolean there = at < text.length() && text.charAt(at) == letter;
    at += there ? 1 : 0;
    return there;
  }

  private char next() {
    if (at == text.length()) {
      throw malformed();
    }
    return text.charAt(at++);
  }

  private static UntranslatableException malformed() {
    return new UntranslatableException("it is no regular expression");
  }
}
