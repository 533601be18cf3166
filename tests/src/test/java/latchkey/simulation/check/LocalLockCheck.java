package latchkey.simulation.check;

import static latchkey.simulation.Invariant.EVERY_REFUSAL_HAS_A_CAUSE;
import static latchkey.simulation.Invariant.P15_A_LOCAL_LOCK_FOLLOWS_ITS_BOX;
import static latchkey.simulation.Invariant.P15_A_LOCAL_LOCK_IS_NEVER_LIFTED;
import static latchkey.simulation.Invariant.P15_A_LOCAL_LOCK_IS_SAVED_ONCE;
import static latchkey.simulation.Invariant.P15_ITS_AUTHOR_IS_JUDGED_AGAIN;
import static latchkey.simulation.Invariant.P15_THE_LOCALLY_LOCKED_ARE_DENIED;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.model.estate.Device;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.simulation.Tally;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.History;
import latchkey.simulation.world.LockHere;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Move;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/** P15, at each step of each server and in what its clients were told. */
final class LocalLockCheck {
  private static final long DENY_MS = 2000;

  /** A run of a server, and a lock that it has held or that its region held before it started. */
  private record Owed(Server server, long run, LockHere lock) {}

  private final World world;
  private final History history;
  private final Tally tally;
  private final Set<Owed> owed = new HashSet<>();

  LocalLockCheck(World world) {
    this.world = world;
    history = world.history();
    tally = world.tally();
  }

  /** The change that lifted it, or null. */
  static Change liftOf(LockHere lock, History history) {
    return savedWith(lock.unlock(), history);
  }

  void look(Server server) {
    long nowMs = world.scheduler().nowMs();
    for (LockHere lock : history.localLocks) {
      lock.findHeirsAt(server);
      Supplier<String> evidence =
          () -> "%s is %s at %d ms, with %s".formatted(server, server.status(), nowMs, lock);
      if (server.holds(lock)) {
        tally.check(
            EVERY_REFUSAL_HAS_A_CAUSE,
            server.region() == lock.region || mayHaveFollowed(lock, server.region()),
            evidence);
        owed.add(new Owed(server, server.runs(), lock));
        world
            .servers(server.region())
            .forEach(any -> owed.add(new Owed(any, any.runs() + 1, lock)));
      }
      boolean due =
          lock.takenMs() <= nowMs - DENY_MS || owed.contains(new Owed(server, server.runs(), lock));
      if (due && server.region() == lock.region && server.status().standing().serves()) {
        tally.check(
            P15_A_LOCAL_LOCK_IS_NEVER_LIFTED,
            server.holds(lock) || lock.isSettledUpTo(server.enforcedIndex()),
            evidence);
      }
    }
  }

  /** It may come by way of the third region, after a box or with a drain in either hop. */
  boolean mayHaveFollowed(LockHere lock, Region to) {
    long sentAt = lock.attempts.stream().mapToLong(Attempt::markIndex).min().orElse(0);
    return firstPassedAt(lock, lock.region, to, sentAt).isPresent()
        || to.others().stream()
            .anyMatch(
                by ->
                    firstPassedAt(lock, lock.region, by, sentAt)
                        .flatMap(at -> firstPassedAt(lock, by, to, at))
                        .isPresent());
  }

  private Optional<Long> firstPassedAt(LockHere lock, Region giver, Region taker, long since) {
    return followsItsBox(lock, giver, taker)
        ? Optional.of(since)
        : followsADrain(giver.number(), taker.number(), since);
  }

  /**
   * Whether the locked name is at home in the taker, and one of its boxes has moved in the giver
   * since the author signed in.
   */
  private boolean followsItsBox(LockHere lock, Region giver, Region taker) {
    return recordsOf(lock)
        .filter(it -> it.region().equals(taker.label()))
        .anyMatch(
            record ->
                movesAfter(lock)
                    .filter(move -> !move.change.isRefused())
                    .anyMatch(move -> takesABoxOf(record, move, giver)));
  }

