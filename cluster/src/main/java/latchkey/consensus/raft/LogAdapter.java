package latchkey.consensus.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.nio.ByteBuffer;
import java.util.List;
import latchkey.consensus.Position;
import latchkey.consensus.disk.Entry;
import latchkey.consensus.disk.SegmentedLog;
import latchkey.consensus.health.Health;
import org.jspecify.annotations.Nullable;

/**
 * Our log, as JRaft's. A group's members never change, so the configuration entry with which JRaft
 * opens each term is stored without them.
 */
final class LogAdapter implements LogStorage {
  private final Storage storage;
  private final SegmentedLog log;
  private final Configuration members;
  private final Health health;

  LogAdapter(Storage storage, Health health, Configuration members) {
    this.storage = storage;
    this.health = health;
    this.log = storage.data().log();
    this.members = members;
  }

  /** A copy of an entry's data, whose buffer JRaft goes on using. */
  static byte[] bytes(@Nullable ByteBuffer data) {
    if (data == null) {
      return new byte[0];
    }
    byte[] bytes = new byte[data.remaining()];
    data.duplicate().get(bytes);
    return bytes;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    var fromTheFirstEntry = new ConfigurationEntry(new LogId(1, 0), members, new Configuration());
    options.getConfigurationManager().setSnapshot(fromTheFirstEntry);
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.firstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.lastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    Entry entry = storage.read(() -> log.read(index));
    if (entry == null) {
      return null;
    }
    var result = new LogEntry();
    result.setId(new LogId(index, entry.position().term()));
    if (entry.opensTerm()) {
      result.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
      result.setPeers(members.listPeers());
    } else {
      result.setType(EntryType.ENTRY_TYPE_DATA);
      result.setData(ByteBuffer.wrap(entry.data()));
    }
    return result;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still demands it.
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    health.syncBegan();
    long from = System.nanoTime();
    boolean kept =
        storage.promise(() -> log.append(entries.stream().map(LogAdapter::ours).toList()));
    health.syncEnded();
    latchkey.wire.Probe.slow("sync", from, 2000);
    return kept ? entries.size() : 0;
  }

  /** JRaft also empties the log this way, when a leader's snapshot lies past its end. */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    log.releaseBefore(firstIndexKept);
    return firstIndexKept <= log.lastIndex() + 1 || reset(firstIndexKept);
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return storage.retract(() -> storage.data().truncateAfter(lastIndexKept));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return storage.retract(() -> storage.data().restartLogAt(nextLogIndex));
  }

  @Override
  public void shutdown() {}

  private static Entry ours(LogEntry entry) {
    return new Entry(
        new Position(entry.getId().getTerm(), entry.getId().getIndex()),
        entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION,
        bytes(entry.getData()));
  }
}
