package latchkey.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.DigestInputStream;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.Diff;
import latchkey.api.LocksReply;
import latchkey.api.ResealRequest;
import latchkey.api.RevertRequest;
import latchkey.api.SubjectKind;
import latchkey.api.SyncRequest;
import latchkey.audit.ClusterSearch;
import latchkey.directory.ChangeRules;
import latchkey.directory.Footprint;
import latchkey.directory.Locks;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.FormerNames;
import latchkey.model.estate.Inviter;
import latchkey.model.estate.Resealing;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.Subject;
import latchkey.model.policy.Need;
import latchkey.server.Broker;
import latchkey.server.admin.LocalLocking;
import latchkey.server.api.EstateEdits.Editing;
import latchkey.server.api.EstateEdits.IfLate;
import latchkey.server.api.EstateEdits.Planned;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;

/**
 * Marks and changes of the estate. Each kind is parsed on a thread of its own, so that a batch of
 * marks delays no mint, and a whole inventory delays no revocation.
 */
final class ChangeEndpoints implements AutoCloseable {
  private static final int ADMINS_MARKS_BYTES = 8 << 20;
  private static final int BULK_MARKS_BYTES = 32 << 10;
  private static final int CHANGES_BYTES = 256 << 20;
  private static final long CHANGES_TOKENS = 32_000_000;
  private final Broker broker;
  private final ExecutorService markWorker = worker("api-marks", 4096);
  private final ExecutorService changeWorker = worker("api-changes", 16);

  /** Anybody may ask for a role, and must not keep an admin's removal out by that. */
  private final ExecutorService requestWorker = worker("api-requests", 256);

  private final Shares requestShares = new Shares(64);

  /** For the change worker. */
  private final Census.Taker censuses = new Census.Taker();

  private final EstateEdits edits;
  private final RemovedHolders removedHolders;
  private final ClusterSearch audit;
  private final Trials trials;

  ChangeEndpoints(Broker broker, ClusterSearch audit) {
    removedHolders = new RemovedHolders(audit::search);
    edits = new EstateEdits(broker, changeWorker);
    trials = new Trials(broker, audit);
    this.audit = audit;
    this.broker = broker;
  }

  List<Endpoint> all() {
    var marks = new MarkCalls(broker, markWorker);
    var requests = new RequestEndpoints(broker, new EstateEdits(broker, requestWorker));
    return List.of(
        Endpoint.post("/v1/marks", this::marksLimit, call -> mark(marks, call)),
        Endpoint.post(
            "/v1/local-marks",
            this::localLocksLimit,
            call -> on(markWorker, () -> marks.lockHere(call))),
        Endpoint.get("/v1/local-locks", marks::localLocks),
        Endpoint.post(
            "/v1/changes",
            call -> admit(call, Need.EDIT_DEVICES, CHANGES_BYTES),
            call -> on(changeWorker, () -> apply(call))),
        Endpoint.post(
            "/v1/reverts",
            call -> admit(call, Need.ADMIN, Bodies.SMALL_BYTES),
            call -> on(changeWorker, () -> revert(call))),
        Endpoint.post(
            "/v1/reseals",
            call -> admit(call, Need.ADMIN, Bodies.SMALL_BYTES),
            call -> on(changeWorker, () -> reseal(call))),
        Endpoint.post(
            "/v1/syncs",
            call -> admit(call, Need.SYNC, CHANGES_BYTES),
            call -> on(changeWorker, () -> sync(call))),
        Endpoint.get("/v1/locks", this::locks),
        Endpoint.get("/v1/requests", requests::list),
        forAnyone("/v1/role-requests", requests::ask),
        forAnyone("/v1/approvals", call -> requests.decide(call, true)),
        forAnyone("/v1/denials", call -> requests.decide(call, false)));
  }

