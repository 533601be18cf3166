package latchkey.simulation.check;

import static latchkey.simulation.Invariant.AN_UNSTOPPABLE_SHELL_IS_LISTED;

import latchkey.simulation.world.Change;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Listing;
import latchkey.simulation.world.OnCall;
import latchkey.simulation.world.Poller;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/** Holds a world to every {@link Invariant}: its servers as it runs, and its history at the end. */
public final class Checker {
  /** A change with this many marks takes more than one page of news, and counts as a flood. */
  public static final int FLOOD_MARKS = 800;

  /** No fault is shorter. Cuts, heals and the ends of pauses are sampled as they happen. */
  public static final long SAMPLE_PERIOD_MS = 40;

  /** Conditions are sampled, so a fault may show this much later than it struck. */
  static final long SAMPLING_MS = 2 * SAMPLE_PERIOD_MS;

  private final World world;
  private final Truth truth;
  private final ServerWatch servers;
  private final ChangeCheck changes;
  private final LocalLockCheck localLocks;
  private boolean stopped;

  /** Starts watching. Each change must be made through {@link Canaries}. */
  public Checker(World world) {
    this.world = world;
    truth = new Truth(world);
    localLocks = new LocalLockCheck(world);
    servers = new ServerWatch(world, truth, localLocks);
    changes = new ChangeCheck(world, truth, world.tally());
    world.network().onChange(this::sample);
    keepSampling();
  }

  /** Call it as soon as a server has said so. */
  public void saved(Change change) {
    changes.onSaved(change);
  }

  /** Each change must be saved or refused by now. */
  public void checkHistory() {
    History history = world.history();
    sample();
    Judge judge = Judge.of(world, truth);
    Revocations revocations = judge.revocations();
    var names = new Names(judge);
    var lines = new Lines(judge, names);
    changes.checkHistory();
    localLocks.checkHistory(judge);
    history.changes.forEach(
        change -> change.attempts.forEach(attempt -> judge.servedInPeace(attempt, change)));
    new CommandCheck(judge, names, lines).checkHistory();
    new NameCheck(judge, names, lines).checkHistory();
    new RedemptionCheck(judge, history, revocations, names, lines, world.tally()).checkHistory();
    new SignInCheck(judge, history, revocations, world.tally()).checkHistory();
  }

  public void checkEmergencies(OnCall onCall, RuleTally tally) {
    new EmergencyCheck(Judge.of(world, truth), servers, onCall, tally).checkHistory();
  }

  public void checkAService(Poller poller, RuleTally tally) {
    new ServiceCheck(Judge.of(world, truth), tally).checkHistory(poller);
  }

  /** For an open shell that nothing can stop. Only a stop that may pass for its own hides it. */
  public void checkListed(Shell shell, Listing listing) {
    world
        .tally()
        .check(
            AN_UNSTOPPABLE_SHELL_IS_LISTED,
            listing.hasTheLogin() || mayBeUnlisted(shell, listing),
            listing::toString);
  }

  /** For when the world is about to leave what these checks assume. */
  public void stop() {
    stopped = true;
    world.network().onChange(() -> {});
    world.servers().forEach(server -> server.afterEachStep(_ -> {}));
  }

  private boolean mayBeUnlisted(Shell shell, Listing listing) {
    sample();
    return new Listings(Judge.of(world, truth)).mayOmit(shell, listing);
  }

  private void keepSampling() {
    if (stopped) {
      return;
    }
    sample();
    long nowMs = world.scheduler().nowMs();
    if (truth.peace.heldThroughout(nowMs - Conditions.HEAL_MS, nowMs)) {
      localLocks.checkBoxes(nowMs - Conditions.HEAL_MS);
    }
    world.scheduler().after(SAMPLE_PERIOD_MS, this::keepSampling);
  }

  private void sample() {
    truth.sample();
    servers.sample();
  }
}
