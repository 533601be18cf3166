package latchkey.simulation.check;

import static latchkey.simulation.check.Conditions.CLOCK_SLACK_MS;

import java.util.List;
import java.util.stream.Stream;
import latchkey.model.credentials.JobKey;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Poller;
import latchkey.simulation.world.World;

/** P19: a service's password works only from its addresses, until it expires or is revoked. */
public final class ServiceCheck {
  /** What must hold of every request of a service's. */
  public enum Rule {
    IT_WORKS_ONLY_FROM_ITS_ADDRESSES,
    IT_EXPIRES,
    A_REVOKED_ONE_OPENS_NOTHING,
    A_REVOKED_ONES_SHELL_IS_DENIED,
    A_GOOD_ONE_IS_NOT_REFUSED
  }

  private final Judge judge;
  private final World world;
  private final Truth truth;
  private final RuleTally tally;

  ServiceCheck(Judge judge, RuleTally tally) {
    this.judge = judge;
    world = judge.world();
    truth = judge.truth();
    this.tally = tally;
  }

  void checkHistory(Poller poller) {
    for (Poller.Visit visit : poller.visits) {
      Attempt<?> login = visit.login();
      judge.served(login, visit.box().record().region(), visit);
      judge.ceiling(login, visit);
      if (!visit.isFromHome()) {
        tally.deny(Rule.IT_WORKS_ONLY_FROM_ITS_ADDRESSES, login);
      } else if (login.beganMs() > visit.password().expiresAtMs() + CLOCK_SLACK_MS) {
        tally.deny(Rule.IT_EXPIRES, login);
      } else if (login.endedMs() < visit.password().expiresAtMs() - CLOCK_SLACK_MS) {
        checkServed(visit, login);
      }
      checkMarks(Rule.A_REVOKED_ONE_OPENS_NOTHING, visit, login);
    }
    for (Poller.Command command : poller.commands) {
      CommandCheck.checkAnswered(judge, command.attempt(), command);
      judge.served(command.attempt(), command.visit().box().record().region(), command);
      judge.ceiling(command.attempt(), command);
      checkMarks(Rule.A_REVOKED_ONES_SHELL_IS_DENIED, command.visit(), command.attempt());
      checkServed(command.visit(), command.attempt());
    }
  }

  private void checkMarks(Rule rule, Poller.Visit visit, Attempt<?> attempt) {
    long binding = truth.bindingIndex(attempt, attempt.endedMs());
    if (ending(visit.password()).stream()
        .anyMatch(it -> it.saved() != null && it.index() <= binding)) {
      tally.deny(rule, attempt);
    }
  }

  private void checkServed(Poller.Visit visit, Attempt<?> attempt) {
    if (attempt.outcome().isDecided()
        && attempt.outcome() != Outcome.STALE
        && giving(visit.password()).index() <= attempt.markIndex()
        && ending(visit.password()).stream().allMatch(it -> it.firstSentMs() > attempt.endedMs())) {
      tally.require(Rule.A_GOOD_ONE_IS_NOT_REFUSED, attempt.outcome().isYes(), attempt);
    }
  }

  /** A password is used only once that has been saved. */
  private Change giving(Poller.Password password) {
    return world.history().changes.stream()
        .filter(
            it ->
                it.saved() != null
                    && passwordsIn(it).anyMatch(keys -> keys.contains(password.stored())))
        .findFirst()
        .orElseThrow();
  }

  /** The changes are made one after another, so their order is that of their indexes. */
  private List<Change> ending(Poller.Password password) {
    List<Change> all = world.history().changes;
    List<Subject> subjects = List.of(password.secret().subject(), Subject.principal(Poller.NAME));
    return all.subList(all.indexOf(giving(password)), all.size()).stream()
        .filter(
            it ->
                it.marks.stream().anyMatch(mark -> subjects.contains(mark.subject()))
                    || passwordsIn(it).anyMatch(keys -> !keys.contains(password.stored())))
        .toList();
  }

  private static Stream<List<JobKey.Stored>> passwordsIn(Change change) {
    return change.edits.stream()
        .filter(Edit.PutKeys.class::isInstance)
        .map(it -> ((Edit.PutKeys) it).keys());
  }
}
