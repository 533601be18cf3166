package latchkey.drill.load.plan;

import static latchkey.drill.history.Clock.SECOND;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import latchkey.drill.workload.Workload;

/**
 * How one device is set up. Every thread that plays it draws the same.
 *
 * @param spreads whether it asks any server, and keeps to none
 * @param servers draws its servers
 */
public record Habits(
    long timeoutUs,
    boolean spreads,
    boolean singleConnect,
    boolean sendsStops,
    RandomGenerator servers) {
  public static Habits of(Workload workload, int position) {
    var random = new SplittableRandom(workload.seed() * 1_000_000_007 + position).split();
    long timeoutUs = random.nextInt(3, 6) * SECOND;
    boolean spreads = random.nextDouble() < workload.spreadShare();
    boolean singleConnect = random.nextDouble() < workload.singleConnectShare() && !spreads;
    boolean sendsStops = random.nextDouble() >= workload.noStopShare();
    return new Habits(timeoutUs, spreads, singleConnect, sendsStops, random);
  }
}
