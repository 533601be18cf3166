package latchkey.simulation.random;

import java.util.List;
import latchkey.simulation.world.LineKey;
import latchkey.simulation.world.Listing;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Move;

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
    boolean isEmpty =
        boxes.stream()
            .flatMap(at -> at.busyShells().stream())
            .noneMatch(shell -> mayBeOnItsLine(shell.login(), listing));
    if (isEmpty && listing.hasTheLogin()) {
      for (int copies = stage.chance.oneIn(3) ? 2 : 1; copies > 0; copies--) {
        stage.later(stage.chance.between(1, 40_000) - 1, () -> close(listing));
      }
    }
  }

  /** During a swap of addresses, the record that was listed may already be the other box's. */
  private boolean mayBeOnItsLine(Login other, Listing listing) {
    Login seen = listing.login();
    boolean mayBeSwapped =
        other.box() != seen.box()
            && stage.history.moves.stream()
                .filter(move -> move.kind == Move.Kind.SWAP_ADDRESSES)
                .filter(move -> move.knownMs() >= listing.attempt().sentMs())
                .anyMatch(move -> move.boxes.containsAll(List.of(seen.box(), other.box())));
    return mayBeSwapped
        ? other.caller().user().equals(seen.caller().user())
            && other.caller().remoteAddress().equals(seen.caller().remoteAddress())
        : LineKey.of(other).equals(LineKey.of(seen));
  }

  private void close(Listing listing) {
    var close = listing.closeAt(stage.serverFor(listing.record()));
    close.then(
        Stage.PATIENCE_MS, () -> stage.tell("close the line of " + listing.login() + ": " + close));
  }
}
