package latchkey.drill.workload;

import java.util.List;
import java.util.Optional;

/**
 * A workload file, already scaled. The components are its keys, which docs/internals/drills.md
 * explains.
 */
public record Workload(
    String name,
    long seed,
    double scale,
    double durationS,
    double warmupS,
    Fleet fleet,
    List<Double> regionShare,
    double sessionsPerS,
    RateCurve rateCurve,
    double automationShare,
    LogNormal commandsPerSession,
    LogNormal commandGapMs,
    List<Command> commands,
    double deviceSkew,
    double principalSkew,
    ProtocolShare protocolShare,
    double singleConnectShare,
    double spreadShare,
    double noStopShare,
    double jumpHostShare,
    double standInShare,
    Optional<Double> deadTimeS,
    double accountingShare,
    double crossRegionShare,
    Retransmit retransmit,
    double tokenReuseShare,
    double codeSignInsPerS,
    double codeReplayShare,
    double revocationsPerS,
    List<Fault> faults) {

  /** Regions are named by their position, from 0. */
  public static final int REGIONS = 3;

  public double peakSessionsPerS() {
    return sessionsPerS * rateCurve.max();
  }

  public record Fleet(int devices, int engineers, int jobs, int standingMarks) {}

  public record Command(String line, double weight) {}

  public record ProtocolShare(double tacacsAscii, double tacacsPap, double radius) {}

  public record Retransmit(double share, double withinMs, double otherServerShare) {}
}
