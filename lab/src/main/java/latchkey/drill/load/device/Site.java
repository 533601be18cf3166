package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Session;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Api;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Weights;
import latchkey.drill.workload.Workload;

/**
 * One thread's share of the devices, with their sessions. Any thread may call the public methods.
 */
public final class Site {
  /** For each region and pace, over all threads, as a share of the workload's sessions a second. */
  private static final double PROBES_PER_SESSION = 1;

  private static final double LEAST_PROBES_PER_SECOND = 400;
  private static final long RACE_US = 100 * MILLISECOND;

  private final Stage stage;
  private final Traffic traffic;
  private final Minter minter;
  private final Accounts accounts;
  private final Weights commands;
  private final Roster roster = new Roster();
  private final List<Watch> watches;

  /** Call this on the stage's thread. The part says which devices are this site's. */
  public Site(Stage stage, Part part, Api api, Accounts accounts, boolean proxied) {
    Workload workload = stage.plan().workload();
    this.stage = stage;
    this.accounts = accounts;
    traffic = new Traffic(stage, part);
    minter = new Minter(stage, api, accounts, new Network(stage, proxied));
    commands =
        new Weights(workload.commands().stream().mapToDouble(Workload.Command::weight).toArray());
    double probes =
        Math.max(
            LEAST_PROBES_PER_SECOND, workload.sessionsPerS() * PROBES_PER_SESSION / part.count());
    watches = Stream.generate(() -> new Watch(stage, probes)).limit(Workload.REGIONS).toList();
  }

  public void start() {
    stage.reactor().execute(this::startHere);
  }

  /**
   * Picks sessions for a change to hit, and keeps their logins open to see what it does to them.
   * Those that never ask per command are picked as well, but have nothing to show.
   *
   * @param saved completes once the change has its outcome
   * @param then hears the ids of their tokens, on this site's thread
   */
  public void watch(
      int most,
      Predicate<Session> hit,
      CompletableFuture<Boolean> saved,
      Consumer<List<String>> then) {
    stage.reactor().execute(() -> then.accept(watchHere(most, hit, saved)));
  }

  /**
   * Mints a token and has it revoked before it is redeemed, or just as it is.
   *
   * @param revoker takes the token's id, and tells when the change has its outcome
   */
  public void contest(Function<String, CompletableFuture<Boolean>> revoker) {
    stage.reactor().execute(() -> contestHere(revoker));
  }

  /**
   * Opens a shell on a shared line, and has it revoked once its login has expired.
   *
   * @param revoker takes the mark, and tells when the change has its outcome
   */
  public void outlive(long lifetimeUs, Function<Mark, CompletableFuture<Boolean>> revoker) {
    onASharedLine(revoker, (old, target) -> old.outlive(target, lifetimeUs));
  }

  /** The same for a connection that is kept open after the stop record of its only session. */
  public void linger(Function<Mark, CompletableFuture<Boolean>> revoker) {
    onASharedLine(revoker, OldShell::linger);
  }

  private void onASharedLine(
      Function<Mark, CompletableFuture<Boolean>> revoker,
      BiConsumer<OldShell, Traffic.Target> play) {
    Consumer<Traffic.Target> playOn =
        target -> {
          Watch watch = watches.get(target.device().region);
          play.accept(new OldShell(stage, minter, accounts, this::script, watch, revoker), target);
        };
    stage.reactor().execute(() -> traffic.drawSharedLine().ifPresent(playOn));
  }

  private void startHere() {
    Workload workload = stage.plan().workload();
    stage.arrivals(
        workload.sessionsPerS() * traffic.share(),
        workload.rateCurve(),
        dueUs -> minter.mint(traffic.draw(), false, dueUs, shell -> script(shell).play(false)));
    for (Traffic.Target target : traffic.pulses()) {
      new Pulse()
          .start(
              stage,
              opened ->
                  minter.mint(target, true, stage.nowUs(), shell -> opened.accept(script(shell))));
    }
  }

  private List<String> watchHere(
      int most, Predicate<Session> hit, CompletableFuture<Boolean> saved) {
    List<Script> victims =
        roster.some(most, script -> hit.test(script.shell.session), stage.random());
    var probed = victims.stream().filter(script -> script.shell.dialect.sends(Kind.PROBE)).toList();
    probed.forEach(Script::stay);
    whenKnown(
        saved,
        outcome -> probed.forEach(it -> watches.get(it.shell.device.region).follow(it, outcome)));
    return victims.stream().map(script -> script.shell.tokenId()).toList();
  }

  private void contestHere(Function<String, CompletableFuture<Boolean>> revoker) {
    if (!(traffic.share() > 0)) {
      return;
    }
    minter.mint(
        traffic.draw(),
        true,
        stage.nowUs(),
        shell -> {
          var saved = revoker.apply(shell.tokenId());
          if (stage.chance(0.5)) {
            stage.reactor().after(stage.upTo(RACE_US), () -> script(shell).play(true));
          } else {
            whenKnown(saved, _ -> script(shell).play(true));
          }
        });
  }

  private void whenKnown(CompletableFuture<Boolean> saved, Consumer<Boolean> then) {
    saved.thenAccept(outcome -> stage.reactor().execute(() -> then.accept(outcome)));
  }

  private Script script(Shell shell) {
    return new Script(shell, commands, roster);
  }
}
