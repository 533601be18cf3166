package latchkey.simulation.check;

import static latchkey.simulation.check.Checker.SAMPLING_MS;
import static latchkey.simulation.check.Conditions.HEAL_MS;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.LineKind;
import latchkey.simulation.log.Group;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Move;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/**
 * What a shard may refuse once it has gone on from disks that nobody could show to be current. It
 * cannot tell a loss of power from a restore. Nothing here excuses a revoked shell.
 */
record Blackouts(Judge judge) {
  private record Outage(Region region, long fromMs, long toMs) {}

  /** Such a shard's first entry comes this soon after the group's first commit. */
  private static final long SLACK_MS = Conditions.CLOCK_SLACK_MS;

  /** In this time a shard tells the directory of its last entry, or hears of it again. */
  private static final long ASKING_MS = 3000;

  private static final Pattern MADE_FROM_A_MINUTE = Pattern.compile(".*[0-9]{11}");

  /** Whether the login's token may have been unspent at such a time, up to then. */
  boolean mayEndTheToken(Login login, long byMs) {
    long mintedMs = login.mint().attempt().beganMs();
    return outagesAt(login.mint().device(), byMs).anyMatch(it -> mintedMs <= it.toMs + SLACK_MS);
  }

  /** On a port of its own, a lost login may have replaced one from before the loss. */
  boolean mayBar(Login login, long byMs) {
    History.Mint mint = login.mint();
    String name = login.caller().user();
    return mayBar(mint, login.box(), name, byMs)
        || lossesAt(mint.device(), mint, name, byMs)
            .filter(loss -> mayBeBefore(mint, loss))
            .anyMatch(loss -> mayHaveAMarkSince(loss, login.principal(), login.box(), byMs));
  }

  /** Whether a shard may by then take a revoked shell that it has lost to have this name. */
  boolean mayBar(History.Mint mint, Box box, String name, long byMs) {
    String principal = mint.signIn().principal();
    return (mint.device().platform().lineKind() == LineKind.SHARED
            && lossesAt(mint.device(), mint, name, byMs)
                .anyMatch(loss -> mayHaveAMarkSince(loss, principal, box, byMs)))
        || judge
            .moves()
            .of(box, byMs)
            .filter(move -> move.kind != Move.Kind.NEW_ADDRESS)
            .anyMatch(move -> mayPassOnALoss(move, mint, name, byMs));
  }

  /**
   * Whether a stop with no start may have passed for that of a lost shell, and ended no rights. No
   * login keeps them past its expiry or its logout.
   */
  boolean mayKeepRights(Login login, LineHistory line, Attempt<?> request, long index) {
    Box box = login.box();
    return !box.hasOwnPorts()
        && !box.habits().sendsStarts()
        && line.unexpired(request.beganMs(), request.endedMs(), index)
            .anyMatch(
                it ->
                    lossesAt(it.mint().device(), it.mint(), it.caller().user(), request.endedMs())
                        .anyMatch(loss -> line.hasAStopBetween(loss.toMs, request.endedMs())));
  }

  private boolean mayHaveAMarkSince(Outage loss, String principal, Box box, long byMs) {
    long currentMs = judge.truth().of(loss.region).confirming.lastHeldFor(HEAL_MS, loss.toMs);
    long index = currentMs < 0 ? 0 : judge.truth().dueIndex(loss.region, currentMs, currentMs);
    long keptMs = judge.world().settings().markLifetime().toMillis();
    return judge.revocations().mayConcern(principal, box, index, byMs)
        || byMs >= Math.max(0, currentMs - ASKING_MS) + keptMs;
  }

  /** A move revokes all that the old home may have, up to the end of its hand-over. */
  private boolean mayPassOnALoss(Move move, History.Mint mint, String name, long byMs) {
    return move.boxes.stream()
        .flatMap(box -> box.records().stream())
        .flatMap(record -> lossesAt(record, mint, name, byMs))
        .anyMatch(loss -> judge.truth().mayAwaitItsHandOver(move, loss.toMs));
  }

  /** Those that may hide a shell of this name. No such shell has a name from after its loss. */
  private Stream<Outage> lossesAt(Device device, History.Mint mint, String name, long byMs) {
    return outagesAt(device, byMs)
        .filter(outage -> !isAPlainLossOfPower(outage))
        .filter(outage -> !MADE_FROM_A_MINUTE.matcher(name).matches() || mayBeBefore(mint, outage));
  }

  /** A shard counts a loss only once it has asked the directory. */
  private boolean mayBeBefore(History.Mint mint, Outage loss) {
    return judge.truth().peace.lastHeldFor(HEAL_MS, mint.attempt().sentMs()) < loss.toMs;
  }

  /** The other regions saw the shard up to its last entry, and were there to say so. */
  private boolean isAPlainLossOfPower(Outage outage) {
    long struckMs = judge.truth().peace.lastHeldFor(ASKING_MS, outage.toMs);
    return outage.fromMs <= struckMs + SAMPLING_MS
        && judge.truth().isOnlyDown(outage.region, struckMs, outage.toMs + ASKING_MS);
  }

  /** Those of its home shard. A growth passes a sender's doubts on. */
  private Stream<Outage> outagesAt(Device device, long byMs) {
    World world = judge.world();
    Stream<List<Member>> homes =
        world.grownLayout().equals(world.layout())
            ? Stream.of(world.homeOf(device))
            : world.groups().stream()
                .filter(group -> !group.equals(world.directory()))
                .filter(group -> group.getFirst().region().label().equals(device.region()));
    return homes.map(List::getFirst).flatMap(Blackouts::outagesOf).filter(it -> it.toMs <= byMs);
  }

  private static Stream<Outage> outagesOf(Member member) {
    List<Group.Restart> restarts = member.group().restartsInDoubt();
    return restarts.stream().map(it -> new Outage(member.region(), it.lastCommitMs(), it.atMs()));
  }
}
