package latchkey.simulation.random;

import java.util.List;
import latchkey.simulation.world.LineKey;
import latchkey.simulation.world.Listing;
import latchkey.simulation.world.Login;

/**
 * Honest admins: each lists a line, sees on the box that no shell is left there, and closes the
 * line. The close may be long on its way, and a copy of it longer.
 */
record Closers(Stage stage, List<Terminals> boxes) {
  void start() {
    if (stage.chance.oneIn(3)) {
      stage.repeat(stage.chance.between(500, 5000), this::list);
    }
  }

  private void list() {
    if (stage.isUpgraded() && !stage.opened.isEmpty()) {
      Login login = stage.chance.oneOf(stage.opened).login();
      Listing listing = Listing.of(login, stage.serverFor(login.box().record()));
      listing.attempt().then(Stage.PATIENCE_MS, () -> closeIfEmpty(listing));
    }
  }

  private void closeIfEmpty(Listing listing) {
    LineKey line = LineKey.of(listing.login());
    boolean isEmpty =
        boxes.stream()
            .flatMap(at -> at.busyShells().stream())
            .noneMatch(shell -> LineKey.of(shell.login()).equals(line));
    if (isEmpty && listing.hasTheLoginOnItsBox()) {
      for (int copies = stage.chance.oneIn(3) ? 2 : 1; copies > 0; copies--) {
        stage.later(stage.chance.between(1, 40_000) - 1, () -> close(listing));
      }
    }
  }

  private void close(Listing listing) {
    var close = listing.closeAt(stage.serverFor(listing.record()));
    close.then(
        Stage.PATIENCE_MS, () -> stage.tell("close the line of " + listing.login() + ": " + close));
  }
}
