package latchkey.runtime;

import static latchkey.runtime.LoadModel.CAPACITY_PER_S;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongSupplier;
import latchkey.runtime.LoadModel.Second;
import latchkey.runtime.LoadModel.Sessions;
import latchkey.store.tokens.MintGate;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P14's throttle in a closed loop, with a modelled CPU behind it. */
class ControlLoopTest {
  private static final long SEED = 23;
  private static final long PROMISED_MS = 2000;

  @ParameterizedTest
  @CsvSource({"USUAL, 2", "USUAL, 5", "SHORT, 2", "SHORT, 5", "LONG, 2", "LONG, 5"})
  void aFloodIsHeldNearTheCapacityAndLeavesNoTrace(Sessions sessions, double times) {
    var seconds = new LoadModel(SEED, sessions).run(200, during(40, 190, times, 0.5), _ -> 1);

    assertThat(slowestMs(seconds)).isLessThan(PROMISED_MS);
    for (int from = 140; from < 190; from += 5) {
      assertThat(admittedPerS(seconds.subList(from, from + 5)) / CAPACITY_PER_S)
          .isBetween(0.7, 1.3);
    }
    assertThat(admittedPerS(seconds.subList(40, 190)) / CAPACITY_PER_S).isGreaterThan(0.9);
    assertThat(refused(seconds.subList(192, 200))).isZero();
  }

  @Test
  void aSecondFloodMeetsTheLimitThatTheFirstLeft() {
    var first = during(20, 60, 2, 0.5);
    var second = during(75, 90, 10, 0);
    var seconds =
        new LoadModel(SEED, Sessions.USUAL)
            .run(90, atS -> first.applyAsDouble(atS) + second.applyAsDouble(atS), _ -> 1);

    assertThat(seconds.get(75).admitted).isLessThan(4 * CAPACITY_PER_S);
    assertThat(slowestMs(seconds)).isLessThan(1000);
    assertThat(slowestMs(seconds.subList(75, 90))).isLessThan(500);
  }

  @Test
  void theRateFollowsACapacityThatHalvesAndComesBack() {
    var seconds = new LoadModel(SEED, Sessions.USUAL).run(130, _ -> 3, during(40, 100, 0.5, 1));

    assertThat(slowestMs(seconds)).isLessThan(1000);
    assertThat(admittedPerS(seconds.subList(80, 100)) / CAPACITY_PER_S).isBetween(0.35, 0.55);
    assertThat(admittedPerS(seconds.subList(110, 130)) / CAPACITY_PER_S).isBetween(0.85, 1.15);
  }

  @ParameterizedTest
  @CsvSource({"USUAL, 0.5, 40", "USUAL, 0.3, 3", "SHORT, 0.5, 20", "LONG, 0.5, 20"})
  void refusalsEndWithTheLackOfCpuThatCausedThem(Sessions sessions, double speed, int forS) {
    var seconds = new LoadModel(SEED, sessions).run(120, _ -> 0.7, during(60, 60 + forS, speed, 1));

    assertThat(slowestMs(seconds)).isLessThan(PROMISED_MS);
    assertThat(refused(seconds.subList(62 + forS, 120))).isZero();
  }

  @Test
  void aLackOfCpuThatEndsJustAfterTheFirstRefusalLosesNoSession() {
    var seconds = new LoadModel(SEED, Sessions.USUAL).run(70, _ -> 0.8, during(50, 55, 0.5, 1));

    assertThat(slowestMs(seconds)).isBetween(500L, 1000L);
    assertThat(seconds).allMatch(second -> second.admitted == second.offered);
  }

  @Test
  void aBusyServerWithShortPausesRefusesNothing() {
    var random = new Random(SEED);
    double[] speedByTenth = random.doubles(1200).map(draw -> draw < 0.04 ? 0 : 1.04).toArray();

    var seconds =
        new LoadModel(SEED, Sessions.USUAL)
            .run(120, _ -> 0.85, atS -> speedByTenth[(int) (atS * 10)]);

    assertThat(slowestMs(seconds)).isGreaterThan(150);
    assertThat(refused(seconds)).isZero();
  }

  @Test
  void norDoesOneThatStallsOrGetsABurstOrASuddenRise() {
    var stalled = new LoadModel(SEED, Sessions.USUAL).run(50, _ -> 0.6, during(40, 41, 0, 1));
    var burst = new LoadModel(SEED, Sessions.USUAL).run(50, during(40, 41, 3, 0.5), _ -> 1);
    var risen = new LoadModel(SEED, Sessions.USUAL).run(60, during(0, 20, 0.05, 0.9), _ -> 1);

    assertThat(List.of(refused(stalled), refused(burst), refused(risen))).containsOnly(0);
  }

  @Test
  void aColdServerRefusesNothing() {
    var model = new LoadModel(SEED, Sessions.USUAL);
    var seconds = model.run(60, _ -> 0.7, atS -> atS < 40 ? 1 : Math.min(1, (atS - 38) / 7));

    assertThat(slowestMs(seconds)).isGreaterThan(250);
    assertThat(refused(seconds)).isZero();
  }

