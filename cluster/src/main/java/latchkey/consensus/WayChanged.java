package latchkey.consensus;

import latchkey.link.LinkException;

/** A call was out on a way that fell silent, and its process has just answered on another. */
final class WayChanged extends LinkException {
  private static final long serialVersionUID = 1;

  WayChanged(String target) {
    super(target + ": the way to it fell silent");
  }

  static boolean isIn(Throwable failure) {
    return failure instanceof WayChanged || failure.getCause() instanceof WayChanged;
  }
}
