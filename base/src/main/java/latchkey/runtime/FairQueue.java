package latchkey.runtime;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Serves first the senders that have had least lately, and turns away first those that have had
 * most. For one thread at a time.
 */
final class FairQueue<T> {
  private static final long HALF_LIFE_MS = 2000;

  private static final class Sender {
    int waiting;
    int served;
  }

  /** {@code weight} is what its sender had had, or was waiting for, when it came. */
  private record Place<T>(T item, Sender sender, int weight, long number, long cameAtMs) {}

  private final Map<String, Sender> senders = new HashMap<>();
  private final SequencedSet<Place<T>> byAge = new LinkedHashSet<>();
  private final NavigableSet<Place<T>> byWeight =
      new TreeSet<>(
          Comparator.<Place<T>>comparingInt(Place::weight).thenComparingLong(Place::number));
  private long lastNumber;
  private long halvedAtMs = Long.MIN_VALUE / 2;

  void add(String name, T item, long nowMs) {
    Sender sender = sender(name, nowMs);
    var place = new Place<>(item, sender, sender.served + sender.waiting++, ++lastNumber, nowMs);
    byAge.add(place);
    byWeight.add(place);
  }

  /** Counts something that the sender got without waiting. */
  void served(String name, long nowMs) {
    sender(name, nowMs).served++;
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
    Place<T> place = byWeight.getFirst();
    place.sender().served++;
    return remove(place);
  }

  T dropHeaviest() {
    return remove(byWeight.getLast());
  }

  T dropOldest() {
    return remove(byAge.getFirst());
  }

  private T remove(Place<T> place) {
    byAge.remove(place);
    byWeight.remove(place);
    place.sender().waiting--;
    return place.item();
  }

  private Sender sender(String name, long nowMs) {
    int halvings = Math.clamp((nowMs - halvedAtMs) / HALF_LIFE_MS, 0, Integer.SIZE - 1);
    if (halvings > 0) {
      halvedAtMs = nowMs;
      senders.values().forEach(each -> each.served >>= halvings);
      senders.values().removeIf(each -> each.served + each.waiting == 0);
    }
    return requireNonNull(senders.computeIfAbsent(name, _ -> new Sender()));
  }
}
