package latchkey.cli.imports;

/** A file cannot be imported at all. The message starts with its name and line. */
public final class BadFileException extends IllegalArgumentException {
  BadFileException(String message) {
    super(message);
  }
}
