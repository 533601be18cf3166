package latchkey.linux;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** The one way in which a process syncs a file, so that a lab can make its disk slow. */
public final class Syncs {
  private static volatile Runnable beforeEach = () -> {};

  private Syncs() {}

  /** Does what {@link FileChannel#force} does. */
  public static void force(FileChannel file, boolean metadata) throws IOException {
    beforeEach.run();
    file.force(metadata);
  }

  /** For a lab. From now on each sync of this process first runs the delay, on its own thread. */
  public static void delayBy(Runnable delay) {
    beforeEach = delay;
  }
}
