package latchkey.consensus.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.disk.Snapshot;
import latchkey.consensus.disk.Snapshots;
import latchkey.link.Link;
import latchkey.link.LinkException;
import org.jspecify.annotations.Nullable;

/** Our snapshot file, as JRaft's snapshots. JRaft's notion of files within one goes unused. */
final class SnapshotAdapter implements SnapshotStorage {
  private final String self;
  private final List<String> members;
  private final Storage storage;
  private final Snapshots snapshots;
  private final Link link;

  /** The snapshots that followers have been told to copy. */
  private final Map<Long, Snapshot> offers = new ConcurrentHashMap<>();

  private final AtomicBoolean verifying = new AtomicBoolean();

  SnapshotAdapter(String self, List<String> members, Storage storage, Link link) {
    this.self = self;
    this.members = members;
    this.storage = storage;
    this.snapshots = storage.data().snapshots();
    this.link = link;
  }

  static Position position(SnapshotMeta meta) {
    return new Position(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }

  CompletableFuture<byte[]> read(Rpc.SnapshotPiece piece) {
    Snapshot offered = offers.get(piece.offer());
    try {
      if (offered != null) {
        if (piece.offset() == 0 && !verifying.getAndSet(true)) {
          Thread.ofPlatform().daemon().name("snapshot-check").start(this::verify);
        }
        return CompletableFuture.completedFuture(
            offered.piece(piece.offset(), SnapshotCopy.PIECE_BYTES));
      }
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return CompletableFuture.failedFuture(new LinkException("that offer has ended"));
  }

  /** Stops this member if its snapshot is damaged. It would otherwise offer that one for hours. */
  private void verify() {
    storage.write(
        () -> {
          try (Snapshot newest = snapshots.open()) {
            requireNonNull(newest).verify();
          }
        });
    verifying.set(false);
  }

  @Override
  public SnapshotWriter create() {
    return new Writer();
  }

  @Override
  public @Nullable SnapshotReader open() {
    Snapshot snapshot = storage.read(snapshots::open);
    return snapshot == null ? null : new Reader(snapshot);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    int slash = uri.lastIndexOf('/');
    long offer = Long.parseLong(uri.substring(slash + 1));
    var copy = new SnapshotCopy(link, uri.substring(0, slash), offer, storage, this);
    copy.start();
    return copy;
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("JRaft only uses startToCopyFrom");
  }

  @Override
  public boolean init(Void none) {
    return true;
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  @Override
  public void shutdown() {}

  /** A snapshot being read by this member, or on offer to another. */
  final class Reader extends SnapshotReader {
    private final Snapshot snapshot;
    private final long offer = ThreadLocalRandom.current().nextLong();

    private Reader(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    Snapshot snapshot() {
      return snapshot;
    }

    @Override
    public @Nullable SnapshotMeta load() {
      Position position = storage.read(snapshot::position);
      return position == null
          ? null
          : SnapshotMeta.newBuilder()
              .setLastIncludedTerm(position.term())
              .setLastIncludedIndex(position.index())
              .addAllPeers(members.stream().map(id -> NodeSetup.peer(id).toString()).toList())
              .build();
    }

    @Override
    public String generateURIForCopy() {
      offers.put(offer, snapshot);
      return self + "/" + offer;
    }

    @Override
    public void close() throws IOException {
      offers.remove(offer);
      snapshot.close();
    }

    @Override
    public boolean init(Void none) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public String getPath() {
      return self;
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public @Nullable Message getFileMeta(String name) {
      return null;
    }
  }

  /** Replaces the snapshot. JRaft never copies one from a leader while this is at work. */
  final class Writer extends SnapshotWriter {
    private final Path draft = snapshots.newDraft();

    void write(ReplicatedLog.Frozen state) {
      boolean written =
          storage.write(
              () -> {
                snapshots.write(draft, position(getCurrentMeta()), state);
                snapshots.publish(draft);
              });
      if (!written) {
        setError(RaftError.EIO, "the member has stopped");
      }
    }

    @Override
    public void close() {}

    @Override
    public void close(boolean keepDataOnError) {}

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      return true;
    }

    @Override
    public boolean addFile(String name, Message meta) {
      return false;
    }

    @Override
    public boolean removeFile(String name) {
      return false;
    }

    @Override
    public boolean init(Void none) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public String getPath() {
      return draft.toString();
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public @Nullable Message getFileMeta(String name) {
      return null;
    }
  }
}
