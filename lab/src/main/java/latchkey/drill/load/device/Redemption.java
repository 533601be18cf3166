package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;

import java.util.function.Consumer;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Workload;

/**
 * Redeems a session's token, with the resends (P2) and second uses (P1) that the workload asks for.
 */
final class Redemption {
  /** Just inside the 60 s for which a receipt must answer. */
  private static final long LATEST_COPY_US = 58 * SECOND;

  /**
   * Of the redemptions that are resent, the share that is also resent much later, across faults.
   */
  private static final double LATE_RESEND_SHARE = 0.1;

  private static final long SOON_US = 200 * MILLISECOND;
  private static final int MOST_WITNESSES = 6;

  private final Shell shell;
  private final Stage stage;
  private final Request request;
  private final int server;
  private final Consumer<Boolean> then;
  private int racers = 1;
  private boolean opened;

  /** Tells whether the session has a login, once every request that could open one has ended. */
  Redemption(Shell shell, Consumer<Boolean> then) {
    this.shell = shell;
    this.stage = shell.stage;
    this.request = shell.dialect.request(Kind.REDEEM, 0);
    this.server = shell.chooseServer();
    this.then = then;
  }

  /**
   * Sends the session's own request, and schedules the others.
   *
   * @param contested whether a mark is about to hit the token or just has, so that servers may
   *     differ in what they know. Each must still give the first answer.
   */
  void start(long dueUs, boolean contested) {
    Workload workload = stage.plan().workload();
    Workload.Retransmit retransmit = workload.retransmit();
    boolean resent = stage.chance(retransmit.share());
    boolean reused = stage.chance(workload.tokenReuseShare());
    boolean raced = reused && stage.chance(1.0 / 3);
    shell.askFrom(
        server,
        request,
        Kind.REDEEM,
        0,
        dueUs,
        answer -> {
          // Without a verdict the token may be unspent, and a late copy would open a login that
          // outlives the session.
          if (answer.isVerdict()) {
            followUp(contested, resent, reused && !raced);
          }
          ended(answer);
        });
    if (raced) {
      racers++;
      reuse(this::ended);
    }
    if (resent) {
      boolean elsewhere = stage.chance(retransmit.otherServerShare());
      resend(
          elsewhere ? shell.device.servers.anyBut(server, stage.random()) : server,
          stage.upTo(Math.round(retransmit.withinMs() * MILLISECOND)));
    }
  }

  private void followUp(boolean contested, boolean resent, boolean reused) {
    if (contested) {
      for (int i = 0; i < Math.min(shell.device.servers.count(), MOST_WITNESSES); i++) {
        resend(shell.device.servers.get(server + i), stage.upTo(SOON_US));
      }
    }
    if (contested || (resent && stage.chance(LATE_RESEND_SHARE))) {
      resend(anyServer(), stage.upTo(latestUs()));
    }
    if (reused) {
      later(stage.upTo(stage.chance(0.5) ? SOON_US : latestUs()), () -> reuse(_ -> {}));
    }
  }

  private void resend(int target, long delayUs) {
    later(delayUs, () -> shell.askOnly(target, request, Kind.RESEND, 0, _ -> {}));
  }

  private void reuse(Consumer<Answer> heard) {
    Request another = shell.dialect.request(Kind.REUSE, 0);
    shell.askOnly(anyServer(), another, Kind.REUSE, 1, exchange -> heard.accept(exchange.answer()));
  }

  private void later(long delayUs, Runnable copy) {
    long dueUs = stage.nowUs() + delayUs;
    if (stage.isOpenAt(dueUs)) {
      shell.at(dueUs, copy);
    }
  }

  private long latestUs() {
    return Math.clamp(stage.closingUs() - stage.nowUs(), 0, LATEST_COPY_US);
  }

  /** As often as not in another region, which must forward the request home. */
  private int anyServer() {
    int home = shell.device.region;
    int region = stage.chance(0.5) ? home : stage.plan().otherRegion(home, stage.random());
    return stage.plan().servers(region).any(stage.random());
  }

  private void ended(Answer answer) {
    opened |= answer == Answer.YES;
    if (--racers == 0) {
      then.accept(opened);
    }
  }
}
