package latchkey.server.device;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what a listener drops, at a rate that no sender can raise. Safe for any thread. */
final class Complaints {
  static final long WINDOW_MS = 60_000;
  static final int MAX_PER_WINDOW = 100;

  private record Complaint(InetAddress sender, String problem) {}

  private final LongSupplier monotonicMs;
  private final Consumer<String> log;
  private final Set<Complaint> logged = new HashSet<>();
  private long windowStartMs;
  private long skipped;

  Complaints(LongSupplier monotonicMs, Consumer<String> log) {
    this.monotonicMs = monotonicMs;
    this.log = log;
    this.windowStartMs = monotonicMs.getAsLong();
  }

  static Complaints logged(String protocol) {
    Logger logger = LoggerFactory.getLogger(Complaints.class);
    return new Complaints(
        () -> NANOSECONDS.toMillis(System.nanoTime()),
        line -> logger.warn("{}: {}", protocol, line));
  }

  synchronized void add(InetAddress sender, String problem) {
    long nowMs = monotonicMs.getAsLong();
    if (nowMs - windowStartMs >= WINDOW_MS) {
      if (skipped > 0) {
        log.accept(skipped + " more drops were not logged");
      }
      logged.clear();
      skipped = 0;
      windowStartMs = nowMs;
    }
    if (logged.size() < MAX_PER_WINDOW && logged.add(new Complaint(sender, problem))) {
      log.accept("dropped what came from " + sender.getHostAddress() + ": " + problem);
    } else {
      skipped++;
    }
  }
}
