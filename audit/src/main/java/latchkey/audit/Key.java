package latchkey.audit;

/** Something that a search can ask for, and that a closed file's index lists. */
public record Key(Kind kind, String name) {
  /** What the name is of. */
  public enum Kind {
    USER,
    DEVICE,
    EVENT
  }
}
