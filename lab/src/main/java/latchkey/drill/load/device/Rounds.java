package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.load.plan.Servers;
import latchkey.drill.load.plan.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Probes one login on every server of its region, round after round. With many servers a round is
 * {@link Spread}, so that the load never opens hundreds of connections in one moment.
 */
final class Rounds {
  /** Ends every pause between rounds in time for a last round after the run. */
  private static final long LAST_ROUND_US = 2_500 * MILLISECOND;

  private final Shell shell;
  private final Stage stage;
  private final Servers servers;
  private final @Nullable Exchange[] latest;
  private final boolean[] waiting;

  /** Drawn for each login, so that no server is always the last to be probed after a mark. */
  private final int firstBurst;

  private int burstsToCome;
  private int probesToCome;

  Rounds(Shell shell) {
    this.shell = shell;
    this.stage = shell.stage;
    this.servers = shell.keepers();
    this.latest = new Exchange[servers.count()];
    this.waiting = new boolean[servers.count()];
    int bursts = new Spread(servers.count(), 0).bursts();
    this.firstBurst = bursts == 1 ? 0 : stage.random().nextInt(bursts);
  }

  /** Calls back once no probe is in flight, so that none can cross the session's stop record. */
  void whenQuiet(Runnable then) {
    if (probesToCome > 0
        || burstsToCome > 0
        || IntStream.range(0, waiting.length).anyMatch(slot -> waiting[slot])) {
      stage.reactor().after(20 * MILLISECOND, () -> whenQuiet(then));
    } else {
      then.run();
    }
  }

  /** Probes at this pace until the condition holds before a round, or the run is over. */
  void until(Pace pace, BooleanSupplier done, Runnable then) {
    pace.join(servers.count());
    Runnable end =
        () -> {
          pace.leave(servers.count());
          then.run();
        };
    // By now everything that one change hit has joined, and a crowd's first rounds are spread out.
    stage.reactor().after(0, () -> after(stage.upTo(spreadAt(pace).gapUs()), pace, done, end));
  }

  /** Whether the latest answer of any server is a permit, or it has given none yet. */
  boolean anyPermits() {
    return Arrays.stream(latest).anyMatch(probe -> probe == null || probe.answer() == Answer.YES);
  }

  /**
   * Whether every server has denied a probe sent since then. A denial for want of a lease, or past
   * the ceiling, does not show that the server has the mark.
   */
  boolean allDeniedSince(long sinceUs) {
    return Arrays.stream(latest)
        .allMatch(
            probe ->
                probe != null
                    && probe.sentUs() >= sinceUs
                    && probe.answer() == Answer.NO
                    && !probe.isUnsure());
  }

  private void after(long delayUs, Pace pace, BooleanSupplier done, Runnable end) {
    long lastUs = stage.plan().durationUs() + LAST_ROUND_US;
    if (stage.nowUs() >= lastUs) {
      end.run();
      return;
    }
    long dueUs = stage.nowUs() + delayUs;
    stage
        .reactor()
        .at(
            dueUs < lastUs ? dueUs : lastUs + stage.upTo(SECOND),
            () -> {
              if (done.getAsBoolean()) {
                end.run();
              } else {
                if (dueUs < lastUs) {
                  round(spreadAt(pace), lastUs);
                } else {
                  lastRound();
                }
                after(pace.roundUs(), pace, done, end);
              }
            });
  }

  private Spread spreadAt(Pace pace) {
    return new Spread(servers.count(), pace.crowdingUs());
  }

  /** A burst that would come after {@code lastUs} is left to the last round. */
  private void round(Spread spread, long lastUs) {
    long beganUs = stage.nowUs();
    probeAll(spread, 0);
    for (int n = 1; n < spread.bursts() && beganUs + n * spread.gapUs() < lastUs; n++) {
      int burst = n;
      burstsToCome++;
      shell.at(
          beganUs + burst * spread.gapUs(),
          () -> {
            burstsToCome--;
            probeAll(spread, burst);
          });
    }
  }

  private void probeAll(Spread spread, int burst) {
    spread.slotsOf((firstBurst + burst) % spread.bursts()).forEach(it -> probe(it, stage.nowUs()));
  }

  private void lastRound() {
    probesToCome += servers.count();
    long dueUs = stage.nowUs();
    shell.hold();
    shell.lastProbes.add(
        IntStream.range(0, servers.count())
            .<Runnable>mapToObj(slot -> () -> probeLast(slot, dueUs))
            .iterator());
  }

  private void probeLast(int slot, long dueUs) {
    probesToCome--;
    probe(slot, dueUs);
    if (slot == servers.count() - 1) {
      shell.release();
    }
  }

  private void probe(int slot, long dueUs) {
    if (waiting[slot]) {
      return;
    }
    waiting[slot] = true;
    int command = stage.plan().probeCommand();
    shell.askOnly(
        servers.get(slot),
        shell.dialect.request(Kind.PROBE, command),
        Kind.PROBE,
        command,
        dueUs,
        probe -> {
          waiting[slot] = false;
          latest[slot] = probe;
        });
  }
}
