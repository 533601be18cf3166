package latchkey.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Identity;
import latchkey.runtime.Loop;
import latchkey.simulation.machine.Network;
import latchkey.simulation.machine.Scheduler;
import org.junit.jupiter.api.Test;

/** Hundreds of servers search at once, and must not keep a busy group from electing a leader. */
class LeaderSearchTest implements LeaderSearch.Client {
  private static final MemberStatus FOLLOWER =
      new MemberStatus(false, 1, 0, Optional.empty(), 0, 0, Optional.empty(), "", Optional.empty());

  private static final MemberStatus LEADER =
      new MemberStatus(true, 2, 0, Optional.empty(), 0, 0, Optional.empty(), "", Optional.empty());

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop =
      new Network(scheduler, 80)
          .add(new Identity("west-server-0", Identity.Kind.SERVER, "west"), 0)
          .startProcess();
  private final LeaderSearch search = new LeaderSearch(loop, List.of("member"), this);
  private final List<Long> foundAtMs = new ArrayList<>();
  private final CompletableFuture<MemberStatus> lead = new CompletableFuture<>();
  private MemberStatus status = FOLLOWER;
  private long answerMs;
  private int questions;

  @Test
  void aMemberWhoseAnswersHaveBecomeSlowIsAskedSeldom() {
    loop.every(LeaderSearch.PERIOD_MS, search::search);

    assertThat(questionsInThreeSeconds(1)).isGreaterThan(70);
    assertThat(questionsInThreeSeconds(50)).isLessThan(12);
    assertThat(questionsInThreeSeconds(1)).isGreaterThan(60);
  }

  @Test
  void oneThatIsMerelyFarAwayIsNot() {
    loop.every(LeaderSearch.PERIOD_MS, search::search);

    assertThat(questionsInThreeSeconds(50)).isGreaterThan(35);
  }

  @Test
  void aNewLeaderIsFoundAtOnceThoughItsAnswersHadBecomeSlow() {
    status = LEADER;
    loop.execute(search::search);
    scheduler.runFor(100);
    status = FOLLOWER;
    answerMs = 50;
    loop.every(LeaderSearch.PERIOD_MS, search::search);
    long electedAtMs = loop.monotonicMs() + 150;
    loop.schedule(150, () -> lead.complete(LEADER));

    scheduler.runFor(160);

    assertThat(foundAtMs).hasSize(2).endsWith(electedAtMs);
  }

  @Test
  void aClientThatHearsEverythingLateLeavesARelayOnceTheLinkHasHealed() {
    Cut cut = onARelay();

    cut.directMs = 300;
    cut.relayedMs = 310;
    scheduler.runFor(2000);

    assertThat(cut.itsSearch.route()).isEqualTo(new Route("leader", false));
  }

  @Test
  void itKeepsToARelayThatIsQuicker() {
    Cut cut = onARelay();

    cut.directMs = 300;
    scheduler.runFor(5000);

    assertThat(cut.itsSearch.route()).isEqualTo(new Route("follower", true));
  }

  private Cut onARelay() {
    var cut = new Cut();
    loop.every(LeaderSearch.PERIOD_MS, cut::look);
    scheduler.runFor(500);
    assertThat(cut.itsSearch.route()).isEqualTo(new Route("follower", true));
    return cut;
  }

  /** A client that at first cannot reach the leader. */
  private final class Cut implements LeaderSearch.Client {
    static final long TIMEOUT_MS = 1000;

    final LeaderSearch itsSearch = new LeaderSearch(loop, List.of("leader", "follower"), this);
    long directMs = TIMEOUT_MS;
    long relayedMs = 2;

    void look() {
      if (itsSearch.route() == null) {
        itsSearch.search();
      } else {
        itsSearch.tryToGoDirect();
      }
    }

    @Override
    public CompletableFuture<MemberStatus> describe(Route route) {
      if (route.member().equals("follower")) {
        return loop.after(relayedMs).thenApply(_ -> route.relayed() ? LEADER : FOLLOWER);
      }
      return directMs < TIMEOUT_MS
          ? loop.after(directMs).thenApply(_ -> LEADER)
          : loop.after(TIMEOUT_MS)
              .thenCompose(_ -> CompletableFuture.failedFuture(new NotLeaderException()));
    }

    @Override
    public CompletableFuture<MemberStatus> awaitLead(Route route) {
      return new CompletableFuture<>();
    }

    @Override
    public void found(Route route, boolean lastIsSound) {}
  }

  private int questionsInThreeSeconds(long answeredInMs) {
    answerMs = answeredInMs;
    questions = 0;
    scheduler.runFor(3000);
    assertThat(foundAtMs).isEmpty();
    return questions;
  }

  @Override
  public CompletableFuture<MemberStatus> describe(Route route) {
    questions += route.relayed() ? 0 : 1;
    return loop.after(answerMs).thenApply(_ -> status);
  }

  @Override
  public CompletableFuture<MemberStatus> awaitLead(Route route) {
    return lead;
  }

  @Override
  public void found(Route route, boolean lastIsSound) {
    foundAtMs.add(loop.monotonicMs());
  }
}
