package latchkey.audit;

import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One region's part of a {@link Census}. Each member works through its files of the period, and
 * claims those of a file's records that no other has. So each record is read at one copy, and a
 * quicker member reads more. For the loop alone.
 */
final class RegionCensus {
  /** As many as a member has threads to count with. */
  private static final int CALLS_A_MEMBER = 4;

  private final Channel channel;
  private final Census census;
  private final Consumer<Tally> reader;
  private final Executor threads;

  /** By member that has not failed, what each of its files of the period holds. */
  private final Map<RemoteHolder, List<Ranges>> files = new LinkedHashMap<>();

  private Ranges unclaimed = Ranges.NONE;

  RegionCensus(Channel channel, Census census, Consumer<Tally> reader, Executor threads) {
    this.channel = channel;
    this.census = census;
    this.reader = reader;
    this.threads = threads;
  }

  /** Says whether all that these members hold was counted. It fails only if the reader throws. */
  CompletableFuture<Boolean> run(List<RemoteHolder> members) {
    return allOf(members.stream().map(this::listFiles).toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> {
              boolean allListed = files.size() == members.size();
              return round().thenApply(_ -> allListed && unclaimed.isEmpty());
            });
  }

  private CompletableFuture<?> listFiles(RemoteHolder member) {
    return member
        .filesOf(census, channel.level().getAsInt())
        .thenAccept(
            list -> {
              files.put(member, list);
              unclaimed = unclaimed.plus(Ranges.union(list));
            })
        .exceptionally(_ -> null);
  }

  /** What a member gives back when it fails is left to the others, in another round. */
  private CompletableFuture<?> round() {
    int members = files.size();
    var workers = new ArrayList<CompletableFuture<?>>();
    for (RemoteHolder member : List.copyOf(files.keySet())) {
      var left = new ArrayDeque<>(files.getOrDefault(member, List.of()));
      for (int i = 0; i < CALLS_A_MEMBER; i++) {
        workers.add(claimNext(member, left));
      }
    }
    return allOf(workers.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> files.size() < members ? round().thenRun(() -> {}) : completedFuture(null));
  }

  private CompletableFuture<Void> claimNext(RemoteHolder member, Deque<Ranges> left) {
    while (!left.isEmpty() && files.containsKey(member)) {
      Ranges claimed = left.remove().within(unclaimed);
      if (!claimed.isEmpty()) {
        unclaimed = unclaimed.minus(claimed);
        return count(member, claimed).thenCompose(_ -> claimNext(member, left));
      }
    }
    return completedFuture(null);
  }

  /** It asks for more only once the reader has taken the last, so nothing piles up. */
  private CompletableFuture<Void> count(RemoteHolder member, Ranges claimed) {
    if (claimed.isEmpty()) {
      return completedFuture(null);
    }
    return member
        .count(census, claimed, channel.level().getAsInt())
        .exceptionally(_ -> new Counted(Ranges.NONE, new byte[0]))
        .thenCompose(
            counted -> {
              if (counted.done().isEmpty()) {
                files.remove(member);
                unclaimed = unclaimed.plus(claimed);
                return completedFuture(null);
              }
              return CompletableFuture.runAsync(() -> read(counted), threads)
                  .thenComposeAsync(
                      _ -> count(member, claimed.minus(counted.done())), channel.loop());
            });
  }

  private void read(Counted counted) {
    Tally tally = counted.read();
    if (tally.size() > 0) {
      reader.accept(tally);
    }
  }
}
