package latchkey.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import latchkey.consensus.disk.DataDirectory;
import latchkey.consensus.disk.Entry;
import latchkey.consensus.disk.Snapshot;
import latchkey.consensus.floor.Standing;
import latchkey.formats.Samples;
import latchkey.runtime.StillLoop;
import latchkey.wire.Codec;
import latchkey.wire.Level;

/** A state machine and its data directory, with no peers and a clock that stands still. */
public final class StoredMember<C> {
  public static final long NOW_MS = 1_800_000_000_000L;

  private static final String CLUSTER = "sample";
  private static final String MEMBER = "west-member";
  private static final long TERM = 3;
  private static final long SEGMENT_BYTES = 1 << 20;

  private final StateMachine<C> machine;
  private final Replica<C> replica;
  private DataDirectory data;

  public StoredMember(StateMachine<C> machine, Codec<C> codec) {
    this.machine = machine;
    var pace = new Replica.Pace(1, 0, 0, 1000);
    replica =
        new Replica<>(new StillLoop(NOW_MS), new LoneLog(), machine, codec, pace, new Random(1));
  }

  /** Leaves every command in the log, and a snapshot between the two lists. */
  public void write(Path folder, List<C> before, List<C> after) throws IOException {
    DataDirectory.format(folder, CLUSTER, MEMBER);
    data = DataDirectory.open(folder, CLUSTER, MEMBER, SEGMENT_BYTES);
    try (var _ = data) {
      data.update(standing -> standing.withVote(TERM, MEMBER));
      data.log().append(List.of(new Entry(new Position(TERM, 1), true, new byte[0])));
      replica.clock().heard("peer", new GroupClock.Reading(NOW_MS, 0), 0);
      replica.leading(true);
      before.forEach(this::commit);
      Path draft = data.snapshots().newDraft();
      data.snapshots().write(draft, data.position(), replica.freeze());
      data.snapshots().publish(draft);
      after.forEach(this::commit);
    }
    Files.delete(folder.resolve("lock"));
  }

  /** Starts the machine from a copy of the sample: from its snapshot, or from its first entry. */
  public void open(Path sample, Path scratch, boolean fromSnapshot) throws IOException {
    Path copy = Files.createTempDirectory(scratch, "member");
    for (Path file : Samples.filesIn(sample)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    data = DataDirectory.open(copy, CLUSTER, MEMBER, SEGMENT_BYTES);
    try (var _ = data;
        Snapshot snapshot = data.snapshots().open()) {
      assertThat(data.standing()).isEqualTo(new Standing(TERM, MEMBER, Position.START, true));
      long next = 1;
      if (fromSnapshot) {
        replica.restore(snapshot.state());
        next = snapshot.position().index() + 1;
      }
      for (; next <= data.log().lastIndex(); next++) {
        Entry entry = data.log().read(next);
        if (!entry.opensTerm()) {
          replica.apply(entry.position(), entry.data());
        }
      }
    }
  }

  private void commit(C command) {
    replica.submit(command, Math.max(machine.level(), Level.of(command.getClass()))).resultNow();
  }

  private final class LoneLog implements ReplicatedLog {
    @Override
    public void start(Listener listener) {}

    @Override
    public void append(byte[] entry, Runnable onDoubt) {
      var position = new Position(TERM, data.log().lastIndex() + 1);
      try {
        data.log().append(List.of(new Entry(position, false, entry)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      replica.apply(position, entry);
    }

    @Override
    public String leader() {
      return MEMBER;
    }

    @Override
    public String waitingFor() {
      return null;
    }
  }
}
