package latchkey.server.login;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.model.layout.Layout;
import latchkey.server.Core;
import latchkey.store.witness.Renewal;

/** A server's {@link Depositor} for each shard. */
public final class Depositors {
  private final Core core;
  private final Map<Layout.Shard, Depositor> byShard = new ConcurrentHashMap<>();
  private volatile int unwatched;

  /** {@code core} is the one that has the server's real audit log. */
  public Depositors(Core core) {
    this.core = core;
  }

  /** Any thread may call it. */
  public Depositor of(Layout.Shard shard) {
    return byShard.computeIfAbsent(shard, it -> new Depositor(core, core.shard(it), isNear(it)));
  }

  /** Call it on the loop, and again whenever shards may have been added. */
  public void start() {
    core.around.layout().shards().forEach(shard -> of(shard).start(watches(shard)));
  }

  /** Call it on the loop, with each renewal. */
  public void renewed(Renewal renewal) {
    if (unwatched != renewal.unwatchedShards()) {
      unwatched = renewal.unwatchedShards();
      byShard.forEach((shard, it) -> it.setWatched(watches(shard)));
    }
    of(core.around.layout().witnessOf(core.around.self().region()))
        .heardOfOldest(renewal.oldestDepositMs());
  }

  /** False for a shard of this region that the witness has given to other servers to watch. */
  public boolean watches(Layout.Shard shard) {
    return !isNear(shard) || (unwatched & (1 << shard.number())) == 0;
  }

  private boolean isNear(Layout.Shard shard) {
    return shard.region() == core.around.layout().indexOf(core.around.self().region());
  }
}
