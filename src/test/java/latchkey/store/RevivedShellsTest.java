package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import latchkey.feed.Delta;
import latchkey.model.Device;
import latchkey.model.DeviceTimes;
import latchkey.model.Mark;
import latchkey.model.Platform;
import latchkey.model.SignIn;
import latchkey.store.Shard.Session;
import latchkey.store.shells.LineLogins;
import latchkey.testing.KnownIssue;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** The known ways in which a shell runs that should not. */
class RevivedShellsTest {
  private Shard shard = new Shard(Shard.COUNTING);
  private Device leaf = shard.put("leaf", "192.0.2.1", Platform.EOS);

  @Test
  @KnownIssue
  void copiesWithNoTimesLiftNoBarAfterAMillionRecordsAnd64OfTheirDevicesStarts() {
    Session ended = shard.logIn("alice", leaf);
    ended.startAndStopWithNoTimes();
    for (int later = 0; later < 64; later++) {
      shard.logIn("bob", leaf).startAndStopWithNoTimes();
    }
    Session stolen = shard.logIn("alice", leaf);
    shard.revoke(stolen.token());
    ended.startAndStopWithNoTimes();
    assertThat(shard.mint("alice", leaf).given).isEqualTo(1);
    ShellsInDoubtTest.forgetEveryRecord(shard, shard.put("busy", "192.0.2.2", Platform.EOS));

    ended.startAndStopWithNoTimes();

    assertOutlastsTheNextLogin(stolen);
  }

  @Test
  @KnownIssue
  void aSecondLossOfEveryDiskWithinAMinuteGivesNoLostShellsName() {
    assertThat(nameAfterARebuild(20_000)).isNotEqualTo(nameAfterARebuild(0));
  }

  /** For a user with a mark, so long after the first moment of a minute. */
  private static long nameAfterARebuild(long afterMs) {
    var rebuilt = new Shard(Shard.COUNTING);
    Device box = rebuilt.put("leaf", "192.0.2.1", Platform.EOS);
    rebuilt.runFor(afterMs);
    rebuilt.state.enterEra(1);
    rebuilt.revoke(rebuilt.mint("alice", box).token());
    return rebuilt.mint("alice", box).given;
  }

  @Test
  @KnownIssue
  void aClosedShellGetsNoRightsFromAnOwnPortRecordThatTakesItsAddress() {
    Session stolen = shard.logIn("alice", leaf).start();
    shard.close();
    shard.logIn("alice", shard.put("router", "192.0.2.2", Platform.IOS)).start();
    shard.put("leaf", "192.0.2.3", Platform.EOS);
    Device router = shard.put("router", "192.0.2.1", Platform.IOS);
    shard.handOverTo(router);

    shard.revoke(stolen.token());

    assertThat(stolen.movedTo(router).command()).isPresent();
  }

  @Test
  @KnownIssue
  void aMarkStopsAShellWhoseLoginExpiredAtTheFirstLevel() {
    shard = new Shard(Level.FIRST);
    leaf = shard.put("leaf", "192.0.2.1", Platform.EOS);
    Session old = shard.logIn("alice", leaf);
    shard.runFor(2 * Shard.LIFETIME_MS);
    shard.take(new Delta.Raised(Shard.COUNTING));

    shard.revoke(old.token());

    assertOutlastsTheNextLogin(old);
  }

  @Test
  @KnownIssue
  void aRevokedConnectionWithNoShellOpensNoneBesideANewerLogin() {
    Session connection = shard.logIn("alice", leaf).start();
    shard.revoke(connection.token());
    connection.stop();
    shard.logIn("alice", leaf).start();

    var exec = new StoreCommand.Exec(connection.line, leaf.prefix(), 7, 0);

    assertThat(((LineSummary) shard.state.apply(exec)).refusal()).isPresent();
  }

