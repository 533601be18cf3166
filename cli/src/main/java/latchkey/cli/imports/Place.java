package latchkey.cli.imports;

/** A line of a file that is being imported. */
public record Place(String file, int line) {
  /** The message must quote nothing that could be a secret. */
  BadFileException fault(String message) {
    return new BadFileException(this + ": " + message);
  }

  @Override
  public String toString() {
    return file + ":" + line;
  }
}
