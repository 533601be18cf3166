package latchkey.server.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.DigestInputStream;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.Diff;
import latchkey.api.LocksReply;
import latchkey.api.Outcome;
import latchkey.api.ResealRequest;
import latchkey.api.SubjectKind;
import latchkey.api.SyncRequest;
import latchkey.directory.ChangeRules;
import latchkey.directory.Footprint;
import latchkey.directory.Locks;
import latchkey.directory.Saved;
import latchkey.feed.View;
import latchkey.model.Authority;
import latchkey.model.Digest;
import latchkey.model.Edit;
import latchkey.model.Inviter;
import latchkey.model.LocalLock;
import latchkey.model.LockHeirs;
import latchkey.model.Need;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Resealing;
import latchkey.model.Retirements;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import latchkey.server.Arrival;
import latchkey.server.Broker;
import latchkey.server.Changes;
import latchkey.server.LocalLocking;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Rejection;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;
import org.jspecify.annotations.Nullable;

/**
 * Marks and changes of the estate. Each kind is parsed on a thread of its own, so that a batch of
 * marks delays no mint, and a whole inventory delays no revocation.
 */
final class ChangeEndpoints implements AutoCloseable {
  private static final int ADMINS_MARKS_BYTES = 8 << 20;
  private static final int CHANGES_BYTES = 256 << 20;
  private static final long CHANGES_TOKENS = 32_000_000;
  private static final int MAX_PLANS = 5;

  private record Editing(
      Need need,
      String requestId,
      Digest content,
      boolean dryRun,
      Function<Ground, Planned> planner) {}

  /** What a change is planned on, and who may make it. */
  private record Ground(Changes.Basis basis, Authority authority, LocalLocking.Listing local) {}

  private record Planned(
      List<Edit> edits, Footprint footprint, Diff diff, Iterator<List<String>> auditRecords) {}

  private final Broker broker;
  private final ExecutorService markWorker = worker("api-marks", 4096);
  private final ExecutorService changeWorker = worker("api-changes", 16);

  ChangeEndpoints(Broker broker) {
    this.broker = broker;
  }