  @Test
  @KnownIssue
  void aLoginWithNoLookUpDoesNotHideASessionWhoseStartWasLost() {
    leaf = shard.put("host", "192.0.2.3", Platform.LINUX);
    Session stolen = shard.logIn("alice", leaf).start();
    shard.state.apply(new StoreCommand.Exec(stolen.line, leaf.prefix(), 7, 0));
    shard.logIn("alice", leaf).start().stop();
    stolen.stop();

    shard.revoke(stolen.token());

    assertOutlastsTheNextLogin(stolen);
  }

  @Test
  @KnownIssue
  void norByTakingTheLookUpOfASlowerLogin() {
    leaf = shard.put("host", "192.0.2.3", Platform.LINUX);
    Session slow = shard.mint("alice", leaf);
    shard.state.apply(new StoreCommand.Exec(slow.line, leaf.prefix(), 6, 0));
    Session stolen = shard.logIn("alice", leaf).start();
    shard.state.apply(new StoreCommand.Exec(stolen.line, leaf.prefix(), 7, 0));
    slow.redeem(slow.given, Shard.JUMP_HOST);
    slow.start().stop();
    stolen.stop();

    shard.revoke(stolen.token());

    assertOutlastsTheNextLogin(stolen);
  }

  @Test
  @KnownIssue
  void aSessionWithNoExecDoesNotStandInForOneWhoseStartWasLost() {
    leaf = shard.put("nexus", "192.0.2.3", Platform.NXOS);
    Session stolen = shard.logIn("alice", leaf);
    shard.mint("alice", leaf).start().stop();

    shard.revoke(stolen.token());

    assertOutlastsTheNextLogin(stolen);
  }

  @Test
  void aLogoutReachesAShellAfterEarlierLoginsHaveLostTheirNames() {
    assertLogoutsEndTheLastOf(LineLogins.MAX_NAMED + 4, 0);
  }

  @Test
  void alsoAfterAnyNumberOfRunsThatLoggedOutInTurn() {
    assertLogoutsEndTheLastOf(1000, 200);
  }

  @Test
  @KnownIssue
  void alsoIfHundredsOfRunsWereSignedInAtOnce() {
    assertLogoutsEndTheLastOf(400, 0);
  }

  @Test
  @KnownIssue
  void aStopEndsItsShellThoughTheClockWasSetBackToAClosedShellsLogin() {
    Session first = shard.logIn("alice", leaf);
    first.stop(new DeviceTimes(first.openedAtS, first.openedAtS), 0);
    shard.logIn("alice", leaf);
    shard.close();
    shard.runFor(10_000);
    Session newer = shard.logIn("alice", leaf);
    shard.runFor(30_000);

    newer.stop(new DeviceTimes(newer.openedAtS + 20, newer.openedAtS - 10), 30_000);

    assertThat(newer.command()).isPresent();
  }

  /** Unless {@code lag} is 0, each run logs out that many logins after its own. */
  private void assertLogoutsEndTheLastOf(int count, int lag) {
    var runs = new ArrayList<Session>();
    for (int at = 0; at < count; at++) {
      shard.runFor(1);
      var signIn = new SignIn("alice", at + 1, 1, shard.state.mirror.index(), Long.MAX_VALUE);
      runs.add(shard.logIn(signIn, leaf, Shard.JUMP_HOST).start());
      if (at > 0 && at < count - 4) {
        runs.getLast().stop();
      }
      if (lag > 0 && at >= lag) {
        shard.take(new Delta.Marked(List.of(Mark.logOut(runs.get(at - lag).signIn))));
      }
    }
    assertThat(runs.getLast().command()).isEmpty();

    shard.take(new Delta.Marked(runs.stream().map(it -> Mark.logOut(it.signIn)).toList()));

    assertThat(runs.getLast().command()).isPresent();
  }

  private void assertOutlastsTheNextLogin(Session revoked) {
    shard.logIn("alice", leaf);
    assertThat(revoked.command()).isPresent();
  }
}
