package latchkey.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Decision;
import org.jspecify.annotations.Nullable;

/**
 * The commands that wait for a leader's next entries (P14). A leader that cannot keep up holds its
 * callers' surplus here and not in its log, so that a change to the view or a barrier is only ever
 * behind a few short entries.
 */
final class Offers<C> {
  /**
   * With no command, a barrier.
   *
   * @param plain the command itself, if it need not be decoded again
   */
  record Offer<C>(
      byte @Nullable [] command,
      @Nullable C plain,
      int level,
      Urgency urgency,
      long cameAtMs,
      CompletableFuture<Decision> result) {
    int bytes() {
      return command == null ? 0 : command.length;
    }

    int callersBytes() {
      return urgency == Urgency.AT_ONCE ? 0 : bytes();
    }
  }

  private static final class Queue<C> {
    final ArrayDeque<Offer<C>> offers = new ArrayDeque<>();
    long bytes;
  }

  static final int ENTRY_BYTES = 512 << 10;

  /** Where a sync takes this long, a backlog clears sooner in larger entries. */
  private static final long SLOW_SYNC_MS = 100;

  private static final int ENTRY_BYTES_ON_A_SLOW_DISK = 4 << 20;

  /** How long the callers' part of an entry should take to apply, unless syncs take far longer. */
  private static final long APPLY_MS = 25;

  private static final int LEAST_CALLERS_BYTES = 16 << 10;
  private static final long SPEED_OVER_MS = 500;

  // These two are for each urgency.
  private static final int MOST = 20_000;
  private static final int MOST_BYTES = 16 << 20;

  private final Map<Urgency, Queue<C>> queues = new EnumMap<>(Urgency.class);
  private int count;
  private long bytes;
  private long appliedBytes;
  private long appliedInMs;

  /** Whether the last entry left some out, because it would have taken too long to apply. */
  private boolean hasASurplus;

  boolean isEmpty() {
    return count == 0;
  }

  long bytes() {
    return bytes;
  }

  /** False if there is no room. A barrier always has room. */
  boolean add(Offer<C> offer) {
    Queue<C> queue = queues.computeIfAbsent(offer.urgency(), _ -> new Queue<>());
    if (offer.command() != null && (queue.offers.size() >= MOST || queue.bytes >= MOST_BYTES)) {
      return false;
    }
    queue.offers.add(offer);
    count(queue, offer, 1);
    return true;
  }

  /** Takes the next entry's, which are all of one level. */
  List<Offer<C>> takeAnEntry(long syncMs) {
    long room = syncMs < SLOW_SYNC_MS ? ENTRY_BYTES : ENTRY_BYTES_ON_A_SLOW_DISK;
    long callersRoom =
        Math.max(
            LEAST_CALLERS_BYTES,
            appliedBytes * Math.max(APPLY_MS, syncMs / 2) / Math.max(1, appliedInMs));
    var taken = new ArrayList<Offer<C>>();
    for (Queue<C> queue : queues.values()) {
      while (!queue.offers.isEmpty() && room > 0 && callersRoom > 0) {
        if (!taken.isEmpty() && queue.offers.element().level() != taken.getFirst().level()) {
          return taken;
        }
        Offer<C> next = queue.offers.remove();
        count(queue, next, -1);
        room -= next.bytes();
        callersRoom -= next.callersBytes();
        taken.add(next);
      }
    }
    hasASurplus = callersRoom <= 0 && !isEmpty();
    return taken;
  }

  List<Offer<C>> takeAll() {
    List<Offer<C>> all = queues.values().stream().flatMap(it -> it.offers.stream()).toList();
    queues.clear();
    count = 0;
    bytes = 0;
    hasASurplus = false;
    return all;
  }

  /** Learns how quickly this member applies its callers' commands and answers them. */
  void applied(List<Offer<C>> entry, long tookMs) {
    long callers = 0;
    for (Offer<C> offer : entry) {
      callers += offer.callersBytes();
    }
    if (callers > 0) {
      appliedBytes += callers;
      appliedInMs += tookMs;
    }
    if (appliedInMs > SPEED_OVER_MS) {
      appliedBytes /= 2;
      appliedInMs /= 2;
    }
  }

  /** How long the oldest has waited for want of CPU. A wait for the disk or the peers is 0. */
  long surplusWaitMs(long nowMs) {
    long sinceMs = nowMs;
    for (Queue<C> queue : hasASurplus ? queues.values() : List.<Queue<C>>of()) {
      sinceMs =
          queue.offers.isEmpty() ? sinceMs : Math.min(sinceMs, queue.offers.element().cameAtMs());
    }
    return nowMs - sinceMs;
  }

  private void count(Queue<C> queue, Offer<C> offer, int change) {
    count += change;
    bytes += (long) change * offer.bytes();
    queue.bytes += (long) change * offer.bytes();
  }
}