  List<Endpoint> all() {
    var marks = new MarkCalls(broker, markWorker);
    return List.of(
        Endpoint.post(
            "/v1/marks", this::marksLimit, call -> on(markWorker, () -> marks.mark(call))),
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
            "/v1/reseals",
            call -> admit(call, Need.ADMIN, Bodies.SMALL_BYTES),
            call -> on(changeWorker, () -> reseal(call))),
        Endpoint.post(
            "/v1/syncs",
            call -> admit(call, Need.SYNC, CHANGES_BYTES),
            call -> on(changeWorker, () -> sync(call))),
        Endpoint.get("/v1/locks", this::locks));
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
    var specs =
        new Specs(
            broker.keyring(),
            broker.layout(),
            broker.settings().shortestDeviceSecret(),
            broker.view().level());
    SignIn by = SignIn.verify(call.bearer(), broker.keyring()).orElseThrow();
    return edit(
        call,
        new Editing(
            request.namesOnlyDevices() ? Need.EDIT_DEVICES : Need.ADMIN,
            requestId,
            content,
            request.dryRun(),
            ground -> {
              View view = ground.basis().view();
              var plan =
                  new ChangePlan(request, view.estate(), specs, LocalDate.now(ZoneOffset.UTC));
              plan.checkMoves();
              var authority = Authority.of(view.estate(), by.principal());
              if (request.dryRun()) {
                // The directory checks these of a real change, once it knows it to be no retry.
                authority.checkMayEdit(plan.edits().stream(), view.marks());
                ChangeRules.checkAnAdminRemains(
                    new View(view.index() + 1, view.level(), plan.after(), view.marks(), Map.of()));
                Inviter.checkNoneGains(view.estate(), plan.after());
              }
              Diff diff =
                  authority.meets(Need.READ)
                      ? plan.diff(view.marks())
                      : plan.diffWithoutPolicy(view.marks());
              return new Planned(plan.edits(), plan.footprint(), diff, plan.auditRecords());
            }));
  }

  private CompletableFuture<ChangeReply> sync(Call call) {
    StreamedJson.checkSize(call.body(), ChangePlan.MAX_RECORDS, CHANGES_TOKENS);
    var body = new DigestInputStream(call.body(), Digest.sha256());
    SyncRequest request = Bodies.read(body, SyncRequest.class);
    String caller = SignIn.verify(call.bearer(), broker.keyring()).orElseThrow().principal();
    return edit(
        call,
        new Editing(
            Need.SYNC,
            Specs.requestId(request.requestId()),
            Digest.of(body.getMessageDigest().digest()),
            request.dryRun(),
            ground -> {
              View view = ground.basis().view();
              IdentitySpecs.requireLevel(view.level());
              if (!caller.equals(request.job())) {
                ground.authority().require(Need.ADMIN);
              }
              var plan = new SyncPlan(request, view.estate(), mayBeLocked(view, ground.local()));
              return new Planned(plan.edits(), plan.footprint(), plan.diff(), plan.auditRecords());
            }));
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

  /** A retry is planned against an estate that has the change already. */
  private static Diff ofARetry(Diff diff) {
    var warnings = new ArrayList<>(requireNonNullElse(diff.warnings(), List.<String>of()));
    warnings.addFirst(
        "An earlier attempt saved this change, so the diff shows only what differs now. The audit log has its edits.");
    return new Diff(
        diff.added(),
        diff.changed(),
        diff.removed(),
        diff.unchanged(),
        diff.entries(),
        warnings,
        diff.revoked());
  }

  private CompletableFuture<ChangeReply> reseal(Call call) {
    ResealRequest request = Bodies.read(call.body(), ResealRequest.class);
    return edit(
        call,
        new Editing(
            Need.ADMIN,
            Specs.requestId(request.requestId()),
            Digest.of("reseal"),
            request.dryRun(),
            ground -> {
              var plan = Resealing.of(ground.basis().view().estate(), broker.keyring());
              return new Planned(
                  plan.edits(),
                  Footprint.EVERYTHING,
                  new Diff(0, plan.edits().size(), 0, plan.unchanged(), List.of(), List.of()),
                  Collections.emptyIterator());
            }));
  }

  private CompletableFuture<ChangeReply> edit(Call call, Editing editing) {
    Arrival arrival = Bodies.arrival(call, broker);
    return ground(call, arrival, editing.need())
        .thenComposeAsync(ground -> edit(call, arrival, editing, ground, MAX_PLANS), changeWorker);
  }

  /** A plan's diff and its errors show the estate, so its admin is judged before it is made. */
  private CompletableFuture<Ground> ground(Call call, Arrival arrival, Need need) {
    return broker
        .changes()
        .latest(arrival)
        .thenCompose(
            basis ->
                broker
                    .bearers()
                    .judge(call.bearer(), need, "change", call.source())
                    .thenCompose(by -> ground(basis, by, need)));
  }

  /**
   * Local locks bind an admin only in a move or a sync, so other changes wait for no silent region.
   */
  private CompletableFuture<Ground> ground(Changes.Basis basis, SignIn by, Need need) {
    var authority = Authority.of(basis.view().estate(), by.principal());
    CompletableFuture<LocalLocking.Listing> local =
        authority.meets(Need.ADMIN) && need != Need.SYNC
            ? completedFuture(LocalLocking.Listing.NONE)
            : broker.localLocking().everywhere();
    return local.thenApply(listing -> new Ground(basis, authority, listing));
  }

  /**
   * The directory refuses a plan that another change has overtaken. It is then made again, unless
   * the request is late: the other change may be its sender's second thought.
   */
  private CompletableFuture<ChangeReply> edit(
      Call call, Arrival arrival, Editing editing, Ground ground, int plansLeft) {
    Changes.Basis basis = ground.basis();
    View view = basis.view();
    Planned plan;
    try {
      plan = editing.planner().apply(ground);
      ground
          .authority()
          .checkKeepsLocalLocks(
              plan.edits(), ground.local().devices(), ground.local().unanswered());
    } catch (Refused | Rejection misfit) {
      return unlessSavedBefore(call, editing, misfit);
    }
    List<String> leaving = LockHeirs.leavingTheirRegion(plan.edits(), view.estate());
    if (leaving.isEmpty()) {
      return save(call, arrival, editing, basis, plan, plansLeft);
    }
    return broker
        .localLocking()
        .everywhere()
        .thenComposeAsync(
            local ->
                leaving.stream()
                    .filter(local.devices()::contains)
                    .findFirst()
                    .map(name -> unlessSavedBefore(call, editing, lockedWhereItIs(name)))
                    .orElseGet(() -> save(call, arrival, editing, basis, plan, plansLeft)),
            changeWorker);
  }

  private static Refused lockedWhereItIs(String device) {
    return new Refused(
        Refusal.CONFLICT,
        "The device %s is under a local lock, which would reach another region only after it. Unlock it first, and lock it in the ordinary way if it must stay locked."
            .formatted(device));
  }

  private CompletableFuture<ChangeReply> save(
      Call call,
      Arrival arrival,
      Editing editing,
      Changes.Basis basis,
      Planned plan,
      int plansLeft) {
    View view = basis.view();
    Diff diff = plan.diff();
    if (editing.dryRun()) {
      return completedFuture(
          new ChangeReply(Outcome.CHECKED, null, diff, RetiredNames.forecast(view, plan.edits())));
    }
    return broker
        .changes()
        .apply(
            call.bearer(),
            editing.requestId(),
            editing.content(),
            basis.index(),
            // Reading a directory makes most syncs late. Edits of devices must not starve them.
            basis.isLate() && editing.need() != Need.SYNC ? Footprint.EVERYTHING : plan.footprint(),
            plan.edits(),
            plan.auditRecords(),
            call.source())
        .thenApply(
            saved ->
                new ChangeReply(
                    Outcome.SAVED,
                    saved.index(),
                    saved.index() > basis.index() ? diff : ofARetry(diff),
                    namesRetiredBy(saved, view)))
        .exceptionallyCompose(
            failure -> {
              Refused refused = Refused.in(failure);
              if (refused == null
                  || refused.refusal() != Refusal.CONFLICT
                  || plansLeft == 1
                  || basis.isLate()) {
                return failedFuture(failure);
              }
              return ground(call, arrival, editing.need())
                  .thenComposeAsync(
                      now ->
                          now.basis().view().estate() == view.estate()
                              ? failedFuture(failure)
                              : edit(call, arrival, editing, now, plansLeft - 1),
                      changeWorker);
            });
  }

  private @Nullable String namesRetiredBy(Saved saved, View basis) {
    Retirements now = broker.view().retirements();
    return RetiredNames.noteOn(
        now.retiredSince(basis.retirements()).filter(it -> now.of(it).retiredAt() == saved.index()),
        now);
  }

  /** The retry of a saved change is answered even if it would no longer pass the checks. */
  private CompletableFuture<ChangeReply> unlessSavedBefore(
      Call call, Editing editing, RuntimeException misfit) {
    if (editing.dryRun()) {
      return failedFuture(misfit);
    }
    Diff none = ofARetry(new Diff(0, 0, 0, 0, List.of(), List.of()));
    return broker
        .changes()
        .savedBefore(call.bearer(), editing.requestId(), editing.content(), call.source(), misfit)
        .thenApply(saved -> new ChangeReply(Outcome.SAVED, saved.index(), none, null));
  }

  private CompletableFuture<Reply> locks(Call call) {
    return broker
        .bearers()
        .judge(call.bearer(), Need.READ_LOCKS)
        .thenCompose(by -> locks(by, subjectIn(call.query())));
  }

  private CompletableFuture<Reply> locks(SignIn by, Subject subject) {
    boolean seesAll = Authority.of(broker.view().estate(), by.principal()).seesCodeLocks();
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
  }
}
