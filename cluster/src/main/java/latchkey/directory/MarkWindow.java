package latchkey.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import latchkey.feed.Losses;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.wire.Level;

/**
 * Holds a large batch of marks back until every connected region's servers have taken the earlier
 * ones. A writer that outran them would stop the requests that wait for their views (P10). Small
 * requests pass. Call it on the loop.
 */
final class MarkWindow {
  private static final int LEAST_BULK = 500;

  /** It leaves time for the commit before the server gives up. */
  private static final long LONGEST_WAIT_MS = 3000;

  /** One server takes so many in a fraction of a lease. */
  private static final int MOST_MARKS = 15_000;

  /** For servers whose leases wait for each mark. They may all share one machine. */
  private static final int MOST_OF_ALL_SERVERS = 300_000;

  /** A region whose rounds have stopped for so long holds nothing back. */
  private static final long SILENCE_MS = 1700;

  private record Heard(Uptake uptake, long atMs) {}

  private static final class Batch {
    final int marks;
    long index = Long.MAX_VALUE;

    Batch(int marks) {
      this.marks = marks;
    }
  }

  private final Loop loop;
  private final IntSupplier level;
  private final Gate room;
  private final Map<String, Heard> regions = new HashMap<>();
  private final List<Batch> sent = new ArrayList<>();

  /** By request. A server sends one again if it has waited for long. */
  private final Map<Digest, CompletableFuture<Decision>> open = new HashMap<>();

  private long sentAtMs = Long.MIN_VALUE / 2;

  MarkWindow(Loop loop, IntSupplier level) {
    this.level = level;
    this.loop = loop;
    room = new Gate(loop);
  }

  void heard(String region, Uptake uptake) {
    regions.put(region, new Heard(uptake, loop.monotonicMs()));
    room.recheck();
  }

  /**
   * Fails with {@link Refusal#OVERLOADED} if others have had all the room since the request came.
   * So a region that takes nothing slows the writers, but never stops them.
   */
  CompletableFuture<Decision> inTurn(
      Proposal.WriteMarks request, Supplier<CompletableFuture<Decision>> save) {
    int marks = request.marks().size();
    if (marks < LEAST_BULK) {
      return save.get();
    }
    Digest id = request.origin().id();
    CompletableFuture<Decision> earlier = open.get(id);
    if (earlier != null) {
      // The directory answers a copy from its record of the first.
      return earlier.thenCompose(_ -> save.get());
    }
    long cameAtMs = loop.monotonicMs();
    CompletableFuture<Decision> result =
        room.await(() -> fits(marks), LONGEST_WAIT_MS)
            .thenCompose(
                fits -> {
                  if (!fits && sentAtMs > cameAtMs) {
                    throw new Refused(Refusal.OVERLOADED);
                  }
                  return send(marks, save);
                });
    open.put(id, result);
    return result.whenComplete((_, _) -> open.remove(id));
  }

  private CompletableFuture<Decision> send(int marks, Supplier<CompletableFuture<Decision>> save) {
    sent.removeIf(old -> connected().stream().allMatch(it -> it.served() >= old.index));
    var batch = new Batch(marks);
    sent.add(batch);
    sentAtMs = loop.monotonicMs();
    return save.get()
        .whenComplete((result, _) -> batch.index = result instanceof Saved it ? it.index() : 0);
  }

  private boolean fits(int marks) {
    return connected().stream()
        .allMatch(
            region -> {
              int lacking =
                  sent.stream()
                      .filter(it -> it.index > region.served())
                      .mapToInt(it -> it.marks)
                      .sum();
              return lacking == 0 || lacking + marks <= mostLackedBy(region);
            });
  }

  /** A crowd that leases by losses takes several batches in one patch, for little more than one. */
  private int mostLackedBy(Uptake region) {
    return level.getAsInt() >= Level.of(Losses.class)
        ? MOST_MARKS
        : Math.min(MOST_MARKS, MOST_OF_ALL_SERVERS / Math.max(1, region.servers()));
  }

  private List<Uptake> connected() {
    return regions.values().stream()
        .filter(it -> loop.monotonicMs() - it.atMs() < SILENCE_MS)
        .map(Heard::uptake)
        .toList();
  }
}
