package latchkey.server;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.model.Layout;

/** A server's {@link Depositor} for each shard. */
final class Depositors {
  private final Core core;
  private final Map<Layout.Shard, Depositor> byShard = new ConcurrentHashMap<>();

  /** {@code core} is the one that has the server's real audit log. */
  Depositors(Core core) {
    this.core = core;
  }

  /** Any thread may call it. */
  Depositor of(Layout.Shard shard) {
    return byShard.computeIfAbsent(shard, it -> new Depositor(core, core.shard(it), isNear(it)));
  }

  /** Call it on the loop, and again whenever shards may have been added. */
  void start() {
    core.around.layout().shards().forEach(shard -> of(shard).start());
  }

  private boolean isNear(Layout.Shard shard) {
    return shard.region() == core.around.layout().indexOf(core.around.self().region());
  }
}
