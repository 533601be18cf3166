package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import latchkey.runtime.Loop;

/**
 * Dates a server's records, so that one wrong clock does not make the retention misjudge their age
 * (P13). A server takes accounting before it has a lease, and so a group time. It then goes by the
 * clocks of the members that take its records. For any thread.
 */
public final class RecordClock {
  /** Well over how far a right clock can seem to be from the group's time. */
  private static final long WRONG_CLOCK_MS = 5000;

  /** Well over how long a record can wait to be kept. */
  private static final long OLDEST_MS = 30_000;

  private static final long ASK_GAP_MS = 1000;

  private final Loop loop;
  private final LongSupplier groupTimeMs;
  private final Supplier<List<String>> members;
  private final Function<String, CompletableFuture<Long>> timeAt;

  /** Of each member that has answered, from the monotonic clock. */
  private final Map<String, Long> offsetsMs = new ConcurrentHashMap<>();

  /** Until then, a record may be under way that no other clock had a say in. */
  private volatile long doubtUntilMs = Long.MIN_VALUE;

  /**
   * @param groupTimeMs 0 while it is unknown
   * @param timeAt asks a member, on the loop
   */
  public RecordClock(
      Loop loop,
      LongSupplier groupTimeMs,
      Supplier<List<String>> members,
      Function<String, CompletableFuture<Long>> timeAt) {
    this.loop = loop;
    this.groupTimeMs = groupTimeMs;
    this.members = members;
    this.timeAt = timeAt;
  }

  /** Asks the members from now on, until there is a group time. */
  public void start() {
    loop.schedule(
        ASK_GAP_MS,
        () -> {
          if (groupTimeMs.getAsLong() == 0) {
            ask();
            start();
          }
        });
  }

  /** This machine's time, unless that is known to be wrong. */
  public long nowMs() {
    long wallMs = loop.wallMs();
    long agreedMs = agreedMs();
    if (agreedMs == 0) {
      doubtUntilMs = loop.monotonicMs() + OLDEST_MS;
    }
    return agreedMs != 0 && Math.abs(wallMs - agreedMs) > WRONG_CLOCK_MS ? agreedMs : wallMs;
  }

  /** Fails if these new records may be dated too early. They must then not be acknowledged. */
  public CompletableFuture<Void> vouchFor(Extent records) {
    if (loop.monotonicMs() > doubtUntilMs) {
      return completedFuture(null);
    }
    return (agreedMs() == 0 ? loop.call(this::ask) : completedFuture(true))
        .thenCompose(
            _ -> {
              long agreedMs = agreedMs();
              return agreedMs != 0
                      && Math.max(records.oldestMs(), loop.wallMs()) > agreedMs - OLDEST_MS
                  ? completedFuture(null)
                  : failedFuture(new IOException("no member has confirmed this server's clock"));
            });
  }

  /** 0 while no other clock is known. Of two, the later counts, since it expires nothing early. */
  private long agreedMs() {
    long groupMs = groupTimeMs.getAsLong();
    if (groupMs != 0 || offsetsMs.isEmpty()) {
      return groupMs;
    }
    long monotonicMs = loop.monotonicMs();
    long[] times =
        LongStream.concat(
                LongStream.of(loop.wallMs()),
                offsetsMs.values().stream().mapToLong(offsetMs -> monotonicMs + offsetMs))
            .sorted()
            .toArray();
    return times[times.length / 2];
  }

  /** Says whether any has answered, as soon as that is known. */
  private CompletableFuture<Boolean> ask() {
    var heard = new CompletableFuture<Boolean>();
    CompletableFuture.allOf(
            members.get().stream()
                .map(
                    id ->
                        timeAt
                            .apply(id)
                            .thenAccept(timeMs -> offsetsMs.put(id, timeMs - loop.monotonicMs()))
                            .thenRun(() -> heard.complete(true)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> heard.complete(false));
    return heard;
  }
}
