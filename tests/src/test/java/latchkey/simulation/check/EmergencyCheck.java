package latchkey.simulation.check;

import static latchkey.simulation.check.Conditions.CLOCK_SLACK_MS;
import static latchkey.simulation.check.Conditions.HEAL_MS;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.credentials.SignIn;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.History;
import latchkey.simulation.world.OnCall;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/** P18, by what the network and the processes really went through. */
public final class EmergencyCheck {
  /** What must hold of every emergency request. */
  public enum Rule {
    A_SIGNATURE_WORKS_ONCE_AT_ITS_SERVER,
    A_CONNECTED_REGION_SIGNS_NOBODY_IN,
    A_SERVER_THAT_HAS_BEEN_CURRENT_REFUSES_IT,
    THE_HEAL_ENDS_IT_FOR_GOOD,
    IT_WORKS_ONLY_IN_ITS_REGION,
    IT_HAS_ONLY_EMERGENCY_GRANTS,
    MARKS_BIND_IT,
    PAST_THE_CEILING_IT_NEEDS_TWO_PEOPLE,
    ONE_PERSON_EXTENDS_NOTHING,
    A_CALM_CUT_SERVES_IT,
    AN_EXTENSION_SERVES_IT
  }

  /** How long a witness may still take a request that its server has given up. */
  private static final long LATE_REQUEST_MS = 10_000;

  /** The witness may have taken a request that ended so. */
  private static final Set<Outcome> IN_DOUBT =
      Set.of(Outcome.UNKNOWN_OUTCOME, Outcome.NO_AUDIT, Outcome.NO_ANSWER);

  private static final long LAST_LEASE_MS = 2000;

  private final World world;
  private final Truth truth;
  private final Judge judge;
  private final ServerWatch servers;
  private final OnCall onCall;
  private final RuleTally tally;

  EmergencyCheck(Judge judge, ServerWatch servers, OnCall onCall, RuleTally tally) {
    world = judge.world();
    truth = judge.truth();
    this.judge = judge;
    this.servers = servers;
    this.onCall = onCall;
    this.tally = tally;
  }

  void checkHistory() {
    onCall.signIns.forEach(this::check);
    onCall.extensions.forEach(this::check);
    onCall.history.mints.forEach(mint -> checkUse(mint.attempt(), mint));
    onCall.history.logins.forEach(
        login -> login.copies.forEach(copy -> checkUse(copy, login.mint())));
    for (OnCall.Command command : onCall.commands) {
      CommandCheck.checkAnswered(judge, command.attempt(), command);
      if (command.text().equals(OnCall.REPAIR)) {
        checkUse(command.attempt(), command.shell().mint());
        checkServed(command.attempt(), command.shell().mint());
      } else {
        checkDecided(command.attempt(), command.shell().mint());
        tally.deny(Rule.IT_HAS_ONLY_EMERGENCY_GRANTS, command.attempt());
      }
    }
  }

  private void check(OnCall.KeySignIn signIn) {
    Attempt<?> attempt = signIn.attempt();
    OnCall.Proof proof = signIn.proof();
    judge.served(attempt, attempt.server().region().label(), signIn);
    if (attempt.server() != proof.by()
        || signIn.run() != proof.run()
        || onCall.signIns.stream()
            .anyMatch(
                it ->
                    !it.equals(signIn)
                        && it.proof().equals(proof)
                        && it.attempt().outcome().isYes())) {
      tally.deny(Rule.A_SIGNATURE_WORKS_ONCE_AT_ITS_SERVER, attempt);
    }
    if (conditionsOf(attempt)
            .confirming
            .heldThroughout(attempt.beganMs() - HEAL_MS, attempt.endedMs())
        || servers
            .current(attempt.server())
            .heldThroughout(attempt.beganMs() - 1, attempt.endedMs())) {
      tally.deny(Rule.A_CONNECTED_REGION_SIGNS_NOBODY_IN, attempt);
    }
  }

