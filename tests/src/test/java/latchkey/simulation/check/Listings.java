package latchkey.simulation.check;

import java.util.List;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Close;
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
    boolean mayBeOver =
        lines.earliestEndMs(login) <= nowMs
            || judge.revocations().mayKill(login.mint(), nowMs)
            || mayBeEnded(login, listing.attempt());
    return new Outages(judge).mayLose(login, nowMs)
        || maySeemStopped(shell)
        || (mayBeOver && isClosedOver(login))
        || (mayBeOver
            && lines.isShortOfRoom()
            && (listing.hasARowForItsShells() || !login.hasThePlainName()));
  }

  /** Whether its shard had the shell's stop by then, and had it after this request. */
  boolean surelyStopped(Shell shell, Attempt<?> earlier, long byMs) {
    return shell.stops.stream()
        .filter(stop -> earlier.endedMs() <= stop.sentMs() && stop.endedMs() <= byMs - BATCH_MS)
        .anyMatch(stop -> surelyArrived(stop, shell.login()));
  }

  /** A close is the admin's word that the shells of logins which are over have gone. */
  private boolean isClosedOver(Login login) {
    return judge.world().history().closes.stream()
        .filter(close -> close.isSaved() && login.firstSentMs() <= close.listedMs())
        .map(Close::owner)
        .anyMatch(
            it ->
                it.principal().equals(login.principal())
                    || login.box().names().contains(it.device()));
  }

  private boolean mayBeEnded(Login login, Attempt<?> request) {
    Span since = judge.views(login.mint().attempt()).through(judge.views(request));
    return judge.inventory().ends(login.mint().device().name(), since);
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
    return start.outcome().isYes()
        && !mayBeEnded(login, start)
        && judge.world().history().losses.isEmpty()
        && judge
            .truth()
            .peace
            .heldThroughout(start.beganMs() - BATCH_MS, start.endedMs() + BATCH_MS);
  }
}
