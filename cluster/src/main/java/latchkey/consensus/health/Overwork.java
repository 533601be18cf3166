package latchkey.consensus.health;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.health.LoopShare.Reading;
import latchkey.runtime.Loop;

/**
 * Moves the lead off a member whose main loop is full and is kept from a CPU, to a follower whose
 * loop is not (P12). Such a member's other threads need little, so {@link Health} finds it well.
 *
 * <p>A leader that is full on a whole CPU keeps the lead, as does one whose followers fare little
 * better. Another would be as full, and start cold. It all runs on the loop of {@link Health}.
 */
public final class Overwork {
  /** The member that is watched. */
  public interface Member {
    Reading own();

    /** May fail, and may complete on any thread. */
    CompletableFuture<Reading> ask(String peer, long timeoutMs);

    /** Does nothing unless it leads, and that follower is fit to. */
    void offerTheLead(String peer, String because);
  }

  private static final long PERIOD_MS = 250;
  private static final long LASTING_MS = 1500;
  private static final int FULL_PERCENT = 85;

  /** A busy leader on a quiet host loses up to a quarter to pauses and to its own other threads. */
  private static final int WITHHELD_PERCENT = 35;

  private static final int SUCCESSORS_PERCENT = 25;

  private final List<String> peers;
  private final Loop loop;
  private final Member member;
  private long wellAtMs;

  public Overwork(List<String> peers, Loop loop, Member member) {
    this.peers = peers;
    this.loop = loop;
    this.member = member;
    wellAtMs = loop.monotonicMs();
  }

  public void start() {
    loop.every(PERIOD_MS, this::look);
  }

  private void look() {
    Reading own = member.own();
    if (own.wantedPercent() < FULL_PERCENT || own.withheldPercent() < WITHHELD_PERCENT) {
      wellAtMs = loop.monotonicMs();
    } else if (loop.monotonicMs() - wellAtMs >= LASTING_MS) {
      for (String peer : peers) {
        var _ = member.ask(peer, PERIOD_MS).thenAcceptAsync(its -> compare(own, peer, its), loop);
      }
    }
  }

  private void compare(Reading own, String peer, Reading its) {
    if (its.withheldPercent() <= Math.min(SUCCESSORS_PERCENT, own.withheldPercent() / 2)) {
      member.offerTheLead(
          peer,
          "its main loop is full, and had no CPU for %d%% of the time"
              .formatted(own.withheldPercent()));
    }
  }
}
