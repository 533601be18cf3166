package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.consensus.MemberStatus;
import latchkey.consensus.Surroundings;
import latchkey.feed.Knowledge;
import latchkey.feed.Losses;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Unbuilt;
import latchkey.feed.View;
import latchkey.feed.ViewBuilder;
import latchkey.model.LeaseTimes;
import latchkey.model.Settings;
import latchkey.model.Standing;
import latchkey.model.credentials.Keyring;
import latchkey.model.estate.Device;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.LocalLocks;
import latchkey.model.platforms.Line;
import latchkey.runtime.HealthLog;
import latchkey.server.admin.Backups;
import latchkey.server.admin.BulkTurns;
import latchkey.server.admin.Changes;
import latchkey.server.admin.Draining;
import latchkey.server.admin.Growing;
import latchkey.server.admin.KeyFit;
import latchkey.server.admin.KeyPoll;
import latchkey.server.admin.LastAdmin;
import latchkey.server.admin.LocalLockSaver;
import latchkey.server.admin.LocalLocking;
import latchkey.server.admin.Marking;
import latchkey.server.admin.Roster;
import latchkey.server.admin.StrandedRecords;
import latchkey.server.admin.Survey;
import latchkey.server.admin.Upgrades;
import latchkey.server.decide.Authorizer;
import latchkey.server.decide.LineCache;
import latchkey.server.decide.Preload;
import latchkey.server.lease.Arrivals;
import latchkey.server.lease.ConfirmationAge;
import latchkey.server.lease.LeaseHealth;
import latchkey.server.lease.Opening;
import latchkey.server.lease.SelfReport;
import latchkey.server.lease.ServerList;
import latchkey.server.login.Logins;
import latchkey.server.login.Mints;
import latchkey.server.login.ServiceLogins;
import latchkey.server.login.UserNames;
import latchkey.server.signin.Bearers;
import latchkey.server.signin.Hashing;
import latchkey.server.signin.Identities;
import latchkey.server.signin.SignIns;
import latchkey.store.follower.Finds;
import latchkey.store.follower.Follower;
import latchkey.store.witness.RegionReport;
import latchkey.store.witness.Renewal;
import latchkey.store.witness.ServerNote;
import latchkey.store.witness.Strain;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** One server's logic. Any thread may call it; results may complete on the loop, so never block. */
public final class Broker {
  /**
   * What a server says of itself.
   *
   * @param confirmationAgeMs the ceiling, while the server knows of no confirmation
   */
  public record Status(Standing standing, long markIndex, long confirmationAgeMs) {}

  private static final int MAX_OPENED_SECRETS = 100_000;

  private final Core core;
  private final LineCache cache;
  private final Hashing passwords;
  private final KeyFit keyFit;
  private final BooleanSupplier portsOpen;
  private final Bearers bearers;
  private final Mints mints;
  private final Logins logins;
  private final Authorizer authorizer;
  private final Changes changes;
  private final LocalLocking localLocking;
  private final Identities identities;
  private final Roster roster;
  private final Backups backups;
  private final ServerList servers;

  private final Arrivals arrivals;
  private final Intake intake;
  private final BulkTurns bulkTurns;
  private final Spreading spreading;
  private final Map<List<Bytes>, List<byte[]>> openedSecrets = new ConcurrentHashMap<>();
  private final Opening opening;
  private Consumer<Renewal> reporting = _ -> {};

  private Broker(
      Core core, LineCache cache, Hashing passwords, BooleanSupplier portsOpen, Opening opening) {
    this.opening = opening;
    this.portsOpen = portsOpen;
    this.core = core;
    this.cache = cache;
    this.passwords = passwords;

    keyFit = new KeyFit(core.keyring, () -> core.view().estate());
    arrivals = new Arrivals(core.loop);
    bearers = new Bearers(core);
    var lastAdmin = new LastAdmin(core, () -> localLocking().everywhere());
    var signIns = new SignIns(core, passwords, lastAdmin);
    mints = new Mints(core);
    intake = new Intake(core);
    bulkTurns = new BulkTurns(core.loop);
    spreading = new Spreading(core.loop, portsOpen);
    logins = new Logins(core, cache);
    authorizer = new Authorizer(core, cache);
    localLocking = new LocalLocking(core, bearers, signIns);
    changes = new Changes(core, bearers, localLocking, lastAdmin);
    backups = new Backups(core, changes);
    servers = new ServerList(core);
    identities = new Identities(core, bearers, signIns, changes, lastAdmin, keyFit);
    roster = new Roster(core, bearers, cache);
  }