  private CompletableFuture<Reply> mark(MarkCalls marks, Call call) {
    Supplier<CompletableFuture<ChangeReply>> work =
        () -> completedFuture(call).thenComposeAsync(marks::mark, markWorker);
    return Bodies.replyToChange(
        call.exceeds(BULK_MARKS_BYTES) ? broker.bulkTurns().inTurn(work) : work.get());
  }

  private Endpoint forAnyone(String path, Function<Call, CompletableFuture<ChangeReply>> change) {
    return Endpoint.post(
        path,
        call -> admit(call, Need.SIGNED_IN, Bodies.SMALL_BYTES),
        call ->
            Bodies.replyToChange(
                requestShares.run(
                    SignIn.verify(call.bearer(), broker.keyring()).orElseThrow().principal(),
                    () -> completedFuture(call).thenComposeAsync(change, requestWorker))));
  }

  /** A small request goes to the directory whoever sends it: it may be a logout, or its retry. */
  private int marksLimit(Call call) {
    if (call.mayExceed(Bodies.SMALL_BYTES)) {
      SignIn.verify(call.bearer(), broker.keyring())
          .ifPresent(by -> call.giveRoomOf(by.principal()));
    }
    if (call.exceeds(Bodies.SMALL_BYTES)) {
      return admit(call, Need.MARK, ADMINS_MARKS_BYTES);
    }
    return call.mayExceed(Bodies.SMALL_BYTES) && mayMark(call)
        ? ADMINS_MARKS_BYTES
        : Bodies.SMALL_BYTES;
  }

  private boolean mayMark(Call call) {
    try {
      broker.bearers().authenticate(call.bearer(), Need.MARK);
      return true;
    } catch (Refused _) {
      return false;
    }
  }

  /** Its witness judges the author, whose sign-in may have expired past the ceiling. */
  private int localLocksLimit(Call call) {
    return call.mayExceed(Bodies.SMALL_BYTES) && broker.localLocking().mayLock(call.bearer())
        ? ADMINS_MARKS_BYTES
        : Bodies.SMALL_BYTES;
  }

  private int admit(Call call, Need need, int bodyLimit) {
    try {
      broker.bearers().admit(call.bearer(), need, "change", call.source());
      return bodyLimit;
    } catch (Refused refused) {
      throw Bodies.withOutcome(refused);
    }
  }

  private CompletableFuture<ChangeReply> apply(Call call) {
    StreamedJson.checkSize(call.body(), ChangePlan.MAX_RECORDS, CHANGES_TOKENS);
    var body = new DigestInputStream(call.body(), Digest.sha256());
    ChangesRequest request = Bodies.read(body, ChangesRequest.class);
    Digest content = Digest.of(body.getMessageDigest().digest());
    String requestId = Specs.requestId(request.requestId());
    if (request.devices() != null && !request.devices().isEmpty()) {
      broker.keyFit().require();
    }
    Optional<Duration> against =
        Parameters.of(call, "against").find("against").map(Settings::parseDuration);
    if (against.isPresent() && !request.dryRun()) {
      throw Refused.invalid("'against' needs 'dry_run'.");
    }
    var last = new AtomicReference<ChangePlan>();
    Specs specs = specs();
    CompletableFuture<ChangeReply> reply =
        edits.edit(
            call,
            new Editing(
                request.namesOnlyDevices() ? Need.EDIT_DEVICES : Need.ADMIN,
                IfLate.ANY_CHANGE,
                requestId,
                content,
                request.dryRun(),
                ground -> {
                  ChangePlan plan = planOf(request, specs, ground);
                  last.set(plan);
                  return planned(plan, ground, request.dryRun());
                }));
    return against.isEmpty()
        ? reply
        : reply.thenCompose(
            checked -> {
              ChangePlan plan = requireNonNull(last.get());
              return trials
                  .run(call, against.get(), plan.before(), plan.after())
                  .thenApply(checked::with);
            });
  }

