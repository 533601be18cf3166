package latchkey.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import latchkey.feed.Knowledge;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.marks.Target;
import latchkey.model.policy.Need;
import latchkey.server.Arrival;
import latchkey.server.Core;
import latchkey.server.Intent;
import latchkey.server.Stake;
import latchkey.server.signin.Bearers;
import latchkey.server.signin.SignIns;
import latchkey.store.StoreClient;
import latchkey.store.locks.LockList;
import latchkey.store.locks.TakenLocks;
import org.jspecify.annotations.Nullable;

/** Takes local locks in this region, and lists those of every region. Any thread may call it. */
public final class LocalLocking {
  /**
   * The local locks that stand, as far as this server can find out.
   *
   * @param unanswered regions that may have others
   */
  public record Listing(Map<String, List<LocalLock>> byRegion, List<String> unanswered) {
    public static final Listing NONE = new Listing(Map.of(), List.of());

    /** The names of the devices that any of them is on. */
    public Set<String> devices() {
      return byRegion.values().stream()
          .flatMap(List::stream)
          .map(LocalLock::subject)
          .filter(subject -> subject.kind() == Subject.Kind.DEVICE)
          .map(Subject::device)
          .collect(toSet());
    }
  }

  /** Any list that lacks a lock has run out within 2 s of the answer, as P6 asks of a mark. */
  private static final long ANSWER_DELAY_MS = LocalLock.LIST_HOLDS_MS - 2000;

  /** An unlock waits this long for a region that is cut off, and must not be late for it. */
  private static final long LISTING_MS = 1000;

  /** What is allowed between a witness's time, which dates a lock, and the directory's. */
  private static final long GROUP_TIMES_DIFFER_MS = 5000;

  private final Core core;
  private final Bearers bearers;
  private final SignIns signIns;

  public LocalLocking(Core core, Bearers bearers, SignIns signIns) {
    this.core = core;
    this.bearers = bearers;
    this.signIns = signIns;
  }

  /** Those of this region that this server enforces. */
  public LocalLocks here() {
    return core.localLocks();
  }

  /** Whether a large request is worth reading. Throws {@link Refused} for a stranger. */
  public boolean mayLock(String credential) {
    return mayLock(authorOf(credential, null));
  }

  private boolean mayLock(SignIn by) {
    Knowledge known = core.knowledge();
    return known.markOn(by) == null && known.authorityOf(by).meets(Need.REVOKE);
  }

  /** Who asks, by a sign-in or by a job's key, since no key signs in past the ceiling. */
  private SignIn authorOf(String credential, @Nullable String source) {
    Optional<JobKey> key = JobKey.parse(credential);
    return key.isPresent() ? signIns.trade(key, source) : bearers.signInOf(credential);
  }

  /**
   * All or nothing. Running servers enforce the locks within moments of their commit, and the
   * result comes once the same holds for any other. {@code reasons} has one for each target.
   */
  public CompletableFuture<TakenLocks> lock(
      String credential,
      String requestId,
      List<Target> targets,
      List<String> reasons,
      String source) {
    return core.loop
        .call(() -> core.lease.await(Core.HOLD_MS))
        .thenApply(standing -> admit(credential, standing, requestId, targets, source))
        .thenComposeAsync(
            by ->
                announce(
                        by,
                        requestId,
                        core.againstUse(by) == null && mayLock(by) ? targets : List.of(),
                        reasons)
                    .thenCompose(_ -> commit(by, requestId, targets, reasons, source)),
            core.loop);
  }

  /** For whoever may mark or read. Past the ceiling too, where it takes a job's key. */
  public CompletableFuture<Listing> list(String credential, String source) {
    return core.loop
        .call(() -> core.lease.await(Core.HOLD_MS))
        .thenCompose(
            standing -> {
              if (standing == Standing.UNSURE) {
                throw new Refused(standing.refusal());
              }
              SignIn by = authorOf(credential, source);
              Refusal refusal = core.againstUse(by);
              if (refusal != null) {
                throw new Refused(refusal);
              }
              core.knowledge().authorityOf(by).require(Need.READ_LOCAL_LOCKS);
              return everywhere();
            });
  }

