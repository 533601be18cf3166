package latchkey.simulation.world;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.directory.Proposal;
import latchkey.directory.Saved;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.link.Identity;
import latchkey.model.LeaseTimes;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.layout.Drain;
import latchkey.model.layout.Growth;
import latchkey.model.platforms.Line;
import latchkey.server.Arrival;
import latchkey.server.Broker;
import latchkey.server.Intake;
import latchkey.server.admin.Survey;
import latchkey.server.decide.Asker;
import latchkey.server.decide.Authorization;
import latchkey.server.device.TacacsPort;
import latchkey.server.signin.Hashing;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.server.snapshot.MemoryStorage;
import latchkey.server.snapshot.Seal;
import latchkey.server.snapshot.Snapshots;
import latchkey.store.witness.RegionReport;
import latchkey.tacacs.AccountingReply;
import latchkey.tacacs.AccountingRequest;
import latchkey.tacacs.Arguments;
import latchkey.tacacs.Caller;
import latchkey.tacacs.Clients;
import latchkey.wire.Level;

/** A real broker, with its snapshots in memory. */
public final class Server extends Node {
  private static final long STALL_MS = 300;

  private final MemoryStorage snapshots = new MemoryStorage();
  private final Set<Attempt<?>> unanswered = new LinkedHashSet<>();
  private final SimulatedAudit audit = new SimulatedAudit();
  private Consumer<Server> afterEachStep = _ -> {};
  private Broker broker;
  private Mirror mirror;
  private Clients tacacs;
  private long runs;

  Server(World world, String id, Region region) {
    super(world, id, Identity.Kind.SERVER, region);
  }

  @Override
  void run(Surroundings around) {
    runs++;
    Executor otherThread = task -> around.loop().schedule(world.scheduler().between(1, 50), task);
    var seal = new Seal(Population.KEYRING, "simulation", region().label());
    var keeper = new Snapshots(snapshots, seal, new PrometheusRegistry());
    mirror = Mirror.ofServer();
    mirror.jumpTo(keeper.restore());
    mirror.listen(
        new Mirror.Listener() {
          @Override
          public void stepped(View view, byte[] delta) {
            jumped(view);
          }

          @Override
          public void jumped(View view) {
            world.history().localLocks.forEach(lock -> lock.see(view));
            view.drains().all().stream()
                .mapToLong(Drain::movedAt)
                .max()
                .ifPresent(at -> world.history().drains.put(at, view.drains()));
          }
        });
    keeper.follow(mirror, around.loop(), around.settings().snapshotInterval(), otherThread);
    broker =
        Broker.start(
            around,
            Population.KEYRING,
            audit,
            mirror,
            new BuilderThread(process()),
            keeper.finds(),
            new Hashing(otherThread, (_, _, _, _, _) -> null),
            () -> true);
    tacacs = TacacsPort.of(broker);
    process().afterEachStep(() -> afterEachStep.accept(this));
  }

  @Override
  public void kill() {
    super.kill();
    unanswered.forEach(attempt -> attempt.end(Outcome.NO_ANSWER, null));
    unanswered.clear();
  }

  @Override
  public boolean isReady() {
    return machine().isHealthy() && broker.whenOpen().isDone();
  }

  public void afterEachStep(Consumer<Server> observer) {
    afterEachStep = observer;
  }

  /** Counts its starts. */
  public long runs() {
    return runs;
  }

  public SimulatedAudit audit() {
    return audit;
  }

  public MemoryStorage snapshots() {
    return snapshots;
  }

  public Broker broker() {
    return broker;
  }

  /** Whether its region reaches the directory, and it serves or waits only for the upgrade. */
  public boolean isInTouch() {
    return status().standing() == Standing.CURRENT
        || (broker.awaitsTheUpgrade() && status().confirmationAgeMs() < LeaseTimes.LEASE_MS);
  }

  public Broker.Status status() {
    return broker.status();
  }

  /** Has one of its queues seem this late, until it restarts. */
  public void seemLate(LongSupplier backlogMs) {
    broker.pressure().watch(backlogMs);
  }

  /** Gives "ok" or the refusal's code, and leaves nothing in the history. */
  public Attempt<String> mintOrShed(SignedIn by, Device device) {
    return ask(
        broker ->
            broker
                .mints()
                .mint(by.credential(), device.name(), "test")
                .handle((_, failure) -> failure == null ? "ok" : Refused.reasonOf(failure).code()),
        _ -> Outcome.DONE);
  }

  /** Reads the busy lines, as a real server does before it opens its ports. */
  public Attempt<List<Line>> preload() {
    return ask(broker -> broker.auditedTo(audit).preload(500), _ -> Outcome.DONE);
  }

  public Attempt<RegionReport> report() {
    return ask(Broker::regionReport, _ -> Outcome.DONE);
  }

  public boolean holds(LockHere lock) {
    return broker.localLocking().here().all().stream().anyMatch(it -> it.number() == lock.number);
  }

  /** Whether a local lock that it holds is on this box of the record's. */
  public boolean locksOut(Device record, Box box) {
    String address = record.prefix().isHost() ? "" : Prefix.of(box.address()).toString();
    var line = new Line(record.name(), "", "", "", record.platform().lineKind(), 0, address);
    return broker.localLocking().here().against(line) != null;
  }

  /** In its own view, or null. */
  public Device recordOf(Box box) {
    return view().estate().deviceAt(Prefix.of(box.address()));
  }

  public Intake intake() {
    return broker.intake();
  }

  /** It enforces every mark up to this index, by its view, a notice, an outline or losses. */
  public long knownIndex() {
    return Math.max(mirror.outlined(), enforcedIndex());
  }

