package latchkey.drill.load.client;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;

import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import latchkey.api.SignInRequest;
import latchkey.client.Client;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.history.SignIn;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Authenticators.Code;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.RateCurve;
import latchkey.drill.workload.Workload;

/** Signs engineers and jobs in: before the run, at the workload's rate, and after a refusal. */
public final class SignIns {
  /** A code is sure to be valid for this long, so a doubt is pursued no further. */
  private static final long CODE_PATIENCE_US = 15 * SECOND;

  private static final long REPLAY_WITHIN_US = 8 * SECOND;
  private static final long RENEW_EVERY_US = 20 * MILLISECOND;
  private static final long RETRY_US = SECOND;
  private static final int JOBS_AT_ONCE = 48;
  private static final int ENGINEERS_AT_ONCE_PER_SERVER = 2;

  private final Stage stage;
  private final Plan plan;
  private final Api api;
  private final Accounts accounts;
  private final Authenticators authenticators;
  private int engineerTurn;

  public SignIns(Stage stage, Api api, Accounts accounts, Authenticators authenticators) {
    this.stage = stage;
    this.plan = stage.plan();
    this.api = api;
    this.accounts = accounts;
    this.authenticators = authenticators;
  }

  /**
   * Signs in every job, then the busiest engineers for as long as the time allows. Each password
   * costs a server an Argon2 hash, so the rest are left to the run's own code sign-ins.
   */
  public void prepare(long engineerTimeUs, Runnable then) {
    int atOnce = ENGINEERS_AT_ONCE_PER_SERVER * plan.lab().servers().size() / plan.part().count();
    inLanes(
        accounts.jobs(),
        JOBS_AT_ONCE,
        Long.MAX_VALUE,
        () ->
            inLanes(
                accounts.engineers(), Math.max(1, atOnce), stage.nowUs() + engineerTimeUs, then));
  }

  public void start() {
    int[] engineers = accounts.engineers();
    while (engineerTurn < engineers.length && accounts.isSignedIn(engineers[engineerTurn])) {
      engineerTurn++;
    }
    IntStream.of(accounts.jobs())
        .filter(job -> !accounts.isSignedIn(job))
        .forEach(accounts.signedOut()::add);
    stage.arrivals(
        plan.workload().codeSignInsPerS() / plan.part().count(),
        RateCurve.LEVEL,
        dueUs -> signInNextEngineer(plan.drawRegion(stage.random()), dueUs));
    stage.every(RENEW_EVERY_US, 0, Long.MAX_VALUE, this::renewLost);
  }

  /** Has the next engineer who has a step to spend sign in there. Some codes are replayed. */
  public void signInNextEngineer(int region, long dueUs) {
    int[] engineers = accounts.engineers();
    for (int tried = 0; tried < engineers.length; tried++) {
      int engineer = engineers[engineerTurn++ % engineers.length];
      var code = authenticators.next(engineer, unixMs());
      if (code.isPresent()) {
        withCodeAndReplay(engineer, code.get(), region, dueUs);
        return;
      }
    }
  }

  /** Half the replays race the original, and half follow it. */
  private void withCodeAndReplay(int engineer, Code code, int region, long dueUs) {
    boolean replayed = stage.chance(plan.workload().codeReplayShare());
    boolean racing = replayed && stage.chance(0.5);
    withCode(engineer, code, racing, region, dueUs, () -> {});
    if (replayed) {
      long replayUs =
          racing ? dueUs : Math.min(dueUs + stage.upTo(REPLAY_WITHIN_US), plan.durationUs());
      int elsewhere = plan.otherRegion(region, stage.random());
      stage
          .reactor()
          .at(replayUs, () -> withCode(engineer, code, true, elsewhere, replayUs, () -> {}));
    }
  }

  private void renewLost() {
    Queue<Integer> signedOut = accounts.signedOut();
    for (Integer next = signedOut.poll(); next != null; next = signedOut.poll()) {
      int principal = next;
      signIn(
          principal,
          () -> {
            if (!accounts.isSignedIn(principal)) {
              stage.reactor().after(RETRY_US, () -> signedOut.add(principal));
            }
          });
    }
  }

  private void inLanes(int[] principals, int lanes, long untilUs, Runnable then) {
    var waiting = IntStream.of(principals).iterator();
    var running = new AtomicInteger(lanes);
    for (int lane = 0; lane < lanes; lane++) {
      nextInLane(
          waiting,
          untilUs,
          () -> {
            if (running.decrementAndGet() == 0) {
              then.run();
            }
          });
    }
  }

  private void nextInLane(PrimitiveIterator.OfInt waiting, long untilUs, Runnable then) {
    if (waiting.hasNext() && stage.nowUs() < untilUs) {
      signIn(waiting.nextInt(), () -> nextInLane(waiting, untilUs, then));
    } else {
      then.run();
    }
  }

  /** In any region, so that a principal whose last try met a cut gets past it. */
  private void signIn(int principal, Runnable then) {
    int region = stage.random().nextInt(Workload.REGIONS);
    long nowUs = stage.nowUs();
    if (plan.principal(principal).engineer()) {
      authenticators
          .next(principal, unixMs())
          .ifPresentOrElse(code -> withCode(principal, code, false, region, nowUs, then), then);
    } else {
      LabFile.Job job = plan.lab().jobs().get(principal - plan.lab().engineers().size());
      send(SignInRequest.withKey(job.key()), principal, 0, false, region, nowUs, then);
    }
  }

  private void withCode(
      int principal, Code code, boolean replay, int region, long dueUs, Runnable then) {
    LabFile.Engineer engineer = plan.lab().engineers().get(principal);
    var request =
        SignInRequest.withCode(
            engineer.name(), engineer.password(), code.digits(), Client.newRequestId());
    send(request, principal, code.step(), replay, region, dueUs, then);
  }

  private void send(
      SignInRequest request,
      int principal,
      long step,
      boolean replay,
      int region,
      long dueUs,
      Runnable then) {
    // A key has no request id: asking again would be another sign-in.
    long untilUs = step == 0 ? dueUs : dueUs + CODE_PATIENCE_US;
    stage.recorder().begin();
    api.signIn(
        request,
        plan.servers(region).any(stage.random()),
        dueUs,
        untilUs,
        result -> {
          stage.recorder().finish(new SignIn(principal, step, replay, result.calls()));
          if (result.reply() != null) {
            accounts.keep(new Holder(principal, result.reply()));
          }
          then.run();
        });
  }

  private static long unixMs() {
    return Clock.epochUs() / MILLISECOND;
  }
}
