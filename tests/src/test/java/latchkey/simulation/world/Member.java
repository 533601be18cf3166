package latchkey.simulation.world;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.MemberStatus;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.Surroundings;
import latchkey.consensus.floor.FloorOverride;
import latchkey.consensus.floor.Standing;
import latchkey.directory.DirectoryClient;
import latchkey.directory.DirectoryMember;
import latchkey.directory.Proposal;
import latchkey.directory.RestoredLog;
import latchkey.directory.Saved;
import latchkey.link.Identity;
import latchkey.link.Link;
import latchkey.model.Digest;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Mark;
import latchkey.simulation.log.Group;
import latchkey.simulation.log.MemberDisk;
import latchkey.simulation.log.RaftModel;
import latchkey.store.StoreClient;
import latchkey.store.StoreMember;
import latchkey.store.witness.PromiseInWitness;
import latchkey.store.witness.ServerMemory;
import latchkey.wire.Level;

/** A real directory or store member, on the model of a log. */
public final class Member extends Node {
  private final Set<String> uncopied = new TreeSet<>();
  private final ServerMemory servers =
      new ServerMemory() {
        private Map<String, Long> noted = Map.of();

        @Override
        public Map<String, Long> recall() {
          return noted;
        }

        @Override
        public void note(Map<String, Long> polledAtMs) {
          noted = polledAtMs;
        }

        @Override
        public void noteUncopied(String server) {
          uncopied.add(server);
        }
      };

  private final Group group;

  /** Null in the directory. */
  private final Layout.Shard shard;

  private final List<String> overrides = new ArrayList<>();
  private final List<String> lateDenials = new ArrayList<>();

  /** The keys of the admins that it has added. */
  public final List<JobKey> rescueKeys = new ArrayList<>();

  private MemberDisk disk = new MemberDisk(Standing.FORMATTED);
  private MemberDisk backup = disk.copy();
  private InMemory memory = new InMemory();
  private FloorOverride override;
  private RaftModel log;
  private DirectoryClient probe;
  private long earlierMarkIndex;
  private boolean forgetful;
  private long heapBytes = 1L << 30;

  Member(World world, String id, Region region, Group group, Layout.Shard shard) {
    super(world, id, shard == null ? Identity.Kind.DIRECTORY : Identity.Kind.STORE, region);
    this.group = group;
    this.shard = shard;
  }

  @Override
  void run(Surroundings around) {
    PromiseRecord record = shard == null ? new PromiseInWitness(around) : memory;
    log = new RaftModel(group, process(), disk, record, override, shard == null);
    override = null;
    var service =
        shard == null
            ? DirectoryMember.start(
                around,
                log,
                Population.ADMIN,
                world.firstLevel(),
                (_, lines) -> lateDenials.addAll(lines),
                key -> {
                  rescueKeys.add(key);
                  return CompletableFuture.completedFuture("its disk");
                },
                StoreClient.postOf(around))
            : StoreMember.start(
                around,
                shard,
                log,
                new BuilderThread(process()),
                new BuilderThread(process()),
                heapBytes,
                servers);
    process().serve(service);
    var asServer = new Identity("probe", Identity.Kind.SERVER, region().label(), Level.NEWEST);
    Link direct = (_, _, request, _) -> service.handle(asServer, request);
    probe =
        new DirectoryClient(
            new Surroundings(
                around.self(),
                around.layout(),
                around.settings(),
                around.loop(),
                direct,
                around.random()));
  }

  @Override
  public void kill() {
    earlierMarkIndex = highestMarkIndex();
    forgetful = isForgetful();
    super.kill();
  }

  /** Kills it, and loses its unsynced writes and all that its machine held in memory. */
  public void cutPower() {
    kill();
    disk = disk.copy();
    memory = new InMemory();
  }

  /** A directory member's promise record, as another run of it would see it. */
  public PromiseRecord anotherRunsRecord() {
    return new PromiseInWitness(around());
  }

  /** As if a server's request had just reached it. */
  public void propose(SignIn by, Mark mark) {
    Digest id = Digest.of("request-" + world.history().nextNumber());
    var marks = new Proposal.WriteMarks(new Proposal.Origin(by, id, id), List.of(mark));
    process().execute(() -> probe.propose(marks, Saved.class));
  }

  /** From its next start. */
  public void setHeapBytes(long bytes) {
    heapBytes = bytes;
  }

  public long snapshotIndex() {
    return disk.snapshotIndex();
  }

  /** Null in the directory. */
  public Layout.Shard shard() {
    return shard;
  }

  public Group group() {
    return group;
  }

  public void backUp() {
    backup = disk.copy();
  }

  /** Kills it, and puts back the last backup. */
  public void rollBack() {
    replaceDisk(backup.copy());
  }

  /** Kills it, and empties its disk. */
  public void wipe() {
    replaceDisk(new MemberDisk(Standing.EMPTY));
  }

  /** Kills it, and gives it a new machine with the disk of a new group. */
  public void format() {
    replaceDisk(new MemberDisk(Standing.FORMATTED));
    cutPower();
    giveUpLaterEntries();
  }

  /** Kills it, and gives it the disk that a restore wrote. */
  void takeRestored(RestoredLog restored) {
    replaceDisk(MemberDisk.of(restored.standing(), restored.position(), restored.snapshot()));
  }

  /** What it wrote to the audit log of witnesses that knew more than a restore. */
  public List<String> lateDenials() {
    return lateDenials;
  }

  public void startWithOverride() {
    group.giveUpEntriesBeyond(disk);
    override = new FloorOverride("two disks are gone", overrides::add);
    start();
  }

  /** Tells its group's check that whatever this disk lacks is meant to be lost. */
  public void giveUpLaterEntries() {
    group.giveUpEntriesBeyond(disk);
  }

  /** An operator says that its disk was not restored. */
  public CompletableFuture<Void> vouchForDisk() {
    return log.vouchForDisk(overrides::add);
  }

  /** What operators' overrides and words wrote to the audit log. */
  public List<String> overrides() {
    return overrides;
  }

  /** Whether it has lost its disk, and not caught up since. */
  public boolean isForgetful() {
    return forgetful && (process().isDead() || log.waitingFor() != null);
  }

  @Override
  public boolean isReady() {
    return machine().isHealthy() && log.waitingFor() == null;
  }

  public boolean leads() {
    return !process().isDead() && status().leader();
  }

  /** As its latest run would give it, whatever the network and the process are doing. */
  public MemberStatus status() {
    return probe.describe(machine().id()).resultNow();
  }

  /** Over all its runs. */
  public long highestMarkIndex() {
    return Math.max(earlierMarkIndex, status().markIndex());
  }

  private void replaceDisk(MemberDisk other) {
    kill();
    disk = other;
    forgetful = true;
  }

  /** A store member's promise record, which outlives a process but not a reboot. */
  private static final class InMemory implements PromiseRecord {
    private Promise promise;

    @Override
    public CompletableFuture<Optional<Promise>> begin() {
      return completedFuture(Optional.ofNullable(promise));
    }

    @Override
    public CompletableFuture<Void> write(Promise promise) {
      this.promise = promise;
      return completedFuture(null);
    }
  }

  /** The servers whose old audit files it would wait for. */
  public Set<String> uncopiedServers() {
    return uncopied;
  }
}