  private void check(OnCall.Extend request) {
    Attempt<?> attempt = request.attempt();
    judge.served(attempt, attempt.server().region().label(), request);
    if (attempt.outcome() == Outcome.SAVED) {
      tally.require(
          Rule.ONE_PERSON_EXTENDS_NOTHING,
          requestsIn(attempt.server().region())
              .anyMatch(it -> mayPair(it, request) || mayPair(request, it)),
          attempt);
    }
  }

  /** Where an ordinary request would be owed a decision. */
  private void checkDecided(Attempt<?> use, History.Mint mint) {
    judge.served(use, mint.device().region(), mint);
  }

  private void checkUse(Attempt<?> use, History.Mint mint) {
    checkDecided(use, mint);
    Attempt<?> signedIn = attemptOf(mint.signIn());
    Conditions conditions = conditionsOf(signedIn);
    if (!isAtHome(use, mint)) {
      tally.deny(Rule.IT_WORKS_ONLY_IN_ITS_REGION, use);
    }
    if (hasHealed(conditions, signedIn.endedMs(), use)) {
      tally.deny(Rule.THE_HEAL_ENDS_IT_FOR_GOOD, use);
    }
    if (hasBeenCurrent(signedIn.endedMs(), use)) {
      tally.deny(Rule.A_SERVER_THAT_HAS_BEEN_CURRENT_REFUSES_IT, use);
    }
    long binding = truth.bindingIndex(use, use.endedMs());
    if (marksOn(mint.signIn()).stream()
        .anyMatch(
            it ->
                it.saved() != null
                    && mint.signIn().epoch() < it.index()
                    && it.index() <= binding)) {
      tally.deny(Rule.MARKS_BIND_IT, use);
    }
    if (conditions.pastCeiling.heldThroughout(use.beganMs(), use.endedMs())
        && !mayBeExtended(signedIn.server().region(), use)) {
      tally.deny(Rule.PAST_THE_CEILING_IT_NEEDS_TWO_PEOPLE, use);
    }
  }

  /** A command of a sign-in that no mark can have hit, in a cut that has gone on since. */
  private void checkServed(Attempt<?> command, History.Mint mint) {
    Attempt<?> signedIn = attemptOf(mint.signIn());
    Conditions conditions = conditionsOf(signedIn);
    if (!isAtHome(command, mint)
        || !conditions.cutOff.heldThroughout(signedIn.sentMs() - HEAL_MS / 2, command.endedMs())
        || !conditions.calm.heldThroughout(
            command.sentMs() - HEAL_MS, command.endedMs() + Checker.SAMPLING_MS)
        || marksOn(mint.signIn()).stream().anyMatch(it -> it.firstSentMs() <= command.endedMs())) {
      return;
    }
    long ceilingMs = world.settings().stalenessCeiling().toMillis();
    if (isSurelyExtended(conditions, command)) {
      tally.require(Rule.AN_EXTENSION_SERVES_IT, command.outcome().isYes(), command);
    } else if (conditions.confirming.lastHeldFor(HEAL_MS, command.endedMs())
        > command.endedMs() - ceilingMs + HEAL_MS) {
      tally.require(Rule.A_CALM_CUT_SERVES_IT, command.outcome().isYes(), command);
    }
  }

  private boolean mayBeExtended(Region region, Attempt<?> use) {
    List<OnCall.Extend> possible =
        requestsIn(region)
            .filter(it -> it.attempt().beganMs() <= use.endedMs())
            .filter(it -> !hasHealed(truth.of(region), takenByMs(it), use))
            .filter(it -> !hasBeenCurrent(takenByMs(it), use))
            .toList();
    return possible.stream()
        .anyMatch(
            first ->
                possible.stream()
                    .anyMatch(it -> mayPair(first, it) && use.beganMs() <= latestEndMs(first, it)));
  }