  /** Each change up to this index is in its view, or is due and so enforced by its losses. */
  public long enforcedIndex() {
    return broker.knowledge().unbuilt().dueReachOver(view());
  }

  public View view() {
    return broker.view();
  }

  public CompletableFuture<Set<String>> regionsWithStrandedRecords(long fromMs, long untilMs) {
    return broker.regionsWithStrandedRecords(fromMs, untilMs);
  }

  public CompletableFuture<Survey> survey() {
    return broker.survey();
  }

  /** Asks for the newest feature level as {@code latchkey upgrade} does. */
  public Attempt<Saved> upgradeIfAllAnswer(SignIn by) {
    return ask(broker -> broker.upgrades().commit(by, "test"), _ -> Outcome.SAVED);
  }

  /** Asks for this many shards as {@code latchkey grow} does, and gives what is in the way. */
  public Attempt<List<String>> growTo(Region region, int shards) {
    return ask(
        broker ->
            broker
                .growing()
                .growTo(Population.adminSignIn(), region.number(), shards, List.of(), "test"),
        _ -> Outcome.DONE);
  }

  /** Commits a growth, without first asking whether its members are up. */
  public Attempt<Saved> grow(Growth plan) {
    return ask(
        _ -> new DirectoryClient(around()).save(new Proposal.Grow(Population.adminSignIn(), plan)),
        _ -> Outcome.SAVED);
  }

  /** Commits the newest feature level, without first asking whether every process is up. */
  public Attempt<Saved> upgrade() {
    return ask(broker -> broker.upgrades().raise(Population.adminSignIn()), _ -> Outcome.SAVED);
  }

  /** Commits this level, and asks no shard for its bars first. */
  public Attempt<Saved> upgradeTo(int level) {
    return ask(
        _ ->
            new DirectoryClient(around().sendingAt(Level.NEWEST))
                .raise(Population.adminSignIn(), level),
        _ -> Outcome.SAVED);
  }

  /** As {@link #ask}, and the server can tell how long the request waited, as its listener can. */
  <T> Attempt<T> askDated(
      BiFunction<Broker, Arrival, CompletableFuture<T>> request, Function<T, Outcome> outcomeOf) {
    long sentMs = world.scheduler().nowMs();
    return ask(
        broker -> {
          long waitedMs = world.scheduler().nowMs() - sentMs;
          return request.apply(broker, broker.arrivals().of(waitedMs, () -> waitedMs > STALL_MS));
        },
        outcomeOf);
  }

  public Attempt<SignedIn> signIn(JobKey key) {
    return signIn(key, "");
  }

  public Attempt<SignedIn> signIn(JobKey key, String place) {
    return ask(
        broker -> broker.identities().signIns().withKey(key.text(), place, "job"),
        _ -> Outcome.SIGNED_IN);
  }

  /**
   * Asks by the record that the server's own view has for the box. A server with no inventory yet
   * has no port open, and is asked all the same, unless the box has been moved.
   */
  <T> Attempt<T> ask(
      Box box,
      InetAddress source,
      Caller caller,
      BiFunction<Broker, Asker, CompletableFuture<T>> request,
      Function<T, Outcome> outcomeOf) {
    return ask(
        _ -> {
          boolean isBlank =
              view().index() < world.populatedIndex() && !world.history().hasMoved(box);
          Device record = isBlank ? box.record() : view().estate().deviceAt(Prefix.of(source));
          if (record == null) {
            return completedFuture(null);
          }
          return request.apply(
              broker,
              Asker.of(
                  broker.userNames().read(caller.user()),
                  record,
                  Prefix.of(source),
                  caller.user(),
                  caller.port(),
                  caller.remoteAddress(),
                  false));
        },
        value ->
            value == null || isForNoDevice(value) ? Outcome.UNKNOWN_BOX : outcomeOf.apply(value));
  }

  /** The box lost its record while the request waited. */
  private static boolean isForNoDevice(Object answer) {
    return answer.equals(new Authorization.Deny(Refusal.UNKNOWN_SUBJECT));
  }

  /** Sends an accounting record, which the real TACACS+ code reads. */
  Attempt<AccountingReply> account(Box box, int flags, Caller caller, List<String> arguments) {
    InetAddress source = box.nextSource();
    var record = new AccountingRequest(flags, caller, new Arguments(arguments));
    return ask(
        _ -> {
          var device = tacacs.at(source);
          return device == null ? completedFuture(null) : TacacsPort.account(device, record);
        },
        reply ->
            reply == null
                ? Outcome.UNKNOWN_BOX
                : reply.status() == AccountingReply.Status.SUCCESS
                    ? Outcome.DONE
                    : tacacs.at(source) == null ? Outcome.UNKNOWN_BOX : Outcome.NO_STORE);
  }

  /** The request waits while the server is paused. It is made even before the ports would open. */
  <T> Attempt<T> ask(
      Function<Broker, CompletableFuture<T>> request, Function<T, Outcome> outcomeOf) {
    var attempt = new Attempt<T>(this);
    if (process().isDead()) {
      attempt.end(Outcome.NO_ANSWER, null);
      return attempt;
    }
    unanswered.add(attempt);
    process()
        .execute(
            () -> {
              attempt.begin(broker.view().index());
              request
                  .apply(broker)
                  .whenComplete((value, failure) -> answer(attempt, value, failure, outcomeOf));
            });
    return attempt;
  }

  private <T> void answer(
      Attempt<T> attempt, T value, Throwable failure, Function<T, Outcome> outcomeOf) {
    unanswered.remove(attempt);
    try {
      attempt.end(
          failure == null ? outcomeOf.apply(value) : Outcome.of(Refused.reasonOf(failure)), value);
    } catch (IllegalArgumentException unexpected) {
      world.scheduler().fail(failure == null ? unexpected : failure);
    }
  }
}