  /**
   * The first view from this one in which a drain passes locks on. A drained region gives its locks
   * to whichever keeps its devices, and a region that devices leave to their next.
   */
  private Optional<Long> followsADrain(int giver, int taker, long since) {
    Long first = history.drains.floorKey(since);
    return history.drains.tailMap(first == null ? since : first, true).entrySet().stream()
        .filter(
            view ->
                view.getValue().all().stream()
                    .filter(it -> it.region() == giver || (it.isMoving() && it.from() == giver))
                    .anyMatch(it -> it.to() == taker || (it.isMoving() && it.from() == taker)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean takesABoxOf(Device record, Move move, Region giver) {
    return move.boxes.stream()
        .filter(box -> wasIn(giver, box, move))
        .filter(box -> box.records().stream().anyMatch(it -> it.region().equals(record.region())))
        .anyMatch(box -> box.mayHaveShellsOf(record.name(), world.scheduler().nowMs()));
  }

  /**
   * A box whose own record was removed belongs to the network around it, until it is carved out.
   */
  private boolean wasIn(Region region, Box box, Move move) {
    Device own = move.before.get(box);
    boolean wasRemoved = move.kind == Move.Kind.CARVE_OUT && own.prefix().isHost();
    return box.records().stream()
        .filter(it -> it.equals(own) || (wasRemoved && !it.prefix().isHost()))
        .anyMatch(it -> it.region().equals(region.label()));
  }

  private Stream<Move> movesAfter(LockHere lock) {
    return history.moves.stream()
        .filter(it -> it.change.saved() == null || it.change.index() > lock.author.epoch());
  }

  /** All has been at peace since this time, which is long enough for any lock to catch up. */
  void checkBoxes(long sinceMs) {
    for (LockHere lock : history.localLocks) {
      if (lock.subject.kind() == Subject.Kind.DEVICE && lock.takenMs() <= sinceMs) {
        movesAfter(lock)
            .flatMap(move -> move.boxes.stream())
            .distinct()
            .filter(box -> hasStoodStill(box, sinceMs) && wasLocked(box, lock))
            .forEach(box -> world.servers().forEach(server -> checkBox(lock, box, server)));
      }
    }
  }

  private boolean hasStoodStill(Box box, long sinceMs) {
    return history.moves.stream()
        .filter(move -> move.boxes.contains(box))
        .map(move -> move.change)
        .allMatch(
            it ->
                it.saved() == null
                    ? it.isRefused() && it.attempts.getLast().endedMs() <= sinceMs
                    : it.saved().endedMs() <= sinceMs);
  }

  /** The witness took the lock at some index from its author's up to the one in its reply. */
  private boolean wasLocked(Box box, LockHere lock) {
    return LongStream.rangeClosed(lock.author.epoch(), lock.takenIndex())
        .mapToObj(index -> history.recordAt(box, index))
        .allMatch(
            it ->
                it.name().equals(lock.subject.device()) && it.region().equals(lock.region.label()));
  }

  /** The box's home refuses it, until a mark on the name that it then has settles the lock. */
  private void checkBox(LockHere lock, Box box, Server server) {
    Device record = server.recordOf(box);
    if (record != null && record.region().equals(server.region().label())) {
      tally.check(
          P15_A_LOCAL_LOCK_FOLLOWS_ITS_BOX,
          server.locksOut(record, box)
              || Stream.concat(Stream.of(lock), lock.heirs.stream())
                  .anyMatch(it -> isSettledOn(box, it)),
          () ->
              "%s serves %s as %s at %d ms, after %s"
                  .formatted(server, box, record.name(), world.scheduler().nowMs(), lock));
    }
  }

  private boolean isSettledOn(Box box, LockHere lock) {
    return !lock.settledAt.isEmpty()
        && history.recordAt(box, lock.settledAt.first()).name().equals(lock.subject.device());
  }

  void checkHistory(Judge judge) {
    for (LockHere lock : history.localLocks) {
      lock.attempts.forEach(attempt -> check(attempt, lock, judge));
      checkOutcome(lock);
      lock.heirs.forEach(heir -> checkHeir(lock, heir));
      if (lock.takenMs() != Shell.NEVER) {
        checkRequests(lock, judge);
      }
    }
  }

  private void check(Attempt<?> attempt, LockHere lock, Judge judge) {
    judge.servedInPeace(attempt, lock);
    if (attempt.outcome().isDecided() && !attempt.outcome().isYes()) {
      boolean cause =
          switch (attempt.outcome()) {
            case REVOKED -> revocationOfAuthor(lock) != null || isBehindTheHorizon(lock);
            case UNKNOWN_SUBJECT ->
                lock.subject.kind() == Subject.Kind.DEVICE
                    && judge
                        .inventory()
                        .in(judge.views(attempt))
                        .anyMatch(it -> !it.records().containsKey(lock.subject.device()));
            default -> false;
          };
      judge.hasCause(attempt, cause, lock);
    }
  }

  /** Only a move that the lock's region had yet to hear of may pass it on, and only with a box. */
  private void checkHeir(LockHere lock, LockHere heir) {
    boolean moved =
        movesAfter(lock)
            .flatMap(move -> move.boxes.stream())
            .filter(box -> box.names().contains(heir.subject.device()))
            .anyMatch(
                box ->
                    box.mayHaveShellsOf(lock.subject.device(), world.scheduler().nowMs())
                        || hasFallenUnder(lock, box));
    tally.check(
        EVERY_REFUSAL_HAS_A_CAUSE,
        moved || holdsOnlyARemovedBox(lock, heir),
        () -> heir + " comes of " + lock);
  }

  /** A locked box that loses its record stays locked within the network around it. */
  private boolean holdsOnlyARemovedBox(LockHere lock, LockHere heir) {
    return movesAfter(lock)
        .filter(move -> move.kind.removes())
        .flatMap(move -> move.before.values().stream())
        .filter(record -> record.name().equals(lock.subject.device()))
        .map(Device::prefix)
        .filter(heir::holdsOnly)
        .anyMatch(
            box ->
                recordsOf(heir).anyMatch(it -> !it.prefix().isHost() && it.prefix().contains(box)));
  }

  /**
   * A box whose own record is removed belongs to the network around it, whatever that is named. It
   * must then have left that network since the lock's author signed in.
   */
  private boolean hasFallenUnder(LockHere lock, Box box) {
    long leftMs =
        movesAfter(lock)
            .filter(move -> move.kind == Move.Kind.CARVE_OUT && move.boxes.contains(box))
            .mapToLong(move -> move.change.firstSentMs())
            .max()
            .orElse(Long.MIN_VALUE);
    return history.moves.stream()
        .filter(move -> move.kind.removes() && move.boxes.contains(box))
        .filter(move -> move.change.firstSentMs() <= leftMs)
        .map(move -> move.before.get(box).prefix())
        .anyMatch(
            left ->
                recordsOf(lock)
                    .anyMatch(it -> !it.prefix().isHost() && it.prefix().contains(left)));
  }

  private Stream<Device> recordsOf(LockHere lock) {
    return history.boxes.stream()
        .flatMap(box -> box.records().stream())
        .filter(it -> it.name().equals(lock.subject.device()));
  }

  private void checkOutcome(LockHere lock) {
    Change lift = liftOf(lock, history);
    Change revocation = revocationOfAuthor(lock);
    long settledAt = lock.settledAt.isEmpty() ? Long.MAX_VALUE : lock.settledAt.first();
    boolean revokedFirst = revocation != null && revocation.index() < settledAt;
    if (lock.settledAt.isEmpty() && lock.takenMs() == Shell.NEVER) {
      return;
    }
    boolean saved = !lock.settledAt.isEmpty() && lift == null;
    boolean once = lock.settledAt.size() <= 1 && (lift == null || lift.index() == settledAt);
    tally.check(
        P15_A_LOCAL_LOCK_IS_SAVED_ONCE,
        once && (saved || revokedFirst || isBehindTheHorizon(lock)),
        lock::toString);
    if (revokedFirst) {
      tally.check(P15_ITS_AUTHOR_IS_JUDGED_AGAIN, !saved, () -> lock + " after " + revocation);
    }
  }

  /** Nothing is granted in the region until the lock has been lifted, or saved and unlocked. */
  private void checkRequests(LockHere lock, Judge judge) {
    long freedMs =
        history.changes.stream()
            .filter(change -> change.saved() != null && lock.isSettledUpTo(change.index()))
            .filter(change -> change.marks.stream().anyMatch(mark -> unlocks(mark, lock)))
            .mapToLong(Change::firstSentMs)
            .min()
            .orElse(Shell.NEVER);
    requestsUnder(lock, judge)
        .filter(
            attempt -> attempt.server().region() == lock.region && attempt.outcome().isDecided())
        .filter(
            attempt -> attempt.beganMs() >= lock.takenMs() + DENY_MS && attempt.endedMs() < freedMs)
        .filter(attempt -> !lock.isSettledUpTo(attempt.markIndex()))
        .forEach(attempt -> judge.denied(P15_THE_LOCALLY_LOCKED_ARE_DENIED, attempt, lock));
  }

  private Stream<Attempt<?>> requestsUnder(LockHere lock, Judge judge) {
    Subject subject = lock.subject;
    var requests = new ArrayList<Attempt<?>>();
    history.keySignIns.stream()
        .filter(it -> it.job().equals(subject.principal()))
        .forEach(it -> requests.add(it.attempt()));
    // Once a mark has settled the lock, a retry gets its first sign-in, which that mark has killed.
    // The directory answers it, so the mark need not have reached the server.
    var codes = new HashSet<History.Code>();
    history.codeSignIns.stream()
        .sorted(Comparator.comparingLong(it -> it.attempt().beganMs()))
        .filter(it -> it.code().engineer().equals(subject.principal()))
        .filter(it -> codes.add(it.code()) || !isSettledByItsEnd(lock, it.attempt(), judge))
        .forEach(it -> requests.add(it.attempt()));
    history.mints.stream()
        .filter(mint -> hits(subject, mint))
        .forEach(mint -> requests.add(mint.attempt()));
    for (Login login : history.logins) {
      if (hits(subject, login.mint())) {
        long leftMs = subject.kind() == Subject.Kind.DEVICE ? movedMs(login) : Shell.NEVER;
        requestsOf(login).filter(it -> it.endedMs() < leftMs).forEach(requests::add);
      }
    }
    return requests.stream();
  }

  private static boolean isSettledByItsEnd(LockHere lock, Attempt<?> attempt, Judge judge) {
    return lock.isSettledUpTo(
        Math.max(attempt.endIndex(), judge.truth().newestIndex(attempt.beganMs())));
  }

  /** A resend may get the answer that an earlier copy got. */
  private static Stream<Attempt<?>> requestsOf(Login login) {
    var requests = new ArrayList<Attempt<?>>();
    login.copies.stream()
        .filter(
            it -> login.copies.stream().noneMatch(by -> by != it && by.sentMs() <= it.endedMs()))
        .forEach(requests::add);
    login.shells.forEach(shell -> requests.addAll(shell.commands));
    login.shells.forEach(shell -> requests.addAll(shell.execs));
    return requests.stream();
  }

  /** From when the login's box may have had another record than its mint named, or NEVER. */
  private long movedMs(Login login) {
    Attempt<?> minting = login.mint().attempt();
    return history.moves.stream()
        .filter(move -> move.change.saved() != null)
        .filter(move -> move.kind != Move.Kind.NEW_ADDRESS && move.boxes.contains(login.box()))
        .filter(
            move -> move.knownMs() >= minting.sentMs() || move.change.index() > minting.markIndex())
        .mapToLong(move -> move.change.firstSentMs())
        .min()
        .orElse(Shell.NEVER);
  }

  private static boolean hits(Subject subject, History.Mint mint) {
    return subject.principal().equals(mint.signIn().principal())
        || subject.device().equals(mint.device().name());
  }

  private static boolean unlocks(Mark mark, LockHere lock) {
    return mark.kind() == Mark.Kind.UNLOCK && mark.subject().equals(lock.subject);
  }

  private Change revocationOfAuthor(LockHere lock) {
    return savedWith(Mark.revoke(lock.author.subject()), history);
  }

  /** Marks on its author may have been dropped, so nobody can vouch for them. */
  private boolean isBehindTheHorizon(LockHere lock) {
    return world.servers().stream()
        .anyMatch(server -> server.view().marks().horizon() > lock.author.epoch());
  }

  private static Change savedWith(Mark mark, History history) {
    return history.changes.stream()
        .filter(change -> change.saved() != null && change.marks.contains(mark))
        .findFirst()
        .orElse(null);
  }
}
