package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import latchkey.api.ChangeReply;
import latchkey.api.LocalLocksReply;
import latchkey.api.MarksRequest;
import latchkey.api.Outcome;
import latchkey.directory.LocalLockRules;
import latchkey.feed.Knowledge;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.marks.Target;
import latchkey.server.Broker;
import latchkey.server.admin.LocalLocking;
import latchkey.server.admin.Marking;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Reply;
import org.jspecify.annotations.Nullable;

/** The requests that write marks and local locks. Those with a body are called on the worker. */
record MarkCalls(Broker broker, Executor worker) {
  CompletableFuture<ChangeReply> mark(Call call) {
    String credential = call.bearer();
    MarksRequest request = Bodies.read(call.body(), MarksRequest.class);
    List<Marking.Asked> asked = askedIn(request, _ -> {});
    return broker
        .marking(worker)
        .mark(
            credential,
            Specs.requestId(request.requestId()),
            asked,
            call.source(),
            Bodies.arrival(call, broker))
        .thenCompose(
            marked -> regionsInDoubt(asked).thenApply(silent -> saved(asked, marked, silent)))
        .exceptionallyCompose(failure -> failedFuture(pointingHere(failure, asked)));
  }

  /** A local lock there would outlast an unlock, and spread when the region is back. */
  private CompletableFuture<List<String>> regionsInDoubt(List<Marking.Asked> asked) {
    return asked.stream()
            .anyMatch(
                each -> each.kind() == Mark.Kind.UNLOCK && each.lock() == 0 && canBeLocal(each))
        ? broker.localLocking().everywhere().thenApply(LocalLocking.Listing::unanswered)
        : CompletableFuture.completedFuture(List.of());
  }

  private ChangeReply saved(List<Marking.Asked> asked, Marking.Marked marked, List<String> silent) {
    Stream<Subject> named =
        asked.stream()
            .flatMap(
                it ->
                    it.target() instanceof Target.One(Subject one) ? Stream.of(one) : Stream.of());
    String ofNames =
        RetiredNames.noteOn(
            Stream.concat(named, marked.members().stream()), broker.view().retirements());
    String ofLocks =
        silent.isEmpty()
            ? (marked.widened() ? Marking.WIDENED : null)
            : "There is no answer from %s, so any local lock there still stands."
                .formatted(String.join(" and ", silent));
    String detail =
        Stream.of(ofLocks, stillLocked(asked), ofNames)
            .flatMap(Stream::ofNullable)
            .reduce((a, b) -> a + " " + b)
            .orElse(null);
    return new ChangeReply(
        Outcome.SAVED, marked.saved().index(), null, detail, null, idsOf(marked.members()));
  }

  /** The release of one lock leaves any other on its subject. This view may still have that one. */
  private @Nullable String stillLocked(List<Marking.Asked> asked) {
    List<Marking.Asked> released = asked.stream().filter(it -> it.lock() != 0).toList();
    if (released.isEmpty()) {
      return null;
    }
    Knowledge known = broker.knowledge();
    Marks marks = known.enforcedMarks();
    var locked = new TreeSet<String>();
    Set<String> gone =
        released.stream().map(it -> it.target().id() + ' ' + it.lock()).collect(toSet());
    for (Marking.Asked each : released) {
      if (each.target() instanceof Target.One(Subject subject)) {
        Stream<Long> saved =
            Optional.ofNullable(marks.standings().get(subject.id())).stream()
                .flatMap(Marks.Standing::locks)
                .map(Marks.Lock::index);
        Stream<Long> local =
            known.localLocks().all().stream()
                .filter(it -> it.subject().equals(subject) && !marks.settles(it))
                .map(LocalLock::number);
        if (Stream.concat(saved, local)
            .anyMatch(it -> !gone.contains(each.target().id() + ' ' + it))) {
          locked.add(subject.id());
        }
      }
    }
    return locked.isEmpty()
        ? null
        : "%s %s still locked by another lock."
            .formatted(String.join(", ", locked), locked.size() == 1 ? "is" : "are");
  }

  CompletableFuture<ChangeReply> lockHere(Call call) {
    String credential = call.bearer();
    MarksRequest request = Bodies.read(call.body(), MarksRequest.class);
    List<Marking.Asked> asked =
        askedIn(
            request,
            each -> {
              if (each.kind() != Mark.Kind.LOCK || !canBeLocal(each)) {
                throw Refused.invalid(
                    "A local lock is of kind lock, on a principal, a device or a group.");
              }
            });
    List<Target> targets = asked.stream().map(Marking.Asked::target).toList();
    List<String> reasons = asked.stream().map(Marking.Asked::reason).toList();
    return broker
        .localLocking()
        .lock(credential, Specs.requestId(request.requestId()), targets, reasons, call.source())
        .thenApply(
            taken ->
                new ChangeReply(
                    Outcome.LOCAL,
                    null,
                    null,
                    null,
                    broker.region(),
                    idsOf(taken.membersOf(targets))));
  }

  CompletableFuture<Reply> localLocks(Call call) {
    return broker
        .localLocking()
        .list(call.bearer(), call.source())
        .thenApplyAsync(this::reply, worker);
  }

  private Reply reply(LocalLocking.Listing listing) {
    var locks = new ArrayList<LocalLocksReply.LocalLockRow>();
    listing
        .byRegion()
        .forEach(
            (region, standing) -> {
              var pending = new HashSet<>(LocalLockRules.savable(standing, broker.view()));
              for (LocalLock lock : standing) {
                locks.add(
                    new LocalLocksReply.LocalLockRow(
                        lock.number(),
                        region,
                        lock.subject().id(),
                        lock.by().subject().id(),
                        Instant.ofEpochMilli(lock.atMs()).toString(),
                        pending.contains(lock) ? "pending" : "held"));
              }
            });
    return Bodies.reply(new LocalLocksReply(locks, listing.unanswered()));
  }

  private List<Marking.Asked> askedIn(MarksRequest request, Consumer<Marking.Asked> check) {
    var asked = new ArrayList<Marking.Asked>();
    var flaws = new Flaws();
    flaws.each(
        "/marks",
        request.marks(),
        (spec, _) -> {
          asked.add(Specs.mark(spec, broker.view().estate()));
          check.accept(asked.getLast());
        });
    flaws.rejectIfAny();
    if (asked.isEmpty() || asked.size() > Mark.MAX_PER_CHANGE) {
      throw Refused.invalid("A request holds 1 to " + Mark.MAX_PER_CHANGE + " marks.");
    }
    return asked;
  }

  private Throwable pointingHere(Throwable failure, List<Marking.Asked> asked) {
    Refused refused = Refused.in(failure);
    return refused != null
            && refused.refusal() == Refusal.NO_MAJORITY
            && asked.stream().anyMatch(each -> each.kind().revokes() && canBeLocal(each))
        ? new Refused(refused.refusal(), refused.getMessage() + " " + LocalLocksReply.HINT)
        : failure;
  }

  private static boolean canBeLocal(Marking.Asked asked) {
    return !(asked.target() instanceof Target.One(Subject subject)) || LocalLock.canBeOn(subject);
  }

  private static @Nullable List<String> idsOf(List<Subject> members) {
    return members.isEmpty() ? null : members.stream().map(Subject::id).toList();
  }
}