  /** For a caller who has been judged. Never fails. */
  public CompletableFuture<Listing> everywhere() {
    return core.loop.call(this::askEveryWitness);
  }

  /**
   * Finds those that these marks unlock, by name or by number. A request that is late lifts by name
   * only those that are well older than it is. Call it on the loop.
   */
  CompletableFuture<?> findUnlocked(
      List<Mark> marks, Arrival arrival, UnlockDate date, Unlocking into) {
    Set<Mark> unlocks =
        marks.stream()
            .filter(mark -> mark.kind() == Mark.Kind.UNLOCK)
            .filter(mark -> mark.lock() == 0 || LocalLock.isNumber(mark.lock()))
            .collect(toSet());
    if (unlocks.isEmpty()) {
      return completedFuture(List.of());
    }
    return everywhere()
        .thenAccept(
            listing ->
                into.found(
                    listing.byRegion().values().stream()
                        .flatMap(List::stream)
                        .filter(lock -> isAmong(unlocks, lock, arrival, date))
                        .toList(),
                    listing.unanswered()));
  }

  private static boolean isAmong(
      Set<Mark> unlocks, LocalLock lock, Arrival arrival, UnlockDate date) {
    boolean byName = unlocks.contains(new Mark(Mark.Kind.UNLOCK, lock.subject(), 0));
    boolean mayHaveWaited =
        arrival.isLate() && !arrival.cameAfter(lock.atMs() + GROUP_TIMES_DIFFER_MS);
    if (byName && (mayHaveWaited || date.isBefore(lock))) {
      throw new Refused(
          Refusal.CONFLICT,
          "The local lock on %s may be newer than this unlock. Look at it, and unlock again with its number, %d."
              .formatted(lock.subject().id(), lock.number()));
    }
    return byName || unlocks.contains(lock.unlock());
  }

  /** A server that has yet to hear from its witness may not know the key. */
  private SignIn admit(
      String credential, Standing standing, String requestId, List<Target> targets, String source) {
    try {
      return authorOf(credential, source);
    } catch (Refused refused) {
      Refused told = standing == Standing.UNSURE ? new Refused(Refusal.NO_LEASE) : refused;
      core.auditRefusal(told.refusal(), "lock_here", fields("", requestId, targets, source));
      throw told;
    }
  }

  private CompletableFuture<?> announce(
      SignIn by, String requestId, List<Target> targets, List<String> reasons) {
    var records = new ArrayList<String[]>();
    for (int i = 0; i < targets.size(); i++) {
      records.add(
          new String[] {
            "subject",
            targets.get(i).id(),
            "reason",
            reasons.get(i),
            "sign_in",
            by.subject().id(),
            "request_id",
            requestId
          });
    }
    return Intent.write(core, "lock_here", records);
  }

  /** The witness answers a retry whoever sends it, so that of a dead sign-in is rationed here. */
  private CompletableFuture<TakenLocks> commit(
      SignIn by, String requestId, List<Target> targets, List<String> reasons, String source) {
    String[] fields = fields(by.subject().id(), requestId, targets, source);
    LocalLocks known = here();
    Marks marks = core.view().marks();
    boolean dead = core.againstUse(by) != null;
    CompletableFuture<TakenLocks> asked = core.witness.lockHere(by, requestId, targets);
    return asked
        .handle(
            (taken, failure) ->
                failure == null && dead && known.newAmong(taken.locks(), marks).isEmpty())
        .thenCompose(
            rationed -> {
              if (rationed) {
                core.audit.noteStranger(
                    source, "lock_here", Core.withOutcome("ok", fields, List.of()));
                return onceEnforced(asked.resultNow());
              }
              var recorded =
                  asked
                      .exceptionallyCompose(
                          failure -> inDoubt(failure, by, requestId, targets, reasons))
                      .thenCompose(
                          taken ->
                              audit(taken, requestId, reasons)
                                  .thenCombine(onceEnforced(taken), (_, it) -> it));
              return core.audited(
                  Optional.of(by),
                  recorded,
                  _ -> Stake.RESCUE,
                  "lock_here",
                  _ -> List.of(),
                  fields);
            });
  }

