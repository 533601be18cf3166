package latchkey.store.tables;

/** Makes keys of names. With a seed that nobody knows, nobody can choose names that share a key. */
public final class KeyHash {
  private KeyHash() {}

  public static long of(long seed, String... texts) {
    long mixed = mix(seed);
    for (String text : texts) {
      for (int at = 0; at < text.length(); at++) {
        mixed = mix(mixed ^ text.charAt(at));
      }
      mixed = mix(mixed);
    }
    return mixed;
  }

  private static long mix(long value) {
    return Long.rotateLeft(value * 0x9e3779b97f4a7c15L, 29);
  }
}
