package latchkey.model;

/**
 * A random number in the tags of login names, and in sign-ins. Two restores or overrides from the
 * same data may use the same indexes, and must still give no name twice, nor take each other's
 * sign-ins.
 *
 * @param drawnAt its index, or 0 if there is none
 */
public record Salt(long value, long drawnAt) {
  public static final Salt NONE = new Salt(0, 0);

  /** What is hashed in place of this index. */
  public long on(long index) {
    return index ^ value;
  }
}