  private CompletableFuture<TakenLocks> onceEnforced(TakenLocks taken) {
    var due = new CompletableFuture<TakenLocks>();
    core.loop.schedule(ANSWER_DELAY_MS, () -> due.complete(taken));
    return due;
  }

  /** The locks may stand, so the subjects that were named are recorded all the same. */
  private CompletableFuture<TakenLocks> inDoubt(
      Throwable failure, SignIn by, String requestId, List<Target> targets, List<String> reasons) {
    if (!Refused.reasonOf(failure).undecided()) {
      return failedFuture(failure);
    }
    for (int place = 0; place < targets.size(); place++) {
      if (targets.get(place) instanceof Target.One(Subject subject)) {
        var _ = audit(LocalLock.of(requestId, subject, by, 0), requestId, reasons.get(place));
      }
    }
    return failedFuture(
        new Refused(
            Refusal.UNKNOWN_OUTCOME,
            "This region's witness may or may not have the lock. Ask again with the same id."));
  }

  private CompletableFuture<?> audit(TakenLocks taken, String requestId, List<String> reasons) {
    return CompletableFuture.allOf(
        IntStream.range(0, taken.locks().size())
            .mapToObj(
                i -> audit(taken.locks().get(i), requestId, reasons.get((int) taken.targets()[i])))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> audit(LocalLock lock, String requestId, String reason) {
    SignIn by = lock.by();
    return Stake.RESCUE.record(
        core,
        "local_lock",
        "subject",
        lock.subject().id(),
        "reason",
        reason,
        "sign_in",
        lock.by().subject().id(),
        "request_id",
        requestId,
        "local_lock",
        Long.toString(lock.number()),
        "key",
        by.keySerial() == 0 ? "" : Subject.key(by.principal(), by.keySerial()).id(),
        "basis",
        Long.toString(lock.index()));
  }

  private static String[] fields(
      String signIn, String requestId, List<Target> targets, String source) {
    String count = Integer.toString(targets.size());
    return new String[] {
      "sign_in", signIn, "request_id", requestId, "marks", count, "source", source
    };
  }

  private CompletableFuture<Listing> askEveryWitness() {
    Layout layout = core.around.layout();
    var reports = new LinkedHashMap<String, CompletableFuture<LockList>>();
    for (Layout.Region region : layout.regions()) {
      StoreClient witness = core.shard(layout.witnessOf(region.name()));
      reports.put(
          region.name(), core.failingAfter(LISTING_MS, Refusal.NO_STORE, witness.localLocks()));
    }
    return CompletableFuture.allOf(reports.values().toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> listingOf(reports));
  }

  /** This server may know of a lock that its witness has lost, or cannot tell of just now. */
  private Listing listingOf(Map<String, CompletableFuture<LockList>> reports) {
    var byRegion = new LinkedHashMap<String, List<LocalLock>>();
    var unanswered = new ArrayList<String>();
    reports.forEach(
        (region, report) -> {
          LocalLocks known = region.equals(core.around.self().region()) ? here() : LocalLocks.NONE;
          if (!report.isCompletedExceptionally()) {
            known = known.with(report.resultNow().locks(), core.view().marks());
          } else if (!core.around.layout().isLost(region)) {
            unanswered.add(region);
          }
          byRegion.put(region, known.all());
        });
    return new Listing(byRegion, unanswered);
  }
}