  /** For ten seconds the survivor has a sixth more work than it can do. */
  @ParameterizedTest
  @ValueSource(doubles = {1, 0.35})
  void aLostServersClientsAreNoFloodEvenSoonAfterAnotherBacklog(double earlierSpeed) {
    var model = new LoadModel(SEED, Sessions.USUAL);
    model.loseAServerAt(60);
    var earlier = during(46, 52, earlierSpeed, 1);
    var alone = during(60, 70, 0.51, 1);
    var seconds =
        model.run(80, _ -> 0.6, atS -> earlier.applyAsDouble(atS) * alone.applyAsDouble(atS));

    assertThat(slowestMs(seconds.subList(60, 80))).isBetween(150L, 1000L);
    assertThat(refused(seconds.subList(60, 80))).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.4, 1.7})
  void whenOneJobSendsHalfOfASuddenOverloadNobodyElseIsRefused(double times) {
    var model = new LoadModel(SEED, Sessions.USUAL);
    model.giveOneJob(0.5);
    model.loseAServerAt(0);
    var seconds = model.run(50, during(0, 10, 0.01, times), _ -> 1);

    assertThat(slowestMs(seconds)).isLessThan(1000);
    assertThat(refused(seconds)).isPositive();
    assertThat(seconds).allMatch(second -> second.othersRefused == 0);
  }

  @Test
  void norIsAnybodyAtAServerThatThisJobDoesNotUse() {
    var model = new LoadModel(SEED, Sessions.USUAL);
    model.giveOneJob(0.5);
    var seconds = model.run(50, during(0, 10, 0.01, 1.7), _ -> 1);

    assertThat(seconds).allMatch(second -> second.othersRefused == 0);
  }

  @Test
  void sendersWhoNearlyFillARegionAreNotRefusedByThemselves() {
    var seconds = new LoadModel(SEED, Sessions.SHORT).run(50, during(0, 10, 0.01, 0.9), _ -> 1);

    assertThat(refused(seconds)).isZero();
  }

  @KnownIssue
  @Test
  void norWhenOneJobSendsAsMuchAgain() {
    var model = new LoadModel(SEED, Sessions.SHORT);
    model.giveOneJob(0.5);
    var seconds = model.run(50, during(0, 10, 0.01, 1.8), _ -> 1);

    assertThat(seconds.stream().mapToInt(second -> second.othersRefused).sum()).isZero();
  }

  /** On average it has a fifth to spare. */
  @KnownIssue
  @Test
  void aSharedCpuRefusesNothingOnceAServerIsLost() {
    double[] speeds = new Random(SEED).doubles(45, 0.45, 1.55).toArray();
    var model = new LoadModel(SEED, Sessions.SHORT);
    model.loseAServerAt(30);

    assertThat(refused(model.run(90, _ -> 0.8, atS -> speeds[(int) (atS / 2)]))).isZero();
  }

  /** Any command may be a revoked shell's, which its device runs after 3 s. */
  @KnownIssue
  @Test
  void aColdServerAnswersInTimeUnderATenfoldFlood() {
    var model = new LoadModel(SEED, Sessions.SHORT);
    var seconds = model.run(30, _ -> 10, atS -> Math.min(1, (atS + 2) / 7));

    assertThat(slowestMs(seconds)).isLessThan(3000);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "500, false"})
  void aServersOnlyClientIsAHogOnlyIfThatServerIsLate(long ownMs, boolean allGetIn) {
    var loop = new LoadModel(SEED, Sessions.USUAL);
    var throttle =
        new HogsFirst(
            loop, MintGate.LIMITS, () -> Math.min(500, loop.monotonicMs() / 20), () -> ownMs);
    var turns = new ArrayList<CompletableFuture<Boolean>>();
    loop.every(5, () -> turns.add(throttle.enter("job")));

    loop.run(30, _ -> 0, _ -> 1);

    assertThat(turns.stream().allMatch(turn -> turn.getNow(true))).isEqualTo(allGetIn);
  }

  @Test
  void whileOthersAreRefusedAHogGetsNothingAndHoldsNoConnection() {
    var loop = new LoadModel(SEED, Sessions.USUAL);
    var throttle = new HogsFirst(loop, MintGate.LIMITS, () -> 800, () -> 800);
    var hogs = new ArrayList<Boolean>();
    var others = new ArrayList<CompletableFuture<Boolean>>();
    loop.every(5, () -> hogs.add(throttle.enter("hog").getNow(true)));
    loop.every(10, () -> others.add(throttle.enter("job-" + others.size() % 10)));

    loop.run(10, _ -> 0, _ -> 1);

    assertThat(others.subList(500, 900).stream().map(CompletableFuture::join))
        .contains(true, false);
    assertThat(hogs.subList(1000, 1800)).containsOnly(false);
  }

  @Test
  void aStallThatAllCanWaitOutCostsAHogNothing() {
    var loop = new LoadModel(SEED, Sessions.USUAL);
    LongSupplier backlogMs = () -> loop.monotonicMs() / 1000 == 20 ? 1000 : 0;
    var throttle = new HogsFirst(loop, MintGate.LIMITS, backlogMs, () -> 0);
    var turns = new ArrayList<CompletableFuture<Boolean>>();
    loop.every(5, () -> turns.add(throttle.enter("hog")));
    loop.every(10, () -> turns.add(throttle.enter("job-" + turns.size() % 10)));

    loop.run(30, _ -> 0, _ -> 1);

    assertThat(turns).allMatch(turn -> turn.getNow(false));
  }

  private static DoubleUnaryOperator during(int fromS, int untilS, double then, double otherwise) {
    return atS -> fromS <= atS && atS < untilS ? then : otherwise;
  }

  private static double admittedPerS(List<Second> seconds) {
    return seconds.stream().mapToInt(second -> second.admitted).average().orElseThrow();
  }

  private static int refused(List<Second> seconds) {
    return seconds.stream().mapToInt(second -> second.refusedAtFirst).sum();
  }

  private static long slowestMs(List<Second> seconds) {
    return seconds.stream().mapToLong(second -> second.slowestMs).max().orElseThrow();
  }
}