  private CompletableFuture<ChangeReply> revert(Call call) {
    RevertRequest asked = Bodies.read(call.body(), RevertRequest.class);
    String requestId = Specs.requestId(asked.requestId());
    long index = Specs.required(asked.index(), "index");
    boolean partly = Boolean.TRUE.equals(asked.partly());
    Specs specs = specs();
    return broker
        .bearers()
        .judge(call.bearer(), Need.ADMIN, "change", call.source())
        .thenCompose(_ -> PastChanges.find(audit::search, index, broker.timeMs()))
        .thenComposeAsync(
            past ->
                edits.edit(
                    call,
                    new Editing(
                        Need.ADMIN,
                        IfLate.A_CHANGE_OF_ITS_RECORDS,
                        requestId,
                        Digest.of("revert " + index + " " + partly),
                        asked.dryRun(),
                        ground -> {
                          var reversal = new Reversal(past, ground.basis().view().estate());
                          ChangesRequest request =
                              reversal.request(partly, asked.newDeviceSecret());
                          if (request.devices() != null) {
                            broker.keyFit().require();
                          }
                          ChangePlan plan = planOf(request, specs, ground);
                          plan.warnOf(reversal.warnings());
                          return planned(plan, ground, asked.dryRun());
                        })),
            changeWorker);
  }

  private Specs specs() {
    return new Specs(
        broker.keyring(),
        broker.layout(),
        broker.settings().shortestDeviceSecret(),
        broker.view().level());
  }

  private ChangePlan planOf(ChangesRequest request, Specs specs, EstateEdits.Ground ground) {
    View view = ground.basis().view();
    var plan =
        new ChangePlan(request, view.estate(), specs, LocalDate.now(ZoneOffset.UTC), censuses);
    plan.checkMoves();
    plan.checkLocks(view);
    return plan;
  }

  private static Planned planned(ChangePlan plan, EstateEdits.Ground ground, boolean dryRun) {
    View view = ground.basis().view();
    if (dryRun) {
      checkAsTheDirectory(ground, plan.edits(), plan.after());
    }
    Diff diff =
        ground.authority().meets(Need.READ)
            ? plan.diff(view.marks())
            : plan.diffWithoutPolicy(view.marks());
    return new Planned(plan.edits(), plan.footprint(view.level()), diff, plan.auditRecords());
  }

  private CompletableFuture<ChangeReply> sync(Call call) {
    StreamedJson.checkSize(call.body(), ChangePlan.MAX_RECORDS, CHANGES_TOKENS);
    var body = new DigestInputStream(call.body(), Digest.sha256());
    SyncRequest request = Bodies.read(body, SyncRequest.class);
    String caller = SignIn.verify(call.bearer(), broker.keyring()).orElseThrow().principal();
    Digest content = Digest.of(body.getMessageDigest().digest());
    return removedHolders
        .in(broker.view())
        .thenComposeAsync(removed -> sync(call, request, content, caller, removed), changeWorker);
  }

  private CompletableFuture<ChangeReply> sync(
      Call call,
      SyncRequest request,
      Digest content,
      String caller,
      List<FormerNames.Holder> removed) {
    return edits.edit(
        call,
        new Editing(
            Need.SYNC,
            IfLate.A_CHANGE_OF_ITS_RECORDS,
            Specs.requestId(request.requestId()),
            content,
            request.dryRun(),
            ground -> {
              View view = ground.basis().view();
              IdentitySpecs.requireLevel(view.level());
              if (!caller.equals(request.job())) {
                ground.authority().require(Need.ADMIN);
              }
              var plan = new SyncPlan(request, view, mayBeLocked(view, ground.local()), removed);
              if (request.dryRun()) {
                checkAsTheDirectory(ground, plan.edits(), plan.after());
              }
              return new Planned(plan.edits(), plan.footprint(), plan.diff(), plan.auditRecords());
            }));
  }

