package latchkey.linux;

/** How many connections a port may hold. Safe for any thread. */
public interface Quota {
  /** It may change, but never makes the port give up what it holds. */
  int most();

  /** The port now holds so many more, or fewer. */
  default void add(int connections) {}
}
