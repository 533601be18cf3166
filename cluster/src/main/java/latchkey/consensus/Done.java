package latchkey.consensus;

/** The reply to a request that has nothing to report. */
public record Done() {
  public static final Done DONE = new Done();
}
