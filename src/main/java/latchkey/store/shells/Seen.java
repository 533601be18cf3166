package latchkey.store.shells;

/**
 * What an admin saw. A close that names it ends nothing that came later, however late it arrives.
 *
 * @param atMs the shard's time then
 * @param generation of the device's record, or {@link #ANY_GENERATION}
 */
public record Seen(long atMs, int generation, boolean barred) {
  public static final int ANY_GENERATION = -1;

  /** For a close that names nothing but was sent no earlier than this. */
  public static Seen everythingBefore(long atMs) {
    return new Seen(atMs, ANY_GENERATION, true);
  }
}
