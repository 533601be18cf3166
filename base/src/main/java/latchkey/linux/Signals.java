package latchkey.linux;

import java.lang.foreign.Arena;

/** Keeps libraries from the signals that the JVM needs. */
public final class Signals {
  /** The JVM suspends its threads with it. */
  private static final int SIGUSR2 = 12;

  private static final int ACTION_BYTES = 32;
  private static final int MASK_BYTES = 8;

  private Signals() {}

  /** Does the work, and then puts back the handler of SIGUSR2 that stood before it. */
  public static void keepingUsr2(Runnable work) {
    var linux = new Linux();
    try (Arena arena = Arena.ofConfined()) {
      long action = arena.allocate(ACTION_BYTES, Long.BYTES).address();
      Linux.checked("sigaction", linux.call(Call.RT_SIGACTION, SIGUSR2, 0, action, MASK_BYTES, 0));
      work.run();
      Linux.checked("sigaction", linux.call(Call.RT_SIGACTION, SIGUSR2, action, 0, MASK_BYTES, 0));
    }
  }
}
