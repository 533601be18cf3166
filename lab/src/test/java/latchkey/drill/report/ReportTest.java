package latchkey.drill.report;

import static latchkey.drill.check.Script.EAST;
import static latchkey.drill.check.Script.HOSTILE;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.SHOW;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.COMMAND;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.report.Verdict.Result.FAILED;
import static latchkey.drill.report.Verdict.Result.PASSED;
import static latchkey.drill.workload.Fault.Action.KILL;
import static latchkey.drill.workload.Fault.Action.PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import latchkey.drill.check.Script;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Lateness;
import latchkey.drill.history.Usage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReportTest {
  private final Script drill = new Script();

  @Test
  void theJsonHasEveryFieldThatOutsideChecksRead() {
    drill.logIn(IOS, 20).command(21, YES);
    drill.add(new Usage("load", 2000, 30));
    drill.add(new Usage("load", 3000, 40));

    var json = json();
    assertThat(json.get("passed").asBoolean()).isTrue();
    assertThat(json.propertyNames())
        .contains("longest_gap_ms", "restart_to_answer_max_ms", "barred");
    assertThat(json.get("violations").propertyNames())
        .contains("P1", "P12", "wrong_permit", "wrong_denial");
    assertThat(json.get("checked").propertyNames()).contains("P1", "P12");
    assertThat(json.get("operations").propertyNames())
        .contains("authorize", "account", "mint", "redeem", "mint_remote", "sign_in", "revoke");
    assertThat(json.at("/operations/authorize").propertyNames())
        .contains(
            "offered_per_s",
            "answered_per_s",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "max_ms",
            "worst_10s_p99_ms",
            "timeouts",
            "unavailable");
    assertThat(json.get("time_to_deny_ms").propertyNames())
        .contains("connected_max", "after_heal_max");
    assertThat(json.get("peak_pss_mb").propertyNames()).contains("server", "store", "directory");
    assertThat(json.at("/cpu_s/load").asDouble()).isEqualTo(5);
  }

  @Test
  void aWaitCountsFromWhenDueAcrossAFailoverAndSkipsTheWarmUp() {
    drill.hit(PAUSE, "west-server-0", 19, 25);
    drill
        .logIn(IOS, 1)
        .add(new Exchange(COMMAND, SHOW, 0, WEST_0, us(5), 0, 4_000_000, YES, ""))
        .add(new Exchange(COMMAND, SHOW, 0, WEST_0, us(20), 0, 3_000_000, TIMEOUT, ""))
        .add(new Exchange(COMMAND, SHOW, 1, WEST_1, us(20), 3_000_000, 1_000, YES, ""));

    var authorize = json().at("/operations/authorize");
    assertThat(authorize.get("p50_ms").asDouble()).isEqualTo(3001);
    assertThat(authorize.get("max_ms").asDouble()).isEqualTo(3001);
    assertThat(authorize.get("timeouts").asInt()).isEqualTo(1);
    assertThat(authorize.at("/from_send/p50_ms").asDouble()).isBetween(1.0, 1.01);
    assertThat(authorize.at("/from_send/max_ms").asDouble()).isEqualTo(3000);
  }

  @Test
  void aSessionIsCompleteOnlyIfItLoggedInAndEachCommandWasJudged() {
    drill.logIn(IOS, 5.5);
    drill.logIn(IOS, 20.5).command(21, YES).denied(22, WEST_0, "rule");
    drill.logIn(IOS, 30.5).denied(31, WEST_0, "overloaded");
    drill.logIn(IOS, 40.5).command(41, TIMEOUT);
    drill.refusedMint(50.5, "overloaded");

    var json = json();
    assertThat(json.at("/sessions/completed_share").asDouble()).isEqualTo(0.25);
    assertThat(json.at("/sessions/turned_away").asInt()).isOne();
    assertThat(json.at("/by_second/sessions_completed/20").asInt()).isOne();
    assertThat(json.at("/by_second/mints_held_up/50").asInt()).isOne();
    assertThat(json.get("failures").toString()).contains("mint: 1 of 5 requests");
  }

  @Test
  void oneRefusalWithNoCauseFailsTheRun() {
    IntStream.range(0, 500).forEach(i -> drill.token(IOS, 1 + i / 10.0));
    drill.refusedMint(60, "overloaded");

    assertThat(json().get("failures").toString()).contains("mint: 1 of 501 requests");
  }

  @Test
  void theWorstWindowShowsAStallThatTheOverallP99Hides() {
    var shell = drill.logIn(IOS, 1);
    IntStream.range(0, 900).forEach(i -> shell.command(10 + i / 10.0, YES));
    IntStream.range(0, 3)
        .forEach(
            i ->
                shell.add(new Exchange(COMMAND, SHOW, 0, WEST_1, us(50 + i), 0, 500_000, YES, "")));

    var authorize = json().at("/operations/authorize");
    assertThat(authorize.get("p99_ms").asDouble()).isBetween(10.0, 10.1);
    assertThat(authorize.get("worst_10s_p99_ms").asDouble()).isEqualTo(500);
  }

  @Test
  void aGapRunsFromTheFirstUnservedRequestToTheNextAnswer() {
    drill.hit(KILL, "west-store-0-0", 50, 60);
    drill.logIn(IOS, 20);
    drill.token(IOS, 50).send(REDEEM, 0, 50, WEST_0, UNAVAILABLE);
    drill.logIn(IOS, 50.79);

    assertThat(json().get("longest_gap_ms").asInt()).isEqualTo(800);
  }

  @Test
  void redemptionsDuringAFloodAreSetBesideThoseBefore() {
    drill.logIn(IOS, 20);
    drill.flood(30);
    drill.token(IOS, 31).add(new Exchange(REDEEM, 0, 0, WEST_0, us(31), 0, 70_000, YES, ""));

    var flood = json().at("/floods/0");
    assertThat(flood.get("redeem_p99_before_ms").asDouble()).isEqualTo(10);
    assertThat(flood.get("redeem_p99_during_ms").asDouble()).isEqualTo(70);
  }

  @Test
  void aFloodsBatchesAreMarkedAsOneFault(@TempDir Path dir) throws IOException {
    drill.flood(30);
    drill.flood(31.5);
    drill.flood(30.8);

    assertThat(Report.of(drill.history()).write(dir.resolve("report.json")))
        .content()
        .containsOnlyOnce("mark_flood")
        .contains("30.0 s: mark_flood east, until 31.5 s");
  }

  @ParameterizedTest
  @EnumSource(names = {"NO", "UNAVAILABLE", "TIMEOUT", "MALFORMED"})
  void aClusterThatPermitsNothingFails(Answer answer) {
    drill.logIn(IOS, 20).command(21, answer);

    assertThat(result()).isEqualTo(FAILED);
  }

  @Test
  void anEmptyHistoryFails() {
    assertThat(Report.of(drill.history()).summary()).contains("FAILED", "nothing was tested");
  }

  @Test
  void usersTextStaysTextOnThePageAndInTheTerminal(@TempDir Path dir) throws IOException {
    drill.cut(EAST, 30, 40);
    drill.logIn(IOS, 20).send(COMMAND, HOSTILE, 21, WEST_0, YES);
    var report = Report.of(drill.history());

    assertThat(report.write(dir.resolve("report.json"))).isEqualTo(dir.resolve("report.html"));
    assertThat(dir.resolve("report.html"))
        .content()
        .contains("&lt;script&gt;", "class=\"fault\"", "cut_region east")
        .doesNotContain("<script", "NaN");
    assertThat(report.summary()).contains("alert(1)").doesNotContain("\033");
  }

  @Test
  void oneUnansweredCommandAmongThousandsFails() {
    var shell = drill.logIn(IOS, 20);
    IntStream.range(0, 2000).forEach(i -> shell.command(21, YES));
    assertThat(result()).isEqualTo(PASSED);
    shell.command(22, TIMEOUT);
    assertThat(result()).isEqualTo(FAILED);
  }

  @ParameterizedTest
  @CsvSource({
    "YES, 10, 2900, PASSED",
    "YES, 10, 3000, UNJUDGED",
    "YES, 500, 600, UNJUDGED",
    "TIMEOUT, 10, 900, FAILED",
    "TIMEOUT, 10, 1000, UNJUDGED",
    "NO, 10, 1000, UNJUDGED",
    "NOT_SENT, 1, 1, UNJUDGED"
  })
  void aLateLoadIsNoPassAndBlamesNobody(
      Answer answer, int p99Ms, int maxMs, Verdict.Result result) {
    drill.logIn(IOS, 20).command(21, answer);
    drill.add(new Lateness(1000, 50, p99Ms * 1000, maxMs * 1000, 0));
    assertThat(result()).isEqualTo(result);
  }

  @Test
  void aReceiptThatSeemsLostAcrossAJumpOfTheClockBlamesNobody() {
    drill.logIn(IOS, 20).send(Exchange.Kind.RESEND, 0, 74, WEST_1, Answer.NO);
    assertThat(result()).isEqualTo(FAILED);
    drill.add(new Lateness(1000, 50, 100, 200, us(15)));
    assertThat(result()).isEqualTo(Verdict.Result.UNJUDGED);
  }

  @Test
  void aWrongPermitFailsHoweverLateTheLoad() {
    drill.revoke(drill.logIn(IOS, 20).command(30, YES), 21);
    drill.add(new Lateness(1000, 50, 4_000_000, 9_000_000, 0));
    assertThat(result()).isEqualTo(FAILED);
  }

  @Test
  void aPromiseThatAFaultShouldHaveTestedNeedsACase() {
    var shell = drill.logIn(IOS, 20);
    drill.hit(KILL, "west-server-0", 30, 31);
    assertThat(Report.of(drill.history()).verdict().failures())
        .containsExactly(
            "P9: the faults should have tested it, and it got no case",
            "P11: the faults should have tested it, and it got no case");
    drill.revoke(shell.command(35, Answer.NO), 21);
    assertThat(result()).isEqualTo(PASSED);
    drill.cut(EAST, 50, 70);
    drill.flood(40);
    drill.hit(PAUSE, "west-store-0-0", 80, 82);
    assertThat(Report.of(drill.history()).verdict().failures())
        .extracting(failure -> failure.split(":", 2)[0])
        .containsExactly("P4", "P7", "P8", "P10", "P12");
  }

  @Test
  void itCountsTheLoginsThatNeededANumberedName() {
    drill.logIn(IOS, 20);
    drill.named("backup+1").logIn(IOS, 21);
    assertThat(json().at("/logins/opened").asInt()).isEqualTo(2);
    assertThat(json().at("/logins/numbered").asInt()).isEqualTo(1);
  }

  private Verdict.Result result() {
    return Report.of(drill.history()).verdict().result();
  }

  @Test
  void goodShellsThatARetiredNameEndedAreCountedByPlatform() {
    drill.standing("backup").logIn(Script.LINUX, 20).command(21, YES).command(40, NO);
    drill.logIn(Script.LINUX, 20).command(21, YES);
    drill.revoke(drill.logIn(IOS, 20).command(21, YES).command(40, NO), 30);
    drill.revoke(drill.token(Script.LINUX, 20), 31);

    assertThat(json().at("/ended_shells/linux/share").asDouble()).isEqualTo(0.5);
    assertThat(json().at("/ended_shells/ios/ended").asLong()).isZero();
  }

  private JsonNode json() {
    return new JsonMapper().readTree(Report.of(drill.history()).json());
  }
}
