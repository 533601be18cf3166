package latchkey.audit.disk;

import java.nio.file.Path;

/** How a file's pages are stored, as the end of its name says. */
enum Encoding {
  PLAIN(".jsonl"),
  /** Each page's lines are one Zstandard frame. */
  FRAMES(".jsonl.zst"),
  /** Each is a {@link latchkey.audit.columns.ColumnPage}. */
  COLUMNS(".columns");

  final String suffix;

  Encoding(String suffix) {
    this.suffix = suffix;
  }

  static Encoding of(Path file) {
    return of(file.toString());
  }

  static Encoding of(String name) {
    return name.endsWith(COLUMNS.suffix) ? COLUMNS : name.endsWith(".zst") ? FRAMES : PLAIN;
  }

  /** The name that a numbered file has in this encoding. */
  Path nameFor(Path numbered) {
    String name = numbered.getFileName().toString();
    return numbered.resolveSibling(name.substring(0, name.indexOf('.')) + suffix);
  }
}
