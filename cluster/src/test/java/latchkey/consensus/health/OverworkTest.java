package latchkey.consensus.health;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Identity;
import latchkey.runtime.Loop;
import latchkey.simulation.machine.Network;
import latchkey.simulation.machine.Scheduler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverworkTest implements Overwork.Member {
  private static final long PERIOD_MS = 20;

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop =
      new Network(scheduler, 80)
          .add(new Identity("west-store-0-0", Identity.Kind.STORE, "west"), 0)
          .startProcess();
  private final Work leader = new Work();
  private final Map<String, Work> followers = Map.of("b", new Work(), "c", new Work());
  private final Set<String> offeredTo = new TreeSet<>();

  @BeforeEach
  void start() {
    new Overwork(List.of("b", "c"), loop, this).start();
  }

  @Test
  void aFullLeaderOnHalfACpuOffersTheLeadToAFollowerThatHasAWholeOne() {
    leader.takes(20, 10);
    followers.get("b").takes(10, 5);

    scheduler.runFor(4000);

    assertThat(offeredTo).containsExactly("c");
  }

  @Test
  void itKeepsTheLeadWhereAllAreShortOfCpu() {
    leader.takes(20, 10);
    followers.values().forEach(it -> it.takes(7, 5));

    scheduler.runFor(20_000);

    assertThat(offeredTo).isEmpty();
  }

  @Test
  void soDoesOneThatIsFullOnNearlyAWholeCpu() {
    leader.takes(20, 15);

    scheduler.runFor(20_000);

    assertThat(offeredTo).isEmpty();
  }

  @Test
  void soDoesOneThatKeepsUpOnHalfACpu() {
    leader.takes(14, 7);

    scheduler.runFor(20_000);

    assertThat(offeredTo).isEmpty();
  }

  @Test
  void oneBadSecondMovesNothing() {
    leader.takes(20, 18);
    scheduler.runFor(5000);

    leader.takes(20, 8);
    scheduler.runFor(1000);
    leader.takes(20, 18);
    scheduler.runFor(5000);

    assertThat(offeredTo).isEmpty();
  }

  @Override
  public LoopShare.Reading own() {
    return leader.share.read(nowNs());
  }

  @Override
  public CompletableFuture<LoopShare.Reading> ask(String peer, long timeoutMs) {
    return completedFuture(followers.get(peer).share.read(nowNs()));
  }

  @Override
  public void offerTheLead(String peer, String because) {
    offeredTo.add(peer);
  }

  private long nowNs() {
    return MILLISECONDS.toNanos(loop.monotonicMs());
  }

  /** A loop that applies one entry in each period. */
  private final class Work {
    final LoopShare share = new LoopShare(nowNs());
    private long wallMs = 5;
    private long cpuMs = 5;
    private long ranNs;

    Work() {
      loop.every(
          PERIOD_MS,
          () -> {
            ranNs += MILLISECONDS.toNanos(cpuMs);
            share.applied(nowNs() - MILLISECONDS.toNanos(wallMs), nowNs(), ranNs);
          });
    }

    void takes(long wall, long cpu) {
      wallMs = wall;
      cpuMs = cpu;
    }
  }
}
