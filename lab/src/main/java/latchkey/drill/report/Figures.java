package latchkey.drill.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import latchkey.drill.check.Cause;
import latchkey.drill.check.Check;
import latchkey.drill.check.EndedShells;
import latchkey.drill.check.Operation;
import latchkey.drill.check.Outcome;
import latchkey.drill.check.Span;
import latchkey.drill.check.Spans;
import latchkey.drill.check.Symptom;
import latchkey.drill.check.TimeToDeny;
import latchkey.drill.history.Lateness;
import latchkey.drill.history.Usage;
import latchkey.drill.workload.Fault;

/** The report's JSON. {@code docs/internals/checker.md} defines each field. */
record Figures(
    int version,
    String workload,
    long seed,
    double scale,
    double durationS,
    double warmupS,
    boolean passed,
    String verdict,
    List<String> failures,
    Map<String, Long> violations,
    Map<String, Long> checked,
    long barred,
    Sessions sessions,
    Logins logins,
    Map<String, Ended> endedShells,
    Map<String, Long> explainedDenials,
    Map<String, Served> operations,
    Denying timeToDenyMs,
    long longestGapMs,
    double restartToAnswerMaxMs,
    double healToReopenMaxMs,
    List<Flood> floods,
    Map<String, Double> cpuS,
    Map<String, Double> peakPssMb,
    double loadLatenessP99Ms,
    double loadLatenessMaxMs,
    long heldProbes,
    List<Overload> overloads,
    BySecond bySecond,
    List<Symptom> symptoms) {

  private static final int VERSION = 1;

  /** One operation after the warm-up; {@code unexplained} alone covers the whole run. */
  record Served(
      @JsonProperty("offered_per_s") double offeredPerS,
      @JsonProperty("answered_per_s") double answeredPerS,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs,
      @JsonProperty("worst_10s_p99_ms") double worstWindowP99Ms,
      FromSend fromSend,
      long denied,
      long timeouts,
      long unavailable,
      long unexplained) {

    static Served of(Timeline timeline, long unexplained) {
      var all = timeline.sum(timeline.measured());
      double seconds = Math.max(1, timeline.measured().count());
      return new Served(
          rounded(all.offered / seconds),
          rounded(all.answered / seconds),
          all.fromDue.percentileMs(50),
          all.fromDue.percentileMs(99),
          all.fromDue.percentileMs(99.9),
          all.fromDue.percentileMs(100),
          timeline.worstWindowP99Ms(),
          FromSend.of(all.fromSend),
          all.denied,
          all.timeouts,
          all.unavailable,
          unexplained);
    }
  }

  /** How long single tries took, which leaves out the load's lateness and earlier tries. */
  record FromSend(double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    static FromSend of(Waits waits) {
      return new FromSend(
          waits.percentileMs(50),
          waits.percentileMs(99),
          waits.percentileMs(99.9),
          waits.percentileMs(100));
    }
  }

  /** The sessions that were due after the warm-up. */
  record Sessions(long offered, long turnedAway, long completed, double completedShare) {
    static Sessions of(Completion sessions, Timeline mints) {
      long offered = Completion.sum(sessions.offered, mints.measured());
      long completed = Completion.sum(sessions.completed, mints.measured());
      return new Sessions(
          offered,
          Completion.sum(sessions.turnedAway, mints.measured()),
          completed,
          Math.floorDiv(completed * 10_000, Math.max(1, offered)) / 1e4);
    }
  }

  /** A time at which a region's CPUs were full. */
  record Overload(String region, double fromS, double toS) {
    static List<Overload> of(Measurements measured) {
      return measured.faults.stream()
          .filter(fault -> fault.action() == Fault.Action.OVERLOAD)
          .map(
              fault ->
                  new Overload(
                      measured.run.regions().get(fault.region()),
                      rounded(fault.beginUs() / 1e6),
                      rounded(Math.min(fault.undoneUs(), measured.run.durationUs()) / 1e6)))
          .toList();
    }
  }

  /** One figure for each second of the run, by when the session or the request was due. */
  record BySecond(
      List<Integer> sessionsOffered,
      List<Integer> sessionsCompleted,
      List<Integer> mintsHeldUp,
      List<Double> mintP99Ms,
      List<Double> authorizeMaxMs) {
    static BySecond of(Measurements measured) {
      return new BySecond(
          IntStream.of(measured.sessions.offered).boxed().toList(),
          IntStream.of(measured.sessions.completed).boxed().toList(),
          IntStream.of(measured.sessions.heldUp).boxed().toList(),
          waits(measured.timeline(Operation.MINT), 99),
          waits(measured.timeline(Operation.AUTHORIZE), 100));
    }

    private static List<Double> waits(Timeline timeline, double percent) {
      return DoubleStream.of(timeline.each(second -> second.fromDue.percentileMs(percent)))
          .boxed()
          .toList();
    }
  }

  /** One platform's good shells, and those of them that another credential's revocation ended. */
  record Ended(long good, long ended, double share) {
    static Map<String, Ended> of(Map<String, EndedShells> byPlatform) {
      var all = new LinkedHashMap<String, Ended>();
      byPlatform.forEach(
          (platform, it) ->
              all.put(platform, new Ended(it.good(), it.ended(), (double) it.ended() / it.good())));
      return all;
    }
  }

  /**
   * The offered load's logins, and the probes of shells that outlived theirs.
   *
   * @param numbered those under any name but the plain one
   */
  record Logins(long opened, long numbered, long revokedAndExpiredCases) {}

  /** The time to deny, and how much evidence each maximum rests on. */
  record Denying(
      double connectedMax,
      double afterHealMax,
      long connectedCases,
      long afterHealCases,
      int connectedServers,
      int afterHealServers) {
    static Denying of(TimeToDeny times) {
      var connected = times.connected();
      var afterHeal = times.afterHeal();
      return new Denying(
          connected.us() / 1e3,
          afterHeal.us() / 1e3,
          connected.cases(),
          afterHeal.cases(),
          connected.servers(),
          afterHeal.servers());
    }
  }

  /** One region's redemptions before a flood reached it, and while it reconciled. */
  record Flood(
      String region, double redeemP99BeforeMs, double redeemP99DuringMs, long redemptionsDuring) {
    static Flood of(String region, Timeline redemptions, Spans reconciling) {
      var before =
          redemptions.sum(
              redemptions.measured().takeWhile(second -> !touches(reconciling, second)));
      var during =
          redemptions.sum(redemptions.measured().filter(second -> touches(reconciling, second)));
      return new Flood(
          region, before.fromDue.percentileMs(99), during.fromDue.percentileMs(99), during.offered);
    }

    private static boolean touches(Spans spans, int second) {
      return spans.overlap(
          new Span(second * Timeline.SECOND_US, (second + 1) * Timeline.SECOND_US - 1));
    }
  }

  static Figures of(Measurements measured, Outcome outcome, Verdict verdict) {
    var run = measured.run;
    var findings = outcome.findings();
    var operations = new LinkedHashMap<String, Served>();
    measured.operations.forEach(
        (operation, timeline) ->
            operations.put(operation.key(), Served.of(timeline, findings.unexplained(operation))));
    var floods =
        IntStream.range(0, run.regions().size())
            .mapToObj(
                region ->
                    Flood.of(
                        run.regions().get(region),
                        measured.redemptions.get(region),
                        outcome.reconciling().get(region)))
            .filter(flood -> flood.redemptionsDuring() > 0)
            .toList();
    return new Figures(
        VERSION,
        run.workload(),
        run.seed(),
        run.scale(),
        run.durationUs() / 1e6,
        run.warmupUs() / 1e6,
        verdict.result() == Verdict.Result.PASSED,
        verdict.result().key(),
        verdict.failures(),
        byName(Check.values(), Check::key, findings::violations),
        byName(Check.values(), Check::key, findings::checked),
        findings.denials(Cause.BAR),
        Sessions.of(measured.sessions, measured.timeline(Operation.MINT)),
        new Logins(measured.logins, measured.numberedLogins, findings.revokedAndExpired()),
        Ended.of(findings.endedShells()),
        byName(Cause.values(), cause -> cause.name().toLowerCase(Locale.ROOT), findings::denials),
        operations,
        Denying.of(outcome.timeToDeny()),
        measured.longestGapMs(),
        outcome.restartToAnswerMaxUs() / 1e3,
        findings.healToReopenMaxUs() / 1e3,
        floods,
        byRole(measured.usage, Usage::cpuSeconds),
        byRole(measured.usage, Usage::peakPssMb),
        measured.lateness.stream().mapToInt(Lateness::p99Us).max().orElse(0) / 1e3,
        measured.lateness.stream().mapToInt(Lateness::maxUs).max().orElse(0) / 1e3,
        measured.heldProbes,
        Overload.of(measured),
        BySecond.of(measured),
        findings.symptoms());
  }

  private static <T> Map<String, Long> byName(
      T[] keys, Function<T, String> name, ToLongFunction<T> count) {
    var counts = new LinkedHashMap<String, Long>();
    for (var key : keys) {
      counts.put(name.apply(key), count.applyAsLong(key));
    }
    return counts;
  }

  /** The standard roles are always there, as 0 where they ran on other machines. */
  private static Map<String, Double> byRole(List<Usage> usage, ToDoubleFunction<Usage> figure) {
    var sums = new LinkedHashMap<String, Double>();
    List.of("server", "store", "directory", "load").forEach(role -> sums.put(role, 0.0));
    usage.forEach(used -> sums.merge(used.role(), figure.applyAsDouble(used), Double::sum));
    sums.replaceAll((_, sum) -> rounded(sum));
    return sums;
  }

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
