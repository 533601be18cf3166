package latchkey.wire;

/** A value holds a case or a constant that does not exist at the level it was to be written at. */
public final class AboveLevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AboveLevelException(String name, int since, int level) {
    super("%s needs feature level %d, and cannot be written at %d".formatted(name, since, level));
  }
}
