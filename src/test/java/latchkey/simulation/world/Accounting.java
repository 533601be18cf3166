package latchkey.simulation.world;

/** What a device's records give away about whose they are. Each stop record has a task id. */
public enum Accounting {
  STARTS_AND_ELAPSED,
  STARTS,
  ELAPSED,
  NEITHER;

  public boolean sendsStarts() {
    return this == STARTS_AND_ELAPSED || this == STARTS;
  }

  public boolean givesElapsed() {
    return this == STARTS_AND_ELAPSED || this == ELAPSED;
  }
}
