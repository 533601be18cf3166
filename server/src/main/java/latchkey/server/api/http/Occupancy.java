package latchkey.server.api.http;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import latchkey.linux.Quota;
import org.jspecify.annotations.Nullable;

/**
 * A listener's connections. One sender may hold all of them, but only until another wants one. Safe
 * for any thread.
 */
final class Occupancy<C> {
  private final Quota places;
  private final Map<String, SequencedSet<C>> bySender = new HashMap<>();
  private int count;

  Occupancy(Quota places) {
    this.places = places;
  }

  /**
   * Adds a connection, and returns the one that must be closed for it, if any. That is the oldest
   * of the sender that holds most, or the new one if its own sender holds as many.
   */
  synchronized @Nullable C add(String sender, C connection) {
    C closing = null;
    if (count >= places.most()) {
      var most =
          Collections.max(bySender.entrySet(), Comparator.comparingInt(it -> it.getValue().size()));
      SequencedSet<C> own = bySender.get(sender);
      if (own != null && own.size() >= most.getValue().size()) {
        return connection;
      }
      closing = most.getValue().getFirst();
      remove(most.getKey(), closing);
    }
    bySender.computeIfAbsent(sender, _ -> new LinkedHashSet<>()).add(connection);
    count++;
    places.add(1);
    return closing;
  }

  synchronized void remove(String sender, C connection) {
    SequencedSet<C> own = bySender.get(sender);
    if (own != null && own.remove(connection)) {
      count--;
      places.add(-1);
      if (own.isEmpty()) {
        bySender.remove(sender);
      }
    }
  }

  synchronized int size() {
    return count;
  }

  synchronized List<C> all() {
    return bySender.values().stream().flatMap(SequencedSet::stream).toList();
  }
}
