package latchkey.consensus;

import latchkey.model.Decision;

/** The reply to a request that has nothing to report. */
public record Done() implements Decision {
  public static final Done DONE = new Done();
}
