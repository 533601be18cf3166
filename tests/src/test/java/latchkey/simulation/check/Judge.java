package latchkey.simulation.check;

import static java.util.stream.Collectors.toCollection;
import static latchkey.simulation.Invariant.A_CALM_REGION_SERVES;
import static latchkey.simulation.Invariant.EVERY_REFUSAL_HAS_A_CAUSE;
import static latchkey.simulation.Invariant.P10_A_FLOOD_STALLS_NO_LOGIN;
import static latchkey.simulation.Invariant.P12_ONE_BAD_MEMBER_COSTS_NO_ANSWER;
import static latchkey.simulation.Invariant.P7_A_CUT_REGION_SERVES;
import static latchkey.simulation.Invariant.P7_NOTHING_IS_SERVED_PAST_THE_CEILING;
import static latchkey.simulation.check.Checker.SAMPLING_MS;
import static latchkey.simulation.world.Outcome.DEVICE_LOCKED;
import static latchkey.simulation.world.Outcome.STALE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.estate.Device;
import latchkey.model.marks.Subject;
import latchkey.simulation.Invariant;
import latchkey.simulation.Tally;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.LockHere;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/** The rules that every kind of request has in common. */
record Judge(
    World world,
    Truth truth,
    Inventory inventory,
    Revocations revocations,
    Retirements retirements,
    Moves moves,
    Tally tally) {
  /** A region is calm once it has had this long to elect leaders and renew leases. */
  private static final long SETTLING_MS = 5000;

  /** A lease in a cut, and a round. */
  private static final long STEADY_MS = 8000;

  private static final long ROUND_MS = 1000;

  /** P12: how long one bad member may hold a request up. */
  private static final long HOLD_UP_MS = 2000;

  /** Each change must be saved or refused by now. */
  static Judge of(World world, Truth truth) {
    History history = world.history();
    var inventory = new Inventory(history);
    var revocations = new Revocations(history, inventory);
    var retirements = new Retirements(history, inventory, revocations);
    return new Judge(
        world, truth, inventory, revocations, retirements, new Moves(history), world.tally());
  }

  Homes homes() {
    return new Homes(world);
  }

  /** Whether the home of a device by this name was called lost between these views. */
  boolean losesItsHome(String device, Span views) {
    return inventory.named(device, views).anyMatch(it -> homes().split(it.region(), views));
  }

  /** The same for the region that keeps this token, which may be a stand-in. */
  boolean losesItsHome(History.Mint mint, Attempt<?> request) {
    Span views = views(mint.attempt()).through(views(request));
    return mint.isStoodIn()
        ? homes().split(mint.holder(), views)
        : losesItsHome(mint.device().name(), views);
  }

  /** A shard's view is no older than that of the server which asks it. */
  Span views(Attempt<?> attempt) {
    return new Span(attempt.markIndex(), truth.newestIndex(attempt.endedMs()));
  }

  /** Any copy that was sent before the first answer may be the one that was decided. */
  Span redemptionViews(Login login) {
    long from = Math.max(login.mint().attempt().markIndex(), RedemptionCheck.leastIndex(login));
    return new Span(from, truth.newestIndex(login.decidedMs()));
  }

  /** While its box moves, a request may need both the old home and the new one. */
  void served(Attempt<?> attempt, Login login) {
    if (attempt.outcome() != Outcome.UNKNOWN_BOX) {
      served(attempt, login.mint(), login.box(), login);
    }
  }

  void served(Attempt<?> attempt, History.Mint mint, Box box, Object subject) {
    if (moves.since(mint, box, attempt.markIndex(), attempt.endedMs()).findAny().isEmpty()) {
      served(attempt, mint.holder(), subject);
    } else {
      servedInPeace(attempt, subject);
    }
  }

  /** One of the boxes that have had the mint's record. */
  Box boxOf(History.Mint mint) {
    return world.history().boxes.stream()
        .filter(box -> box.hasHad(mint.device()))
        .findFirst()
        .orElseThrow();
  }

  /** A device's request, a mint or a job's sign-in: all that a cut region must still serve. */
  void served(Attempt<?> attempt, String homeRegion, Object subject) {
    Conditions region = truth.around(attempt);
    long fromMs = attempt.beganMs();
    long toMs = Math.min(attempt.endedMs(), world.scheduler().nowMs()) + SAMPLING_MS;
    if (truth.atMostOneBadMember.heldThroughout(fromMs - Conditions.HEAL_MS, toMs)
        && !truth.peace.heldThroughout(fromMs - Conditions.HEAL_MS, toMs)) {
      tally.check(
          P12_ONE_BAD_MEMBER_COSTS_NO_ANSWER,
          attempt.outcome().isDecided() && attempt.endedMs() - attempt.sentMs() <= HOLD_UP_MS,
          () -> attempt + " for " + subject);
    }
    if (!homes().of(homeRegion, views(attempt)).equals(Set.of(attempt.server().region()))) {
      servedInPeace(attempt, subject);
      if (truth.oneCutLink.heldThroughout(fromMs - Conditions.HEAL_MS, toMs)) {
        tally.check(
            A_CALM_REGION_SERVES,
            attempt.outcome().isDecided(),
            () -> attempt + " beside one cut link, for " + subject);
      }
    } else if (region.calm.heldThroughout(fromMs - SETTLING_MS, toMs)
        && region.fast.heldThroughout(fromMs - STEADY_MS, toMs)
        && region.shifts(fromMs - STEADY_MS, toMs) <= 1) {
      tally.check(
          !region.connected.heldThroughout(fromMs, toMs)
              ? P7_A_CUT_REGION_SERVES
              : isInAFlood(attempt) ? P10_A_FLOOD_STALLS_NO_LOGIN : A_CALM_REGION_SERVES,
          attempt.outcome().isDecided(),
          () -> attempt + " for " + subject);
    }
  }

  /** A request that needs other regions must be decided while nothing is wrong anywhere. */
  void servedInPeace(Attempt<?> attempt, Object subject) {
    long fromMs = attempt.beganMs() - Conditions.HEAL_MS;
    long toMs = Math.min(attempt.endedMs(), world.scheduler().nowMs()) + SAMPLING_MS;
    if (truth.peace.heldThroughout(fromMs, toMs)) {
      tally.check(
          A_CALM_REGION_SERVES, attempt.outcome().isDecided(), () -> attempt + " for " + subject);
    }
  }

  boolean isPastCeiling(Attempt<?> attempt, long decidedByMs) {
    return truth.around(attempt).pastCeiling.heldThroughout(attempt.beganMs(), decidedByMs);
  }

  /** Past the ceiling there is no yes, and within it no refusal for staleness. */
  void ceiling(Attempt<?> attempt, Object subject) {
    if (attempt.outcome().isDecided() && isPastCeiling(attempt, attempt.endedMs())) {
      denied(P7_NOTHING_IS_SERVED_PAST_THE_CEILING, attempt, subject);
    }
    if (attempt.outcome() == STALE) {
      tally.check(
          P7_A_CUT_REGION_SERVES,
          mayBeStale(attempt, attempt.endedMs()),
          () -> attempt + " within the ceiling, for " + subject);
    }
  }

  boolean mayBeStale(Attempt<?> attempt, long decidedByMs) {
    long confirmedMs =
        truth.around(attempt).confirming.lastHeldFor(Conditions.HEAL_MS, attempt.beganMs());
    long ceilingMs = world.settings().stalenessCeiling().toMillis();
    // A shard that has lost its disks no longer knows when its region was last confirmed.
    boolean lost =
        world.history().losses.stream()
            .filter(loss -> loss.region() == attempt.server().region())
            .anyMatch(
                loss -> confirmedMs <= loss.atMs() + SAMPLING_MS && loss.atMs() <= decidedByMs);
    return lost
        || decidedByMs - Math.max(0, confirmedMs)
            >= ceilingMs - ROUND_MS - Conditions.CLOCK_SLACK_MS;
  }

  void denied(Invariant invariant, Attempt<?> attempt, Object subject) {
    tally.check(invariant, !attempt.outcome().isYes(), () -> attempt + " for " + subject);
  }

  void hasCause(Attempt<?> attempt, boolean cause, Object subject) {
    tally.check(EVERY_REFUSAL_HAS_A_CAUSE, cause, () -> attempt + " for " + subject);
  }

  /**
   * Whether a lock on the principal, its key or the device may explain this refusal, which any of
   * these requests may have earned.
   */
  boolean mayBeLocked(
      Attempt<?> refusal, History.Mint mint, List<? extends Attempt<?>> requests, long index) {
    String principal = mint.signIn().principal();
    Stream<Subject> subjects =
        refusal.outcome() == DEVICE_LOCKED
            ? Stream.of(Subject.device(mint.device().name()))
            : Stream.of(Subject.principal(principal), Population.keyOf(principal).subject());
    Set<Region> concerned = homesOf(mint, views(refusal).to());
    requests.forEach(it -> concerned.add(it.server().region()));
    if (refusal == mint.attempt() && isAtADrainedRegion(refusal)) {
      concerned.addAll(Region.ALL); // Its host stands in, or the third region for that host.
    }
    return subjects.anyMatch(
        it -> revocations.mayLock(it, index, refusal.endedMs(), mayBind(refusal, concerned)));
  }

  private boolean isAtADrainedRegion(Attempt<?> request) {
    Region region = request.server().region();
    return !homes().of(region.label(), views(request)).equals(Set.of(region));
  }

  /** The regions that may have kept the token, or anything of a box that has had its record. */
  private Set<Region> homesOf(History.Mint mint, long index) {
    Stream<String> ofBoxes =
        world.history().boxes.stream()
            .filter(box -> box.names().contains(mint.device().name()))
            .flatMap(box -> box.records().stream())
            .map(Device::region);
    return Stream.concat(Stream.of(mint.holder()), ofBoxes)
        .flatMap(region -> homes().of(region, new Span(0, index)).stream())
        .collect(toCollection(HashSet::new));
  }

  /** The same for a sign-in. */
  boolean mayBeLocked(Attempt<?> signIn, String principal, long index) {
    return Stream.of(Subject.principal(principal), Population.keyOf(principal).subject())
        .anyMatch(it -> revocations.mayLock(it, index, signIn.endedMs(), mayBind(signIn)));
  }

  Predicate<LockHere> mayBind(Attempt<?> signIn) {
    return mayBind(signIn, Set.of(signIn.server().region()));
  }

  /** Another region's local lock binds these only once it is saved, or has followed a device. */
  private Predicate<LockHere> mayBind(Attempt<?> request, Set<Region> regions) {
    var locks = new LocalLockCheck(world);
    return lock ->
        lock.isSettledUpTo(views(request).to())
            || regions.stream()
                .anyMatch(it -> it == lock.region || locks.mayHaveFollowed(lock, it));
  }

  /** The true time at which a correct clock shows this. */
  long trueMs(long wallMs) {
    return wallMs - world.scheduler().wallMs() + world.scheduler().nowMs();
  }

  /** The server lacked a flood that was saved, or had only just got it. */
  private boolean isInAFlood(Attempt<?> attempt) {
    return world.history().changes.stream()
        .filter(change -> change.marks.size() >= Checker.FLOOD_MARKS && change.saved() != null)
        .anyMatch(
            flood ->
                flood.firstSentMs() <= attempt.beganMs()
                    && (attempt.markIndex() < flood.index()
                        || attempt.beganMs() < flood.saved().endedMs() + ROUND_MS));
  }
}