  /** Those that its witness may have taken, from people who have the right. */
  private Stream<OnCall.Extend> requestsIn(Region region) {
    return onCall.extensions.stream()
        .filter(it -> it.attempt().server().region() == region && it.attempt().wasTakenUp())
        .filter(it -> OnCall.mayExtend(it.by().signIn().principal()))
        .filter(it -> it.attempt().outcome().isYes() || IN_DOUBT.contains(it.attempt().outcome()));
  }

  /** Any request between the two has used the first, or taken its place. */
  private boolean mayPair(OnCall.Extend first, OnCall.Extend second) {
    long secondMs = second.attempt().beganMs();
    return !first.by().signIn().principal().equals(second.by().signIn().principal())
        && second.attempt().outcome() != Outcome.DONE
        && first.attempt().beganMs() <= takenByMs(second)
        && (first.attempt().outcome() != Outcome.SAVED || secondMs <= takenByMs(first))
        && requestsIn(second.attempt().server().region())
            .map(OnCall.Extend::attempt)
            .filter(it -> it.outcome().isYes())
            .noneMatch(it -> takenByMs(first) < it.beganMs() && it.endedMs() < secondMs);
  }

  private static long latestEndMs(OnCall.Extend first, OnCall.Extend second) {
    long forMs = Math.min(first.duration().toMillis(), second.duration().toMillis());
    return takenByMs(second) + forMs + 2 * CLOCK_SLACK_MS;
  }

  private static long takenByMs(OnCall.Extend request) {
    Attempt<?> attempt = request.attempt();
    return Math.min(attempt.endedMs(), Long.MAX_VALUE / 2)
        + (attempt.outcome().isYes() ? 0 : LATE_REQUEST_MS);
  }

  private boolean isSurelyExtended(Conditions conditions, Attempt<?> command) {
    long shortestMs =
        onCall.extensions.stream().mapToLong(it -> it.duration().toMillis()).min().orElse(0);
    return onCall.extensions.stream()
        .map(OnCall.Extend::attempt)
        .filter(it -> it.outcome() == Outcome.SAVED && conditionsOf(it) == conditions)
        .anyMatch(
            it ->
                it.endedMs() < command.sentMs()
                    && command.endedMs() < it.sentMs() + shortestMs - CLOCK_SLACK_MS
                    && conditions.cutOff.heldThroughout(
                        it.sentMs() - HEAL_MS / 2, command.endedMs()));
  }

  private static boolean hasHealed(Conditions conditions, long sinceMs, Attempt<?> use) {
    return conditions.confirming.lastHeldFor(HEAL_MS, use.beganMs()) - HEAL_MS > sinceMs;
  }

  /** A lease from before the cut may still be current just after it has begun. */
  private boolean hasBeenCurrent(long sinceMs, Attempt<?> use) {
    return servers.current(use.server()).lastHeldFor(0, use.beganMs() - 1)
        > sinceMs + LAST_LEASE_MS;
  }

  private boolean isAtHome(Attempt<?> use, History.Mint mint) {
    Region home = attemptOf(mint.signIn()).server().region();
    return use.server().region() == home && mint.device().region().equals(home.label());
  }

  private List<Change> marksOn(SignIn signIn) {
    List<Subject> subjects = List.of(signIn.subject(), Subject.principal(signIn.principal()));
    return world.history().changes.stream()
        .filter(it -> it.marks.stream().map(Mark::subject).anyMatch(subjects::contains))
        .toList();
  }

  private Attempt<?> attemptOf(SignIn signIn) {
    return onCall.signIns.stream()
        .map(OnCall.KeySignIn::attempt)
        .filter(it -> it.outcome().isYes() && it.value().signIn().equals(signIn))
        .findFirst()
        .orElseThrow();
  }

  private Conditions conditionsOf(Attempt<?> attempt) {
    return truth.of(attempt.server().region());
  }
}
