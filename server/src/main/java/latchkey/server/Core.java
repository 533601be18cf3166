package latchkey.server;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import latchkey.audit.Health;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Knowledge;
import latchkey.feed.Mirror;
import latchkey.feed.Unbuilt;
import latchkey.feed.View;
import latchkey.link.Link;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.Standing;
import latchkey.model.credentials.Keyring;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLocks;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.server.decide.DistantLocks;
import latchkey.server.lease.EmergencyLease;
import latchkey.server.lease.Foresight;
import latchkey.server.lease.Lease;
import latchkey.server.login.Depositors;
import latchkey.server.login.UserNames;
import latchkey.store.StoreClient;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/** What the parts of a server share. */
public final class Core {
  /** A device is promised its answer in 2 s, which must also cover the way there and back. */
  public static final long DEVICE_PATIENCE_MS = 1750;

  /** How long a request waits for a lease, and a command for a shard that seems to be down. */
  public static final long HOLD_MS = 1500;

  private static final int UNAUTHORIZED = 401;
  private static final long OWN_WRITE_WAIT_MS = 400;

  public final Surroundings around;
  public final Loop loop;
  public final Settings settings;
  public final Keyring keyring;
  public final Audit audit;
  public final Mirror mirror;
  public final Lease lease;
  public final EmergencyLease emergency;
  public final Foresight foresight;
  private final AtomicReference<LocalLocks> localLocks;
  public final DirectoryClient directory;
  public final StoreClient witness;
  private final Map<Layout.Shard, StoreClient> shards;

  /** Rechecked whenever the mirror moves. */
  public final Gate progress;

  public final UserNames userNames;
  public final DistantLocks distantLocks;
  public final Depositors depositors;
  public final Turns turns;
  public final Pressure pressure;

  /** See {@link Broker#joinACrowd}. */
  public volatile boolean oneOfACrowd;

  private volatile @Nullable Knowledge lastKnowledge;

  Core(
      Surroundings direct, Keyring keyring, Audit audit, Mirror mirror, BooleanSupplier portsOpen) {
    direct.level().follow(mirror::level);
    // The view may be blank, or from an old snapshot. Every member reads this level all the same.
    around =
        direct
            .sendingAt(Level.OLDEST_SERVED)
            .withDetoursThroughTheThirdRegion(this::reachesAnotherRegion, () -> oneOfACrowd);
    this.loop = around.loop();
    this.settings = around.settings();
    this.keyring = keyring;
    this.audit = audit;
    this.mirror = mirror;
    around.layouts().follow(() -> mirror.view().growths());
    lease = new Lease(loop, settings, () -> mirror.view().isTooOldToServe());
    localLocks = new AtomicReference<>(LocalLocks.NONE);
    progress = new Gate(loop);
    foresight = new Foresight(loop, this::knowledge, lease, progress);
    turns = new Turns(loop);
    pressure = new Pressure(loop, portsOpen);
    pressure.watch(turns::backlogMs);
    Link toTheDirectory =
        new HomeOnly(around, () -> oneOfACrowd && lease.standing() == Standing.CUT);
    directory = new DirectoryClient(around, toTheDirectory);
    shards = new ConcurrentHashMap<>();
    userNames = new UserNames(this);
    distantLocks = new DistantLocks(this);
    depositors = new Depositors(this);
    emergency = new EmergencyLease(this);
    witness = shard(around.layout().witnessOf(around.self().region()));
  }

  /** The same parts, but another audit log. */
  Core(Core other, Audit audit) {
    this.audit = audit;
    userNames = other.userNames;
    distantLocks = other.distantLocks;
    around = other.around;
    loop = other.loop;
    settings = other.settings;
    keyring = other.keyring;
    mirror = other.mirror;
    lease = other.lease;
    emergency = other.emergency;
    foresight = other.foresight;
    localLocks = other.localLocks;
    progress = other.progress;
    turns = other.turns;
    pressure = other.pressure;
    directory = other.directory;
    shards = other.shards;
    depositors = other.depositors;
    witness = other.witness;
    oneOfACrowd = other.oneOfACrowd;
  }

  /** So the servers of a region that is cut off spend nothing on looking for a way round. */
  private boolean reachesAnotherRegion() {
    return lease.standing() == Standing.CURRENT;
  }

  /** Whoever grants anything asks this, after the lease. */
  @SuppressWarnings("ReferenceEquality") // Each command asks, and a new one would be its garbage.
  public Knowledge knowledge() {
    LocalLocks locks = localLocks();
    Unbuilt unbuilt = lease.unbuilt();
    Knowledge last = lastKnowledge;
    if (last != null
        && last.localLocks() == locks
        && last.unbuilt() == unbuilt
        && last.outlook() == mirror.outlook()
        && last.view() == mirror.view()) {
      return last;
    }
    Knowledge known = mirror.knowledge(locks, unbuilt);
    if (unbuilt.isEmpty()) {
      lastKnowledge = known;
    }
    return known;
  }

  /** For names, homes and plans. It may lack marks and rights that {@link #knowledge} has. */
  public View view() {
    return mirror.view();
  }

  /** Read these after the lease, and before the view: a lock leaves them only once it is there. */
  public LocalLocks localLocks() {
    return requireNonNull(localLocks.get());
  }

  /** Call it on the loop. */
  void enforce(LocalLocks locks) {
    localLocks.set(locks);
  }

