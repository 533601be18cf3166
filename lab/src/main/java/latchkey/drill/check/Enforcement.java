package latchkey.drill.check;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import latchkey.drill.history.Answer;

/**
 * Holds the cluster to the marks that it was seen to enforce, even where P6 sets no deadline: in a
 * cut region (P9), and for a change whose outcome stayed unknown (P8).
 */
final class Enforcement {
  /** What was seen of the marks of one change that was never reported saved. */
  private static final class Sightings {
    long firstDenialUs = Times.NEVER;
    final Map<Integer, Request> lastPermitByRegion = new HashMap<>();
  }

  private final Cluster cluster;
  private final Judge judge;
  private final Map<Submission, Sightings> unsettled = new LinkedHashMap<>();

  Enforcement(Cluster cluster, Judge judge) {
    this.cluster = cluster;
    this.judge = judge;
  }

  /** Takes the commands of one login whose answers depended on its marks alone. */
  void check(Revocation revocation, List<Request> commands) {
    long firstDenialUs =
        commands.stream()
            .filter(command -> command.answer() == Answer.NO)
            .mapToLong(command -> command.when().toUs())
            .reduce(Times.NEVER, Math::min);
    for (var command : commands) {
      boolean pastDeadline =
          cluster.deadlineUs(command, revocation.savedUs()) < command.when().fromUs();
      if (!pastDeadline
          && cluster.servers.restartedDuring(
              command.timed().server(), new Span(firstDenialUs, command.when().toUs()))) {
        judge.test(
            Check.P9,
            command,
            command.answer() == Answer.NO,
            "a restart lifted a mark that the region had enforced");
      }
    }
    var only = revocation.only();
    if (only != null && !only.isSaved()) {
      var seen = unsettled.computeIfAbsent(only, _ -> new Sightings());
      seen.firstDenialUs = Math.min(seen.firstDenialUs, firstDenialUs);
      commands.stream()
          .filter(command -> command.answer() == Answer.YES)
          .forEach(
              permit ->
                  seen.lastPermitByRegion.merge(
                      permit.region(),
                      permit,
                      (one, other) -> one.when().fromUs() > other.when().fromUs() ? one : other));
    }
  }

  /**
   * One enforced mark shows that its change was saved by then, and so binds all its other marks.
   */
  void finish() {
    unsettled
        .values()
        .forEach(
            seen -> {
              if (seen.firstDenialUs == Times.NEVER) {
                return;
              }
              var late =
                  seen.lastPermitByRegion.values().stream()
                      .filter(
                          permit ->
                              cluster.deadlineUs(permit, seen.firstDenialUs)
                                  < permit.when().fromUs())
                      .findAny();
              judge
                  .findings()
                  .test(
                      Check.P8,
                      late.isEmpty(),
                      () ->
                          judge
                              .evidence()
                              .of(
                                  late.orElseThrow(),
                                  "its change half applied, being enforced at "
                                      + Times.text(seen.firstDenialUs)));
            });
  }
}
