package latchkey.api.files;

import java.nio.file.Path;
import java.util.Map;

/**
 * Where in a file something was written.
 *
 * @param inner the lines of its parts, by pointers such as {@code /replies/0}, if they were kept
 */
record Origin(Path file, int line, Map<String, Integer> inner) {
  Origin(Path file, int line) {
    this(file, line, Map.of());
  }

  /** Where this part is, or else the nearest one that holds it. */
  Origin at(String pointer) {
    for (String path = pointer; !path.isEmpty(); path = path.substring(0, path.lastIndexOf('/'))) {
      Integer found = inner.get(path);
      if (found != null) {
        return new Origin(file, found);
      }
    }
    return this;
  }

  @Override
  public String toString() {
    return file + ":" + line;
  }
}
