package latchkey.simulation.check;

import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.Settings;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.World;

/**
 * What a shard may refuse once it has gone on from disks that nobody could show to be current. It
 * cannot tell a loss of power from a restore. Nothing here excuses a revoked shell.
 */
record Blackouts(Judge judge) {
  /** Such a shard's first entry comes this soon after the group's first commit. */
  private static final long SLACK_MS = Conditions.CLOCK_SLACK_MS;

  /** Whether the login's token may have been unspent at such a time, up to then. */
  boolean mayEndTheToken(Login login, long byMs) {
    long mintedMs = login.mint().attempt().beganMs();
    return timesAt(login.mint().device())
        .anyMatch(atMs -> mintedMs <= atMs + SLACK_MS && atMs <= byMs);
  }

  /** Whether a shard may by then take the principal to have a revoked shell that it has lost. */
  boolean mayBar(String principal, Box box, long byMs) {
    boolean hasMoved = judge.moves().of(box, byMs).findAny().isPresent();
    Stream<String> regions =
        judge.world().history().mints.stream()
            .filter(mint -> hasMoved || box.hasHad(mint.device()))
            .map(mint -> mint.device().region())
            .distinct();
    return regions.flatMap(this::timesIn).anyMatch(atMs -> atMs <= byMs)
        && (hasMoved
            || judge.revocations().mayConcern(principal, box, 0, byMs)
            || byMs >= judge.world().settings().markLifetime().toMillis());
  }

  /**
   * Whether a stop with no start may have passed for that of a lost shell, and ended no rights. No
   * login keeps them past its expiry.
   */
  boolean mayKeepRights(Login login, LineHistory line, Attempt<?> request) {
    Settings settings = judge.world().settings();
    long longestMs =
        settings.tokenLifetime().plus(settings.loginLifetime()).toMillis() + 2 * SLACK_MS;
    return !login.box().hasOwnPorts()
        && !login.box().habits().sendsStarts()
        && timesAt(login.mint().device()).anyMatch(atMs -> atMs <= request.endedMs())
        && line.logins.stream()
            .filter(it -> it.firstSentMs() <= request.endedMs())
            .anyMatch(it -> request.beganMs() - longestMs <= it.mint().attempt().endedMs());
  }

  /** Those of its home shard. A growth passes a sender's doubts on. */
  private Stream<Long> timesAt(Device device) {
    World world = judge.world();
    return world.grownLayout().equals(world.layout())
        ? world.homeOf(device).getFirst().group().restartsInDoubtMs().stream()
        : timesIn(device.region());
  }

  private Stream<Long> timesIn(String region) {
    return judge.world().groups().stream()
        .filter(group -> !group.equals(judge.world().directory()))
        .map(group -> group.getFirst())
        .filter(member -> member.region().label().equals(region))
        .flatMap(member -> member.group().restartsInDoubtMs().stream());
  }
}
