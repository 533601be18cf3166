package latchkey.api.files;

import java.io.IOException;
import java.io.Reader;

/** Turns the tabs between JSON's tokens into spaces, since the YAML parser refuses them. */
final class JsonWithoutTabs extends Reader {
  private final Reader json;
  private boolean inString;
  private boolean escaped;

  JsonWithoutTabs(Reader json) {
    this.json = json;
  }

  @Override
  public int read(char[] into, int from, int length) throws IOException {
    int count = json.read(into, from, length);
    for (int at = from; at < from + count; at++) {
      inString ^= into[at] == '"' && !escaped;
      escaped = into[at] == '\\' && !escaped;
      if (into[at] == '\t' && !inString) {
        into[at] = ' ';
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
