package latchkey.runtime;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Serves first the senders that have had least lately, and turns away first those that have had
 * most. Each sender's items keep their order. For one thread at a time.
 */
final class FairQueue<T> {
  private static final long HALF_LIFE_MS = 2000;

  private static final class Sender<T> {
    final Deque<Place<T>> waiting = new ArrayDeque<>(0);
    int served;
  }

  private record Place<T>(T item, Sender<T> sender, long number, long cameAtMs) {}

  private final Map<String, Sender<T>> senders = new HashMap<>();
  private final SequencedSet<Place<T>> byAge = new LinkedHashSet<>();

  // These two hold the senders that have something waiting.
  private final NavigableSet<Sender<T>> byServed =
      new TreeSet<>(
          comparingInt((Sender<T> it) -> it.served)
              .thenComparingLong(it -> it.waiting.getFirst().number()));
  private final NavigableSet<Sender<T>> byAsked =
      new TreeSet<>(
          comparingInt((Sender<T> it) -> it.served + it.waiting.size())
              .thenComparingLong(it -> it.waiting.getLast().number()));

  private long lastNumber;
  private long halvedAtMs = Long.MIN_VALUE / 2;

  void add(String name, T item, long nowMs) {
    Sender<T> sender = sender(name, nowMs);
    var place = new Place<>(item, sender, ++lastNumber, nowMs);
    byAge.add(place);
    change(sender, () -> sender.waiting.addLast(place));
  }

  /** Counts something that the sender got without waiting. */
  void served(String name, long nowMs) {
    Sender<T> sender = sender(name, nowMs);
    change(sender, () -> sender.served++);
  }

  int size() {
    return byAge.size();
  }

  boolean isEmpty() {
    return byAge.isEmpty();
  }

  boolean hasAnyFromBefore(long timeMs) {
    return !isEmpty() && byAge.getFirst().cameAtMs() < timeMs;
  }

  T serveLightest() {
    Sender<T> sender = byServed.getFirst();
    change(sender, () -> sender.served++);
    return removeFirstOf(sender);
  }

  T dropHeaviest() {
    Sender<T> sender = byAsked.getLast();
    return remove(sender.waiting.getLast(), sender.waiting::removeLast);
  }

  T dropOldest() {
    return removeFirstOf(byAge.getFirst().sender());
  }

  private T removeFirstOf(Sender<T> sender) {
    return remove(sender.waiting.getFirst(), sender.waiting::removeFirst);
  }

  private T remove(Place<T> place, Runnable fromItsSender) {
    byAge.remove(place);
    change(place.sender(), fromItsSender);
    return place.item();
  }

  /** A sender must be out of the sorted sets while it changes. */
  private void change(Sender<T> sender, Runnable change) {
    if (!sender.waiting.isEmpty()) {
      byServed.remove(sender);
      byAsked.remove(sender);
    }
    change.run();
    if (!sender.waiting.isEmpty()) {
      byServed.add(sender);
      byAsked.add(sender);
    }
  }

  private Sender<T> sender(String name, long nowMs) {
    int halvings = Math.clamp((nowMs - halvedAtMs) / HALF_LIFE_MS, 0, Integer.SIZE - 1);
    if (halvings > 0) {
      halvedAtMs = nowMs;
      senders.values().forEach(each -> change(each, () -> each.served >>= halvings));
      senders.values().removeIf(each -> each.served == 0 && each.waiting.isEmpty());
    }
    return requireNonNull(senders.computeIfAbsent(name, _ -> new Sender<>()));
  }
}
