package latchkey.simulation.check;

import java.util.List;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Listing;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Shell;

/** When a listing may lack the login of a shell that is open. */
record Listings(Judge judge) {
  /** A record that was acknowledged reaches its shard within this time, if all is at peace. */
  private static final long BATCH_MS = 5000;

  boolean mayOmit(Shell shell, Listing listing) {
    Login login = shell.login();
    long nowMs = listing.attempt().endedMs();
    var lines = new Lines(judge, new Names(judge));
    boolean mayBeDropped = lines.isShortOfRoom() && lines.earliestEndMs(login) <= nowMs;
    return new Outages(judge).mayLose(login, nowMs)
        || maySeemStopped(shell)
        || (mayBeDropped && (listing.hasARowForItsShells() || !login.hasThePlainName()));
  }

  /** Another's stop passes for its own if it has the same task id, or if its start is unknown. */
  private boolean maySeemStopped(Shell shell) {
    Login login = shell.login();
    List<Shell> stopped =
        judge.world().history().logins.stream()
            .filter(other -> other.box() == login.box())
            .filter(other -> Lines.mayShare(other, login, login.mint().device()))
            .flatMap(other -> other.shells.stream())
            .filter(other -> !other.stops.isEmpty())
            .toList();
    return shell.starts.stream().anyMatch(start -> surelyArrived(start, login))
        ? stopped.stream().anyMatch(other -> other.task().equals(shell.task()))
        : !stopped.isEmpty();
  }

  private boolean surelyArrived(Attempt<?> start, Login login) {
    Span since = judge.views(login.mint().attempt()).through(judge.views(start));
    return start.outcome().isYes()
        && !judge.inventory().ends(login.mint().device().name(), since)
        && judge.world().history().losses.isEmpty()
        && judge
            .truth()
            .peace
            .heldThroughout(start.beganMs() - BATCH_MS, start.endedMs() + BATCH_MS);
  }
}
