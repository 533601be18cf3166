package latchkey.consensus;

import java.util.function.IntSupplier;
import latchkey.wire.Level;

/**
 * The feature level that a process knows to be committed, and so sends its requests at. Until it
 * has a mirror that is the first level, which every process reads. Any thread may ask.
 */
public final class CommittedLevel {
  private volatile IntSupplier source = () -> Level.FIRST;

  /** Names the level of the process's mirror. */
  public void follow(IntSupplier mirror) {
    source = mirror;
  }

  public int get() {
    return source.getAsInt();
  }
}
