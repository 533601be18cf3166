package latchkey.store;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import latchkey.consensus.Replica;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.model.Layout;
import latchkey.wire.Feature;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard find out that it was restored from backups. Its leader keeps telling each directory
 * member the time of its newest committed entry, and checks the time that it gets back against its
 * own {@link Outages}.
 */
final class RestoreWatch {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreWatch.class);
  private static final long PERIOD_MS = 500;

  private final Layout.Shard shard;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final DirectoryClient directory;

  /** By directory member, the time that it last gave and that this log accounts for. */
  private final Map<String, Long> checkedMs = new HashMap<>();

  /** The directory members that have found nothing missing since this one began to lead. */
  private final Set<String> agreed = new HashSet<>();

  private long reign = -1;

  RestoreWatch(
      Surroundings around, Layout.Shard shard, Replica<StoreCommand> replica, StoreState state) {
    this.shard = shard;
    this.replica = replica;
    this.state = state;
    directory = new DirectoryClient(around);
    around.loop().every(PERIOD_MS, this::ask);
  }

  /** A new leader asks at once, since a spent token may be back among the unspent. */
  void progressed() {
    if (replica.isLeader() && reign != replica.reign()) {
      reign = replica.reign();
      agreed.clear();
      ask();
    }
  }

  /** Whether a majority of the directory has had its say on this leader's log. */
  boolean hasChecked() {
    return reign == replica.reign() && 2 * agreed.size() > directory.members().size();
  }

  private void ask() {
    if (replica.isLeader() && Feature.RESTORE_DETECTION.isOnAt(state.level())) {
      for (String member : directory.members()) {
        directory
            .noteShard(
                member, shard, checkedMs.getOrDefault(member, 0L), state.outages.lastEntryMs())
            .thenAccept(entryMs -> check(member, entryMs));
      }
    }
  }

  private void check(String member, long entryMs) {
    if (state.outages.around(entryMs).isPresent()) {
      replica
          .submit(new StoreCommand.Lost(entryMs))
          .thenRun(
              () ->
                  LOG.warn(
                      "This shard was restored from backups: {} saw it commit an entry that it no longer has",
                      member));
    } else if (entryMs <= state.outages.lastEntryMs()) {
      checkedMs.put(member, entryMs);
      agreed.add(member);
    }
  }
}
