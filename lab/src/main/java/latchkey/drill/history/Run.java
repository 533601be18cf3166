package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/**
 * The facts that every entry of a history refers to. All files of one run hold equal ones.
 *
 * @param scalePpm the scale in parts per million
 * @param startEpochUs the wall-clock time of time zero
 * @param durationUs when arrivals end; sessions then wind down, and last probes follow
 * @param commands the workload's command lines, followed by the line that probes use
 */
public record Run(
    String workload,
    long seed,
    long scalePpm,
    long startEpochUs,
    long warmupUs,
    long durationUs,
    Limits limits,
    List<String> regions,
    List<Server> servers,
    List<Principal> principals,
    List<Device> devices,
    List<String> commands) {

  public double scale() {
    return scalePpm / 1e6;
  }

  /**
   * The cluster's settings that bear on what a right answer is.
   *
   * @param rememberedShells 0 in a file from before it was recorded
   */
  public record Limits(
      long tokenLifetimeUs,
      long loginLifetimeUs,
      long signInLifetimeUs,
      long ceilingUs,
      @Since(6) int rememberedShells) {}

  /** A server process and the position of its region. */
  public record Server(String id, int region) {}

  /** An engineer or a job, and the lab role that it has on every device. */
  public record Principal(String name, boolean engineer, String role) {}

  /**
   * A device, its platform's name in the lab file, and the position of its home region.
   *
   * @param noFallback whether it runs a command only on a yes
   * @param singleConnect whether all its shells share one connection
   */
  public record Device(
      String name,
      String platform,
      int region,
      @Since(2) boolean noFallback,
      @Since(6) boolean singleConnect) {}
}
