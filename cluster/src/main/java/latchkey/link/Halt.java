package latchkey.link;

import org.slf4j.LoggerFactory;

/** Ends a process that can no longer trust its own state. Stopping costs time, never an answer. */
public final class Halt {
  /** EX_SOFTWARE in sysexits.h. */
  private static final int EXIT_STATUS = 70;

  private Halt() {}

  /**
   * Logs the cause and exits once that is written or a second has passed, without running shutdown
   * hooks.
   */
  public static void because(Throwable cause) {
    try {
      LoggerFactory.getLogger(Halt.class)
          .error("This process stops: {}", cause.getMessage(), cause);
      LogQueue.finish();
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }
}
