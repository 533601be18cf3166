package latchkey.simulation.random;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.model.Standing;
import latchkey.model.estate.Device;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.simulation.check.Canaries;
import latchkey.simulation.check.Checker;
import latchkey.simulation.check.RuleTally;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.History;
import latchkey.simulation.world.OnCall;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/**
 * One seed of engineers on call and a service, through long cuts and the faults of a {@link
 * RandomRun}.
 */
public final class EmergencyRun {
  private static final long FAULTS_MS = 180_000;

  private record Signed(SignedIn by, Region region) {}

  private final OnCall onCall = new OnCall();
  private final List<String> story = new ArrayList<>();
  private final List<Signed> signIns = new ArrayList<>();
  private final List<Shell> shells = new ArrayList<>();
  private final World world;
  private final Scheduler chance;
  private Stage stage;

  public EmergencyRun(long seed) {
    world = World.threeRegions(seed, Map.of("staleness_ceiling", seed % 2 == 0 ? "15s" : "4h"));
    chance = world.scheduler();
  }

  /** Throws at the first rule that fails, and otherwise adds how often each was tested. */
  public void run(RuleTally tally) {
    Change setUp = world.history().edits(OnCall.edits());
    setUp.sendTo(world.servers().getFirst()).awaitYes();
    world.history().changes.clear();
    var checker = new Checker(world);
    world.runFor(Duration.ofSeconds(12));
    stage = new Stage(world, FAULTS_MS, false, story);
    var operators = new Operators(stage, checker);
    var faults = new ArrayList<>(new NetworkFaults(stage, chance, world.network()).all());
    faults.addAll(new NodeFaults(stage, operators).all());
    var polling = new Polling(stage, operators);
    polling.start();
    cutsInTurn();
    stage.repeat(chance.between(3000, 60_000), () -> chance.oneOf(faults).run());
    stage.repeat(1500, this::signIn);
    stage.repeat(500, this::logIn);
    stage.repeat(100, this::runACommand);
    stage.repeat(chance.between(2000, 15_000), this::extend);
    stage.repeat(20_000, () -> revoke(operators));
    chance.runUntil(stage::isOver, 2 * FAULTS_MS);
    world.runFor(Duration.ofSeconds(30));
    try {
      checker.checkEmergencies(onCall, tally);
      checker.checkAService(polling.poller, tally);
    } catch (AssertionError broken) {
      throw new AssertionError(broken.getMessage() + '\n' + String.join("\n", story), broken);
    }
  }

  private void cutsInTurn() {
    long forMs = chance.between(5000, 70_000);
    stage.cutOff(chance.oneIn(3) ? Region.EAST : Region.WEST, forMs);
    stage.later(forMs + chance.between(100, 25_000), this::cutsInTurn);
  }

  /** Some proofs are sent again, late or to another server. */
  private void signIn() {
    List<Server> cut =
        world.servers().stream().filter(it -> it.status().standing() != Standing.CURRENT).toList();
    Server server = cut.isEmpty() ? stage.anyServer() : chance.oneOf(cut);
    Attempt<OnCall.Proof> proving = onCall.prove(server, chance.oneOf(OnCall.PEOPLE));
    onYes(
        proving,
        () -> {
          stage.later(
              chance.oneIn(4) ? chance.between(1, 40_000) : 0, () -> send(server, proving.value()));
          if (chance.oneIn(3)) {
            stage.later(
                chance.between(0, 20_000), () -> send(near(server.region()), proving.value()));
          }
        });
  }

  private void send(Server server, OnCall.Proof proof) {
    Attempt<SignedIn> attempt = onCall.send(server, proof);
    onYes(attempt, () -> signIns.add(new Signed(attempt.value(), server.region())));
  }

  private void logIn() {
    if (signIns.isEmpty()) {
      return;
    }
    Signed signed = anyOf(signIns);
    Region region = chance.oneIn(8) ? chance.oneOf(Region.ALL) : signed.region();
    Device device =
        Population.device(
            region, chance.oneIn(5) ? Platform.LINUX : chance.oneOf(Population.PLATFORMS));
    Server server = near(signed.region());
    History.Mint mint = onCall.history.mint(server, signed.by(), device, chance.oneIn(4));
    onYes(
        mint.attempt(),
        () ->
            stage.later(
                chance.oneIn(5) ? chance.between(1, 50_000) : 0, () -> redeem(mint, near(region))));
  }

  private void redeem(History.Mint mint, Server server) {
    String port = "tty" + onCall.history.nextNumber();
    Shell shell = onCall.history.shell(server, mint, port, Client.JUMP_HOST);
    onYes(shell.redeemAt(server), () -> shells.add(shell));
  }

  private void runACommand() {
    if (!shells.isEmpty()) {
      Shell shell = anyOf(shells);
      onCall.run(
          stage.serverFor(shell.mint().device()),
          shell,
          chance.oneIn(6) ? OnCall.ROUTINE : OnCall.REPAIR);
    }
  }

  private void extend() {
    if (!signIns.isEmpty()) {
      Signed signed = anyOf(signIns);
      onCall.extend(near(signed.region()), signed.by(), Duration.ofSeconds(chance.between(10, 20)));
    }
  }

  private void revoke(Operators operators) {
    if (!signIns.isEmpty()) {
      Subject subject = anyOf(signIns).by().signIn().subject();
      var mark = Mark.revoke(chance.oneIn(3) ? subject.owner() : subject);
      operators.send(Canaries.marks(stage.history, List.of(mark)), () -> {});
    }
  }

  private <T> T anyOf(List<T> all) {
    return stage.recent(all, chance.oneIn(4) ? all.size() : 5);
  }

  private Server near(Region region) {
    return stage.serverNear(region.label());
  }

  private static void onYes(Attempt<?> attempt, Runnable next) {
    attempt.then(
        3 * Stage.PATIENCE_MS,
        () -> {
          if (attempt.outcome().isYes()) {
            next.run();
          }
        });
  }
}