  /**
   * Starts following the witness.
   *
   * @param mirror empty, or what snapshots gave; from now on only the loop changes it
   * @param builder the thread that builds its views. It runs one task at a time, in order
   * @param portsOpen until then it reports itself unsure, so that nobody counts on it for devices
   */
  public static Broker start(
      Surroundings around,
      Keyring keyring,
      Audit audit,
      Mirror mirror,
      Executor builder,
      Finds finds,
      Hashing passwords,
      BooleanSupplier portsOpen) {
    var core = new Core(around, keyring, audit, mirror, portsOpen);
    var broker = new Broker(core, new LineCache(core), passwords, portsOpen, new Opening(core));
    around.loop().execute(() -> broker.follow(builder, finds));
    return broker;
  }

  /** This server, for requests that are to be recorded elsewhere. */
  public Broker auditedTo(Audit audit) {
    return new Broker(new Core(core, audit), cache, passwords, () -> true, opening);
  }

  public Identities identities() {
    return identities;
  }

  public Bearers bearers() {
    return bearers;
  }

  public Mints mints() {
    return mints;
  }

  public UserNames userNames() {
    return core.userNames;
  }

  public ServiceLogins serviceLogins() {
    return new ServiceLogins(core, mints, logins);
  }

  public Logins logins() {
    return logins;
  }

  /**
   * For one of hundreds of servers. It then turns to other regions seldom, and at its own times.
   */
  public void joinACrowd() {
    core.oneOfACrowd = true;
  }

  public Authorizer authorizer() {
    return authorizer;
  }

  public Arrivals arrivals() {
    return arrivals;
  }

  public Changes changes() {
    return changes;
  }

  /** The worker looks through the estate for groups. */
  public Marking marking(Executor worker) {
    return new Marking(core, bearers, changes, worker);
  }

  public LocalLocking localLocking() {
    return localLocking;
  }

  public Roster roster() {
    return roster;
  }

  public Backups backups() {
    return backups;
  }

  public ServerList servers() {
    return servers;
  }

  public Upgrades upgrades() {
    return new Upgrades(core);
  }

  public Growing growing() {
    return new Growing(core, changes);
  }

  public Draining draining() {
    return new Draining(core, changes);
  }

  public Audit audit() {
    return core.audit;
  }

  public Settings settings() {
    return core.settings;
  }

  public String region() {
    return core.around.self().region();
  }

  public Layout layout() {
    return core.around.layout();
  }

  public Keyring keyring() {
    return core.keyring;
  }

  public KeyFit keyFit() {
    return keyFit;
  }

  public View view() {
    return core.view();
  }

  /** With the notices and the local locks, which the view lacks. */
  public Knowledge knowledge() {
    return core.knowledge();
  }

  /** Succeeds once the shard knows every saved mark that this server does. */
  public CompletableFuture<?> onceKnownBy(Layout.Shard shard) {
    Knowledge known = knowledge();
    return !known.hasNotices()
        ? completedFuture(Done.DONE)
        : core.loop.call(() -> core.shard(shard).confirmLines(known, List.of(), Core.HOLD_MS));
  }

  /**
   * Whether it serves nothing for now, since its cluster has yet to commit a level that it serves.
   */
  public boolean awaitsTheUpgrade() {
    return core.lease.awaitsTheUpgrade();
  }

  public Status status() {
    long ageMs = core.lease.confirmationAgeMs();
    return new Status(
        reportedStanding(),
        core.mirror.index(),
        ConfirmationAge.isNever(ageMs) ? core.settings.stalenessCeiling().toMillis() : ageMs);
  }

  /**
   * The same for a script, which takes a server that serves to have every change that is due, gifts
   * too. So one whose view is overdue calls itself unsure, though it goes on serving.
   */
  public Status statusOfItsView() {
    Status status = status();
    Knowledge known = core.knowledge();
    return new Status(
        known.isOverdue() ? Standing.UNSURE : status.standing(),
        known.view().index(),
        status.confirmationAgeMs());
  }