  /** The directory checks these of a real change, once it knows it to be no retry. */
  private static void checkAsTheDirectory(
      EstateEdits.Ground ground, List<Edit> edits, Estate after) {
    View view = ground.basis().view();
    ground.authority().checkMayEdit(edits.stream(), view.marks(), view.level());
    ChangeRules.checkAnAdminRemains(
        new View(view.index() + 1, view.level(), after, view.marks(), Map.of()));
    Inviter.checkNoneGains(view.estate(), after);
  }

  private static Predicate<String> mayBeLocked(View view, LocalLocking.Listing local) {
    Set<Subject> held =
        local.byRegion().values().stream()
            .flatMap(List::stream)
            .map(LocalLock::subject)
            .collect(Collectors.toSet());
    return name ->
        !local.unanswered().isEmpty()
            || held.contains(Subject.principal(name))
            || view.marks().lockOn(Subject.principal(name)) != 0;
  }

  private CompletableFuture<ChangeReply> reseal(Call call) {
    ResealRequest request = Bodies.read(call.body(), ResealRequest.class);
    return edits.edit(
        call,
        new Editing(
            Need.ADMIN,
            IfLate.ANY_CHANGE,
            Specs.requestId(request.requestId()),
            Digest.of("reseal"),
            request.dryRun(),
            ground -> {
              var plan = Resealing.of(ground.basis().view().estate(), broker.keyring());
              return new Planned(
                  plan.edits(),
                  Footprint.EVERYTHING,
                  new Diff(0, plan.changed(), 0, plan.unchanged(), List.of(), List.of()),
                  Collections.emptyIterator());
            }));
  }

  private CompletableFuture<Reply> locks(Call call) {
    return broker
        .bearers()
        .judge(call.bearer(), Need.READ_LOCKS)
        .thenCompose(by -> locks(by, subjectIn(call.query())));
  }

  private CompletableFuture<Reply> locks(SignIn by, Subject subject) {
    boolean seesAll = broker.knowledge().authorityOf(by).seesCodeLocks();
    return broker
        .changes()
        .locksOn(subject)
        .thenApply(locks -> seesAll ? locks : locks.ofOperators())
        .thenCombineAsync(
            broker.localLocking().everywhere(),
            (locks, local) -> reply(subject, locks, local),
            markWorker);
  }

  private Subject subjectIn(Map<String, List<String>> query) {
    for (SubjectKind kind : SubjectKind.values()) {
      List<String> names = query.getOrDefault(kind.field(), List.of());
      if (query.size() == 1 && names.size() == 1) {
        return Specs.subject(kind, names.getFirst(), broker.view().estate());
      }
    }
    throw Refused.invalid("Give exactly one of the parameters principal, device and key.");
  }

  private static Reply reply(Subject subject, Locks locks, LocalLocking.Listing local) {
    var all = new ArrayList<LocksReply.Lock>();
    for (long index : locks.ofOperators().standing()) {
      all.add(new LocksReply.Lock(index, LocksReply.BY_OPERATOR));
    }
    if (locks.byWrongCodes() != 0) {
      all.add(new LocksReply.Lock(locks.byWrongCodes(), LocksReply.BY_WRONG_CODES));
    }
    local
        .byRegion()
        .forEach(
            (region, standing) ->
                standing.stream()
                    .filter(lock -> lock.subject().equals(subject))
                    .forEach(
                        lock ->
                            all.add(
                                new LocksReply.Lock(lock.number(), LocksReply.LOCAL_IN + region))));
    return Bodies.reply(new LocksReply(all));
  }

  private static CompletableFuture<Reply> on(
      Executor worker, Supplier<CompletableFuture<ChangeReply>> change) {
    return Bodies.replyToChange(completedFuture(change).thenComposeAsync(Supplier::get, worker));
  }

  private static ExecutorService worker(String name, int queueLength) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(queueLength),
        new DefaultThreadFactory(name, true),
        (_, _) -> {
          throw new Refused(Refusal.OVERLOADED);
        });
  }

  @Override
  public void close() {
    markWorker.shutdownNow();
    changeWorker.shutdownNow();
    requestWorker.shutdownNow();
    trials.close();
  }
}
