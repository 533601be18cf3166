package latchkey.simulation.random;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.estate.Device;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.simulation.check.Canaries;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.Poller;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;

/** A service that tries all the passwords it ever had, while an admin rotates and revokes them. */
final class Polling {
  final Poller poller;
  private final Stage stage;
  private final Scheduler chance;
  private final Operators operators;
  private final List<Poller.Password> saved = new ArrayList<>();
  private final List<Poller.Visit> open = new ArrayList<>();

  Polling(Stage stage, Operators operators) {
    this.stage = stage;
    this.operators = operators;
    chance = stage.chance;
    poller = new Poller(stage.world);
  }

  void start() {
    rotate();
    stage.repeat(700, this::logIn);
    stage.repeat(300, this::runACommand);
  }

  private void rotate() {
    Poller.Password next = poller.newPassword(chance.between(15_000, 120_000));
    var edits = saved.isEmpty() ? Poller.having(next) : Poller.having(saved.getLast(), next);
    send(Canaries.edits(stage.history, edits), () -> saved.add(next));
  }

  private void revoke() {
    Subject subject =
        chance.oneIn(3)
            ? Subject.principal(Poller.NAME)
            : stage.recent(saved, 2).secret().subject();
    send(Canaries.marks(stage.history, List.of(Mark.revoke(subject))), () -> {});
  }

  /** The next change is made only once this one is saved, or refused for good. */
  private void send(Change change, Runnable onceSaved) {
    operators.send(
        change,
        () -> {
          onceSaved.run();
          stage.later(chance.between(2000, 25_000), chance.oneIn(3) ? this::revoke : this::rotate);
        });
    retryIfRefused(change);
  }

  private void retryIfRefused(Change change) {
    stage.later(
        Stage.PATIENCE_MS,
        () -> {
          if (change.isRefused()) {
            rotate();
          } else if (change.saved() == null) {
            retryIfRefused(change);
          }
        });
  }

  private void logIn() {
    if (saved.isEmpty()) {
      return;
    }
    Device device = Population.device(chance.oneOf(Region.ALL), chance.oneOf(Population.PLATFORMS));
    String from = chance.oneIn(6) ? Poller.ELSEWHERE : Poller.HOME;
    Poller.Visit visit =
        poller.logIn(stage.serverFor(device), stage.recent(saved, 3), device, from);
    visit
        .login()
        .then(
            Stage.PATIENCE_MS,
            () -> {
              if (visit.login().outcome().isYes()) {
                open.add(visit);
              }
            });
  }

  private void runACommand() {
    if (!open.isEmpty()) {
      Poller.Visit visit = chance.oneOf(open);
      poller.run(stage.serverFor(visit.box().record()), visit);
    }
  }
}
