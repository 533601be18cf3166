package latchkey.store.witness;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import latchkey.model.Digest;

/**
 * Chooses the servers that watch each shard of a region: they take over its overdue deposits, and
 * report its members in their metrics. If all did, the questions would grow with servers times
 * shards. Servers that come and go change the choice for few shards. Call it on the loop.
 */
final class Watchers {
  private static final int PER_SHARD = 2;

  /** Up to this many servers all watch every shard. */
  private static final int FEW = 4;

  private static final long CHOSEN_FOR_MS = 1000;

  private final Supplier<List<String>> liveServers;
  private final IntSupplier shards;

  /** The shards that each watches, as bits. */
  private final Map<String, Integer> chosen = new HashMap<>();

  private List<String> among = List.of();
  private int chosenShards;
  private long chosenAtMs = Long.MIN_VALUE / 2;

  Watchers(Supplier<List<String>> liveServers, IntSupplier shards) {
    this.liveServers = liveServers;
    this.shards = shards;
  }

  /** See {@link Renewal#unwatchedShards}. */
  int unwatchedBy(String server, long nowMs) {
    if (nowMs - chosenAtMs >= CHOSEN_FOR_MS) {
      chosenAtMs = nowMs;
      choose(liveServers.get(), shards.getAsInt());
    }
    return among.size() <= FEW ? 0 : ~chosen.getOrDefault(server, 0);
  }

  private void choose(List<String> servers, int shardCount) {
    if (servers.equals(among) && shardCount == chosenShards) {
      return;
    }
    assert shardCount <= Integer.SIZE;
    among = servers;
    chosenShards = shardCount;
    chosen.clear();
    record Lot(String server, Digest digest) {}
    List<Lot> lots = servers.stream().map(it -> new Lot(it, Digest.of(it))).toList();
    for (int shard = 0; shard < shardCount; shard++) {
      int number = shard;
      lots.stream()
          .sorted(comparingLong(it -> it.digest().high() + number * it.digest().low()))
          .limit(PER_SHARD)
          .forEach(it -> chosen.merge(it.server(), 1 << number, (one, other) -> one | other));
    }
  }
}
