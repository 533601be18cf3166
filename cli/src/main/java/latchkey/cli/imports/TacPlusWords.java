package latchkey.cli.imports;

/**
 * Splits a {@code tac_plus.conf} as that server does. Only a space or {@code =} ends a word, so a
 * pattern may hold braces and {@code #}.
 */
final class TacPlusWords {
  private final String file;
  private final String text;
  private int at;
  private int line = 1;

  TacPlusWords(String file, String text) {
    this.file = file;
    this.text = text;
  }

  /** That of the next word. */
  Place place() {
    skipBlanks();
    return new Place(file, line);
  }

  boolean hasEnded() {
    skipBlanks();
    return at == text.length();
  }

  /** Takes the next word if it is this one, with no quotes. */
  boolean takes(String word) {
    skipBlanks();
    if (at == text.length() || endOfWord() != at + word.length() || !text.startsWith(word, at)) {
      return false;
    }
    at += word.length();
    return true;
  }

  void expect(String word) {
    if (!takes(word)) {
      throw fault("Expected '" + word + "' here.");
    }
  }

  /** What follows a {@code =}. */
  String value() {
    expect("=");
    return next();
  }

  String next() {
    if (hasEnded() || "={}".indexOf(text.charAt(at)) >= 0) {
      throw fault("Expected a name or a value here.");
    }
    if (text.charAt(at) == '"') {
      return Source.readable(quoted(), new Place(file, line));
    }
    int start = at;
    at = endOfWord();
    return Source.readable(text.substring(start, at), new Place(file, line));
  }

  /** A file that was cut short may lack a deny, so its open block is an error. */
  BadFileException fault(String message) {
    return place().fault(hasEnded() ? "The file ends too early. Was it cut short?" : message);
  }

  private String quoted() {
    Place start = place();
    var value = new StringBuilder();
    for (at++; at < text.length() && text.charAt(at) != '"'; at++) {
      if (text.charAt(at) == '\\' && at + 1 < text.length()) {
        at++;
        if ("n\"\\".indexOf(text.charAt(at)) < 0) {
          throw new Place(file, line).fault("Inside quotes, tac_plus needs a backslash doubled.");
        }
        value.append(text.charAt(at) == 'n' ? "\\" : "");
      }
      line += text.charAt(at) == '\n' ? 1 : 0;
      value.append(text.charAt(at));
    }
    if (at++ == text.length()) {
      throw start.fault("A quote is not closed.");
    }
    return value.toString();
  }

  private int endOfWord() {
    if ("={}".indexOf(text.charAt(at)) >= 0) {
      return at + 1;
    }
    int end = at;
    while (end < text.length() && " \t\r\n=".indexOf(text.charAt(end)) < 0) {
      end++;
    }
    return end;
  }

  private void skipBlanks() {
    boolean inAComment = false;
    for (; at < text.length(); at++) {
      char letter = text.charAt(at);
      if (letter == '\n') {
        line++;
        inAComment = false;
      } else if (letter == '#') {
        inAComment = true;
      } else if (!inAComment && " \t\r".indexOf(letter) < 0) {
        return;
      }
    }
  }
}