  /** Why this sign-in cannot be used in this region now, or null. */
  public @Nullable Refusal againstUse(SignIn signIn) {
    return knowledge().againstUse(signIn, lease.timeMs());
  }

  /** The same for a mint, which its shard judges too. */
  public @Nullable Refusal againstAMint(SignIn signIn) {
    return knowledge().againstAMint(signIn, lease.timeMs());
  }

  public StoreClient shard(Layout.Shard shard) {
    return shards.computeIfAbsent(shard, it -> new StoreClient(around, it));
  }

  public StoreClient homeOf(Device device) {
    return shard(around.layout().homeOf(device));
  }

  /**
   * Waits briefly for an index that the caller has seen, so that it reads its own writes. No
   * promise rests on this, and in a cut it does not wait.
   */
  public CompletableFuture<Boolean> reach(long index) {
    return progress.awaitFromAnyThread(
        () -> mirror.index() >= index,
        lease.standing() == Standing.CURRENT || lease.awaitsTheUpgrade() ? OWN_WRITE_WAIT_MS : 0);
  }

  /** The work goes on, whether or not its result is still awaited. */
  public <T> CompletableFuture<T> failingAfter(
      long delayMs, Refusal why, CompletableFuture<T> work) {
    if (work.isDone()) {
      return work;
    }
    CompletableFuture<T> result = work.copy();
    Loop.Timer timer =
        loop.schedule(Math.max(0, delayMs), () -> result.completeExceptionally(new Refused(why)));
    return result.whenComplete((_, _) -> timer.cancel());
  }

  /**
   * A command's wait for a lease and for its shard. A denial may be a wrong answer, so it gets all
   * of the device's patience, unless the group that it waits for shows no life. Call it on the
   * loop.
   */
  public <T> CompletableFuture<T> held(long sinceMs, StoreClient shard, CompletableFuture<T> work) {
    CompletableFuture<T> result = work.copy();
    Loop.Timer timer =
        loop.schedule(
            Math.max(0, sinceMs + HOLD_MS - loop.monotonicMs()),
            () -> {
              boolean leased = lease.standing() != Standing.UNSURE;
              if (!(leased ? shard : witness).showsLife()) {
                result.completeExceptionally(
                    new Refused(leased ? Refusal.NO_STORE : Refusal.NO_LEASE));
              }
            });
    return result.whenComplete((_, _) -> timer.cancel());
  }

  /** Throws {@link Refused} if the region has no room to record new work. */
  public void requireRoom() {
    if (audit.room() == Health.Room.FULL) {
      throw new Refused(Refusal.NO_AUDIT);
    }
  }

  /** The same as below, for a {@link Stake#CHANGE}. */
  public <T> CompletableFuture<T> audited(
      CompletableFuture<T> result,
      String event,
      Function<T, List<String>> onSuccess,
      String... fields) {
    return audited(result, _ -> Stake.CHANGE, event, onSuccess, fields);
  }

  /**
   * Writes one audit record when the result is known: its outcome, and then these fields. A success
   * is passed on only once its record is kept, and then perhaps not on the loop.
   */
  public <T> CompletableFuture<T> audited(
      CompletableFuture<T> result,
      Function<T, Stake> stake,
      String event,
      Function<T, List<String>> onSuccess,
      String... fields) {
    return audited(Optional.empty(), result, stake, event, onSuccess, fields);
  }

  /** The same for a request whose sign-in may not have been judged when it fails. */
  public <T> CompletableFuture<T> audited(
      Optional<SignIn> by,
      CompletableFuture<T> result,
      Function<T, Stake> stake,
      String event,
      Function<T, List<String>> onSuccess,
      String... fields) {
    return result
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                auditRefusal(by, Refused.reasonOf(failure), event, fields);
              }
            })
        .thenCompose(
            value ->
                stake
                    .apply(value)
                    .record(this, event, withOutcome("ok", fields, onSuccess.apply(value)))
                    .thenApply(_ -> value));
  }

  /**
   * A caller is a stranger unless the fields name a sign-in that was not found to be dead. Records
   * of work that was shed are limited in the same way, or they would add to the overload.
   */
  public void auditRefusal(Refusal refusal, String event, String... fields) {
    auditRefusal(Optional.empty(), refusal, event, fields);
  }

  /** The same, where the refusal may have come before anyone asked whether the sign-in lives. */
  public void auditRefusal(Optional<SignIn> by, Refusal refusal, String event, String... fields) {
    String[] all = withOutcome(refusal.code(), fields, List.of());
    if (refusal.httpStatus() == UNAUTHORIZED
        || refusal == Refusal.OVERLOADED
        || refusal == Refusal.THROTTLED
        || valueOf("sign_in", fields).isEmpty()
        || by.map(this::againstUse).isPresent()) {
      audit.noteStranger(valueOf("source", fields), event, all);
    } else {
      audit.note(event, all);
    }
  }

  public static String[] withOutcome(String outcome, String[] fields, List<String> more) {
    var all = new ArrayList<>(List.of("outcome", outcome));
    Collections.addAll(all, fields);
    all.addAll(more);
    return all.toArray(String[]::new);
  }

  private static String valueOf(String name, String[] fields) {
    for (int i = 0; i < fields.length; i += 2) {
      if (fields[i].equals(name)) {
        return fields[i + 1];
      }
    }
    return "";
  }
}
