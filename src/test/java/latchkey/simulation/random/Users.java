package latchkey.simulation.random;

import static latchkey.simulation.world.Population.ENGINEERS;
import static latchkey.simulation.world.Population.JOBS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.model.Device;
import latchkey.server.SignIns.SignedIn;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Accounting;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;

/** Engineers and jobs who sign in, devices that resend, and thieves who replay codes and tokens. */
final class Users {
  private static final int FAR_OFF_STEPS = 1000;
  private static final int TRIES = 4;

  private final Stage stage;
  private final Scheduler chance;
  private final History history;
  private final boolean crowded;
  private final boolean sharesLines;
  private final Map<String, Accounting> accounting = new HashMap<>();
  private final List<SignedIn> signIns = new ArrayList<>();
  private final List<Shell> opened = new ArrayList<>();
  private final List<Shell> typing = new ArrayList<>();
  private final Set<String> busyPorts = new HashSet<>();

  /**
   * @param crowded shells share lines even if they outlive their logins, and devices' records
   *     differ
   */
  Users(Stage stage, boolean crowded) {
    this.crowded = crowded;
    this.stage = stage;
    chance = stage.chance;
    history = stage.history;
    sharesLines = crowded || stage.world.settings().loginLifetime().toHours() > 0;
  }

  void start() {
    stage.repeat(900, () -> keep(history.signIn(stage.anyServer(), chance.oneOf(JOBS)), () -> {}));
    stage.repeat(3000, this::typeACode);
    stage.repeat(400, this::mint);
    stage.repeat(10_000, this::stampede);
  }

  /** Every shell that has opened, oldest first. */
  List<Shell> opened() {
    return opened;
  }

  private void typeACode() {
    int steps = chance.oneIn(8) ? FAR_OFF_STEPS : chance.random().nextInt(-1, 2);
    History.Code code = stage.world.code(chance.oneOf(ENGINEERS), steps);
    signIn(code, TRIES);
    if (chance.oneIn(2)) {
      var stolen = new History.Code(code.engineer(), code.step(), history.nextNumber());
      stage.later(chance.between(1, 20_000) - 1, () -> signIn(stolen, 1));
    }
  }

  private void signIn(History.Code code, int tries) {
    var attempt = history.signIn(stage.anyServer(), code);
    keep(
        attempt,
        () -> {
          if (tries > 1 && (!attempt.outcome().isDecided() || chance.oneIn(5))) {
            stage.later(chance.between(10, 3000), () -> signIn(code, tries - 1));
          }
        });
  }

  private void keep(Attempt<SignedIn> attempt, Runnable next) {
    attempt.then(
        Stage.PATIENCE_MS,
        () -> {
          if (attempt.outcome().isYes()) {
            signIns.add(attempt.value());
          }
          next.run();
        });
  }

  private void mint() {
    if (signIns.isEmpty()) {
      return;
    }
    Device device = Population.device(chance.oneOf(Region.ALL), chance.oneOf(Operators.MARKABLE));
    SignedIn signedIn = stage.recent(signIns, chance.oneIn(8) ? signIns.size() : 5);
    History.Mint mint = history.mint(stage.serverFor(device), signedIn, device);
    mint.attempt()
        .then(
            Stage.PATIENCE_MS,
            () -> {
              if (mint.attempt().outcome().isYes()) {
                type(mint);
              }
            });
  }

  /** A port takes its tokens in the order of their minting, as one person's terminal does. */
  private void type(History.Mint mint) {
    if (chance.oneIn(5)) {
      stage.later(chance.between(100, 30_000), () -> typeElsewhere(mint));
      return;
    }
    String port = freePort(mint.device());
    String address = sharesLines ? "jump-host" : "desk-" + history.nextNumber();
    Shell shell = history.shell(stage.serverFor(mint.device()), mint, port, address);
    if (crowded) {
      shell.setAccounting(
          accounting.computeIfAbsent(
              mint.device().name(), _ -> chance.oneOf(List.of(Accounting.values()))));
    }
    redeem(shell, TRIES);
    if (chance.oneIn(3)) {
      stage.later(chance.between(1, 30_000) - 1, () -> typeElsewhere(mint));
    }
  }

  private void typeElsewhere(History.Mint mint) {
    String place = "elsewhere-" + history.nextNumber();
    redeem(history.shell(stage.anyServer(), mint, place, place), TRIES);
  }

  private void redeem(Shell shell, int tries) {
    var copy = shell.redeemAt(stage.serverFor(shell.mint().device()));
    if (chance.oneIn(2)) {
      stage.later(chance.between(1, 58_000) - 1, () -> shell.redeemAt(stage.anyServer()));
    }
    copy.then(
        Stage.PATIENCE_MS,
        () -> {
          if (copy.outcome().isYes()) {
            opened.add(shell);
            typing.add(shell);
            shell.startAt(stage.serverFor(shell.mint().device()));
            run(shell, (int) chance.between(2, 60));
          } else if (!copy.outcome().isDecided() && tries > 1) {
            stage.later(0, () -> redeem(shell, tries - 1));
          } else {
            if (copy.outcome().isDecided()) {
              stage.later(chance.between(1000, 58_000), () -> shell.redeemAt(stage.anyServer()));
            }
            release(shell);
          }
        });
  }

  /** A shell goes on typing after a denial, and some never send a stop record. */
  private void run(Shell shell, int commands) {
    if (commands > 0) {
      shell.runAt(stage.serverFor(shell.mint().device()), "show version");
      stage.later(chance.between(50, 3000), () -> run(shell, commands - 1));
      return;
    }
    typing.remove(shell);
    if (!chance.oneIn(6)) {
      stop(shell, TRIES);
    }
    release(shell);
  }

  /** As when every device fails over to one server, which then reads many lines at once. */
  private void stampede() {
    Server server = stage.anyServer();
    typing.forEach(shell -> shell.runAt(server, "show version"));
  }

  private void stop(Shell shell, int tries) {
    var stop = shell.stopAt(stage.serverFor(shell.mint().device()));
    stop.then(
        Stage.PATIENCE_MS,
        () -> {
          if (tries > 1 && (!stop.outcome().isYes() || chance.oneIn(4))) {
            stage.later(chance.between(1, 3000), () -> stop(shell, tries - 1));
          }
        });
  }

  private String freePort(Device device) {
    int number = 0;
    while (!busyPorts.add(device.name() + " tty" + number)) {
      number++;
    }
    return "tty" + number;
  }

  private void release(Shell shell) {
    busyPorts.remove(shell.mint().device().name() + " " + shell.asker().port());
  }
}
