package latchkey.lab;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import latchkey.lab.wan.Valve;
import latchkey.link.Transport;
import latchkey.linux.Syncs;

/** Makes a process that a lab has launched suffer the slow disk and the isolation it is given. */
public final class InLab {
  /** The property that marks such a process. A constant, so asking loads none of the lab. */
  public static final String FOLDER = "latchkey.lab.folder";

  private static final String PROCESS = "latchkey.lab.process";
  private static final Duration SYNC_STEP = Duration.ofMillis(1);

  private InLab() {}

  static List<String> flags(LabFolder folder, String id) {
    return List.of("-D" + FOLDER + "=" + folder.dir(), "-D" + PROCESS + "=" + id);
  }

  public static void obeyHandicaps() {
    var folder = new LabFolder(Path.of(System.getProperty(FOLDER)));
    var own = new Handicaps(folder, System.getProperty(PROCESS));
    Syncs.delayBy(() -> awaitDisk(own));
    Map<String, Handicaps> others = new ConcurrentHashMap<>();
    // Every connection has one end that dialled it, so that end holds both directions.
    Transport.tapDials(
        (id, channel) -> {
          Handicaps other = others.computeIfAbsent(id, _ -> new Handicaps(folder, id));
          channel
              .pipeline()
              .addFirst(new Valve(() -> own.cannotReach(other), () -> other.cannotReach(own)));
        });
  }

  /** Looks again and again, so that a sync ends as soon as the disk is mended. */
  private static void awaitDisk(Handicaps own) {
    long startNanos = System.nanoTime();
    while (own.syncMs() == Handicaps.HUNG
        || System.nanoTime() - startNanos < own.syncMs() * 1_000_000) {
      LockSupport.parkNanos(SYNC_STEP.toNanos());
    }
  }
}
