package latchkey.audit.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import latchkey.linux.DurableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets writes through while the disk has room, and logs when they start and stop failing. */
final class Room {
  private static final Logger LOG = LoggerFactory.getLogger(Room.class);
  private static final String TRIAL = ".trial";
  private static final long HUNG_NS = SECONDS.toNanos(4);

  /** Makes sure that the folder is there to be measured. */
  interface Opener {
    void open() throws IOException;
  }

  private final Path folder;
  private final Space.Gauge gauge;
  private final AtomicBoolean failing = new AtomicBoolean();
  private volatile boolean takesNoWrites;

  private final LongSupplier clockNs;

  /** When each write began that has yet to end. */
  private final Queue<Long> underWay = new ConcurrentLinkedQueue<>();

  Room(Path folder, Space.Gauge gauge, LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.folder = folder;
    this.gauge = gauge;
  }

  <T> WriteQueue.Writer<T> guard(Opener opener, WriteQueue.Writer<T> writer) {
    return group -> {
      Long beganNs = clockNs.getAsLong();
      underWay.add(beganNs);
      try {
        opener.open();
        Space space = gauge.of(folder);
        var admitted = new ArrayList<WriteQueue.Write<T>>(group.size());
        for (WriteQueue.Write<T> write : group) {
          if (space.takes(write.vital())) {
            admitted.add(write);
          } else {
            write.fail("the disk is full");
          }
        }
        writer.write(admitted);
        report(space.takes(false) ? "" : "the disk is full, but for its reserve");
      } catch (IOException e) {
        report(e.toString());
        throw e;
      } finally {
        underWay.remove(beganNs);
      }
    };
  }

  /** Whether a write hangs, or has failed though there is room, and each trial since has too. */
  boolean takesNoWrites() {
    Long oldestNs = underWay.peek();
    return takesNoWrites || (oldestNs != null && clockNs.getAsLong() - oldestNs > HUNG_NS);
  }

  /** Senders avoid a disk that has failed, so only a trial shows whether it still does. */
  void tryIfFailing() {
    try {
      if (failing.get() && gauge.of(folder).takes(false)) {
        DurableFile.replace(folder.resolve(TRIAL), TRIAL);
        report("");
      }
      takesNoWrites = false;
    } catch (IOException _) {
      takesNoWrites = true;
    }
  }

  private void report(String trouble) {
    boolean failed = failing.getAndSet(!trouble.isEmpty());
    if (!trouble.isEmpty() && !failed) {
      LOG.error("Cannot write audit records in {}: {}", folder, trouble);
    } else if (trouble.isEmpty() && failed) {
      LOG.info("Audit records are written in {} again", folder);
    }
  }
}