  /** Caches the region's busy lines, and gives those that it found within this time. */
  public CompletableFuture<List<Line>> preload(long withinMs) {
    return Preload.run(core, cache, withinMs);
  }

  /** For a server that does not {@link #preload}. */
  public CompletableFuture<?> connectToItsShards() {
    return Preload.connect(core);
  }

  public Intake intake() {
    return intake;
  }

  public BulkTurns bulkTurns() {
    return bulkTurns;
  }

  public Spreading spreading() {
    return spreading;
  }

  public Pressure pressure() {
    return core.pressure;
  }

  /** 0 or less if this server holds no lease. */
  public long leaseLeftMs() {
    return core.lease.leftMs();
  }

  /** The region's group time, or 0 until the witness has answered. */
  public long timeMs() {
    return core.lease.timeMs();
  }

  /** What this region's witness knows. */
  public CompletableFuture<RegionReport> regionReport() {
    return core.loop.call(core.witness::report);
  }

  /** Whether this server is one of those that watch this shard of its region. */
  public boolean watches(Layout.Shard shard) {
    return core.depositors.watches(shard);
  }

  /** What any directory or store member says of itself. */
  public CompletableFuture<MemberStatus> describe(String member) {
    return core.loop.call(() -> core.directory.describe(member));
  }

  /** Whether a revocation that was sent to this server now could be saved. Never fails. */
  public CompletableFuture<Boolean> canSave() {
    return core.loop.call(() -> Survey.canSave(core));
  }

  /** From now on, keeps the witness told of this server. */
  public void report(Supplier<ServerNote> note) {
    core.loop.execute(
        () -> {
          var keys = new KeyPoll(core, keyFit);
          var self = new SelfReport(core, () -> note.get().withKeys(keyFit.vote()));
          reporting =
              renewal -> {
                keys.askIfDue();
                self.heard(renewal.hasNote());
              };
        });
  }

  /**
   * Waits for a search to be able to see the records of these times that shards hold now. Gives the
   * regions for which it waited in vain. Never fails.
   */
  public CompletableFuture<Set<String>> regionsWithStrandedRecords(long fromMs, long untilMs) {
    return core.loop.call(() -> StrandedRecords.await(core, fromMs, untilMs));
  }

  /** Whether switching the region off would now strand the record of a mint or a login. */
  public CompletableFuture<Boolean> hasDepositsIn(int region) {
    return core.loop.call(() -> StrandedRecords.remainIn(core, region));
  }

  public CompletableFuture<Survey> survey() {
    return core.loop.call(() -> Survey.take(core));
  }

  /**
   * Completes when the ports should open: once this server can answer, so that devices use another
   * meanwhile, or once it has given up waiting, so that it can at least refuse.
   */
  public CompletableFuture<Void> whenOpen() {
    return opening.open;
  }

  /** The same, once more. A lease may have lapsed in a warm-up that was short of CPU. */
  public CompletableFuture<?> whenStillOpen() {
    return core.loop.call(opening::awaitLeaseAgain);
  }

  /** Until then an open device port could give only silence, for want of the devices' secrets. */
  public CompletableFuture<Void> whenItKnowsItsDevices() {
    return opening.informed;
  }

  /** Completes with {@link #whenOpen}, or sooner if catching up makes no progress for so long. */
  public CompletableFuture<Void> whenOpenOrStalledFor(long ms) {
    return opening.orStalledFor(ms);
  }

  /** The device's shared secrets, in the clear. Nobody may change them. */
  public List<byte[]> secretsOf(Device device) {
    List<byte[]> secrets = openedSecrets.get(device.sealedSecrets());
    if (secrets == null) {
      secrets =
          device.sealedSecrets().stream()
              .flatMap(box -> core.keyring.open(Keyring.Purpose.DEVICE_SECRET, box).stream())
              .toList();
      if (openedSecrets.size() >= MAX_OPENED_SECRETS) {
        openedSecrets.clear();
      }
      openedSecrets.put(device.sealedSecrets(), secrets);
    }
    return secrets;
  }

  private Standing reportedStanding() {
    return portsOpen.getAsBoolean() && keyFit.fits() ? core.lease.standing() : Standing.UNSURE;
  }

