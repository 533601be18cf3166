package latchkey.api.files;

import java.nio.file.Path;

/** Where in a file something was written. */
record Origin(Path file, int line) {
  @Override
  public String toString() {
    return file + ":" + line;
  }
}
