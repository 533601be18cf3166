package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import latchkey.feed.Delta;
import latchkey.model.Device;
import latchkey.model.DeviceTimes;
import latchkey.model.Digest;
import latchkey.model.Platform;
import latchkey.store.Shard.Session;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/**
 * The known ways in which a revoked shell runs again. Each test is expected to fail P6, and passes
 * for as long as it does. In each, the shard has just what it would have if the shell had ended.
 */
class RevivedShellsTest {
  private Shard shard = new Shard(Level.NEWEST);
  private Device leaf = shard.put("leaf", "192.0.2.1", Platform.EOS);

  @Test
  void copiesWithNoTimesThatComeAfterAMillionRecordsStandInForALostStart() {
    Session ended = shard.logIn("alice", leaf);
    startAndStopWithNoTimes(ended);
    Session stolen = shard.logIn("alice", leaf);
    shard.revoke(stolen.token());
    startAndStopWithNoTimes(ended);
    assertThat(shard.mint("alice", leaf).given).isEqualTo(1);
    ShellsInDoubtTest.forgetEveryRecord(shard, shard.put("busy", "192.0.2.2", Platform.EOS));

    startAndStopWithNoTimes(ended);

    assertIsRevivedByTheNextLogin(stolen);
  }

  @Test
  void aShellWhoseLoginExpiredAtTheFirstLevelEscapesAMark() {
    shard = new Shard(Level.FIRST);
    leaf = shard.put("leaf", "192.0.2.1", Platform.EOS);
    Session old = shard.logIn("alice", leaf);
    shard.runFor(2 * Shard.LIFETIME_MS);
    shard.take(new Delta.Raised(Level.NEWEST));

    shard.revoke(old.token());

    assertIsRevivedByTheNextLogin(old);
  }

  @Test
  void aRevokedConnectionWithNoShellOpensOneBesideANewerLogin() {
    Session connection = shard.logIn("alice", leaf).start();
    shard.revoke(connection.token());
    connection.stop();
    shard.logIn("alice", leaf).start();

    var exec = new StoreCommand.Exec(connection.line, leaf.prefix(), 7, 0);

    assertThat(((LineSummary) shard.state.apply(exec)).refusal()).as("still wrong").isEmpty();
  }

  private void assertIsRevivedByTheNextLogin(Session revoked) {
    assertThat(revoked.command()).isPresent();
    shard.logIn("alice", leaf);
    assertThat(revoked.command()).as("still wrong").isEmpty();
  }

  private void startAndStopWithNoTimes(Session shell) {
    var stop = new StoreCommand.Stop(shell.line, shell.task, Digest.of("stop"), 0);
    shard.state.apply(new StoreCommand.Start(shell.line, shell.task, stamp(1)));
    shard.state.apply(new StoreCommand.End(stop, false, stamp(2)));
  }

  private StoreCommand.Stamp stamp(long id) {
    return new StoreCommand.Stamp(id, DeviceTimes.NONE, leaf.prefix());
  }
}