  private void follow(Executor builder, Finds finds) {
    var health = new LeaseHealth(core.loop, core.lease, core.mirror, keyFit::fits);
    health.writeTo(new HealthLog(core.loop, core.around.self().id()));
    new Follower(core.around, core.witness, core.mirror, finds, new Leaseholder(health, builder))
        .start();
    opening.watch();
    core.depositors.start();
  }

  private final class Leaseholder implements Follower.Owner {
    /** In a crowd. Hundreds of handshakes would add to the stall that has silenced the witness. */
    private static final int STANDBY_TURNS = 8;

    private static final long LONGEST_STALL_MS = 4000;
    private static final long STANDBY_TURN_MS = 2000;

    private final LeaseHealth health;
    private final ViewBuilder views;
    private final LocalLockSaver saver = new LocalLockSaver(core);

    Leaseholder(LeaseHealth health, Executor builder) {
      this.health = health;
      views = new ViewBuilder(core.mirror, core.loop, builder, this::moved);
    }

    @Override
    public void inTouch(long sentAtMs, boolean catchingUp) {
      core.lease.inTouch(sentAtMs, catchingUp);
    }

    @Override
    public boolean wantsToStayInTouch() {
      return core.lease.hasAReserve();
    }

    @Override
    public @Nullable Unbuilt unbuilt() {
      Unbuilt unbuilt = core.lease.unbuilt();
      return unbuilt.isFull() ? null : unbuilt;
    }

    @Override
    public void enforce(Losses losses, Renewal renewal) {
      core.lease.restOn(losses, renewal, core.view());
    }

    @Override
    public long standbyAfterMs() {
      int turn = Math.floorMod(core.around.self().id().hashCode(), STANDBY_TURNS);
      if (!core.oneOfACrowd || turn == 0) {
        return 0;
      }
      // A crowd that is starting can keep its witness from answering for much longer.
      return core.lease.wasEverGiven() ? LONGEST_STALL_MS + turn * STANDBY_TURN_MS : Follower.NEVER;
    }

    @Override
    public void heardOf(List<LocalLock> locks) {
      LocalLocks before = core.localLocks();
      core.enforce(before.with(locks, core.view().marks()));
      if (core.localLocks() != before) {
        cache.forgetLocked();
      }
    }

    @Override
    public void listed(List<LocalLock> locks) {
      core.enforce(core.localLocks().withoutForgotten(locks, core.view().marks()));
    }

    @Override
    public void diverged() {
      health.diverged();
      opening.diverged();
    }

    @Override
    public CompletableFuture<?> accept(Page page) {
      return views.accept(page);
    }

    private void moved() {
      core.lease.built(core.view());
      core.enforce(core.localLocks().unsettledBy(core.view().marks()));
      core.depositors.start();
      arrivals.reached(core.mirror.index());
      core.progress.recheck();
    }

    @Override
    public void reached(Renewal renewal, long sentAtMs) {
      core.foresight.reached(renewal, sentAtMs);
    }

    @Override
    public void renewed(Renewal renewal, long sentAtMs) {
      arrivals.reached(core.mirror.index());
      core.lease.renew(renewal, sentAtMs);
      core.foresight.renewed(renewal);
      core.pressure.heard(renewal.backlogMs());
      spreading.heard(renewal.overShare());
      // The servers of a crowd give their CPU away on purpose.
      spreading.heardOfOthers(renewal.othersAreWell() && !core.oneOfACrowd);
      health.renewed(renewal.markIndex());
      core.emergency.leaseRenewed();
      saver.progressed();
      servers.renewed();
      opening.renewed();
      reporting.accept(renewal);
      core.depositors.renewed(renewal);
    }

    @Override
    public Standing standing() {
      return reportedStanding();
    }

    @Override
    public Strain strain() {
      long backlogMs = core.pressure.ownMs();
      return new Strain(backlogMs, authorizer.permits(), spreading.failsToKeepUp(backlogMs));
    }

    @Override
    public boolean isPatient() {
      return core.lease.leftMs() > LeaseTimes.COMFORTABLE_LEASE_MS;
    }

    @Override
    public boolean isActive() {
      return true;
    }
  }
}
