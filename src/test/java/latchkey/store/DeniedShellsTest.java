package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import latchkey.model.Device;
import latchkey.model.DeviceTimes;
import latchkey.model.Digest;
import latchkey.model.Platform;
import latchkey.store.Shard.Session;
import latchkey.store.shells.Scope;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** The known ways in which a good shell is denied. */
class DeniedShellsTest {
  private final Shard shard = new Shard(Shard.COUNTING);
  private Device leaf = shard.put("leaf", "192.0.2.1", Platform.EOS);

  @Test
  @KnownIssue
  void theLateStopOfAClosedShellWithNoStartEndsNoNeighboursRights() {
    Session closed = shard.logIn("alice", leaf);
    shard.runFor(1);
    LoginPage.Listed listed = shard.page(new LoginQuery("", "", false), 0, 1).logins().getFirst();
    shard.state.apply(new StoreCommand.Close(closed.line, Scope.LINE, listed.seen()));
    shard.runFor(10_000);
    Session good = shard.logIn("alice", leaf);
    shard.runFor(30_000);

    var stop = new StoreCommand.Stop(closed.line, closed.task, Digest.of("stop"), 30_000);
    var stamp = new StoreCommand.Stamp(1, DeviceTimes.NONE, leaf.prefix());
    shard.state.apply(new StoreCommand.End(stop, true, stamp));

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void norDoesATimelyOneIfTheNeighbourLoggedInAtOnce() {
    Session closed = shard.logIn("alice", leaf);
    shard.close();
    shard.runFor(100);
    Session good = shard.logIn("alice", leaf);
    shard.runFor(30_000);

    closed.stop(DeviceTimes.NONE, 30_000);

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void anAddressThatComesBackBringsBackNoShellWhoseStopGaveNoTime() {
    Session ended = shard.logIn("alice", leaf).start();
    Device moved = shard.put("leaf", "192.0.2.9", Platform.EOS);
    var stop = new StoreCommand.Stop(ended.line, ended.task, Digest.of("stop"), 0);
    var stamp = new StoreCommand.Stamp(1, DeviceTimes.NONE, moved.prefix());
    shard.state.apply(new StoreCommand.End(stop, false, stamp));
    shard.revoke(ended.token());
    Session good = shard.logIn("alice", moved);

    shard.handOverTo(shard.put("leaf", "192.0.2.1", Platform.EOS));

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void aFurtherSessionWithNoExecWorksThoughItsStartIsLate() {
    leaf = shard.put("nexus", "192.0.2.2", Platform.NXOS);
    Session first = shard.logIn("alice", leaf).start();
    Session further = shard.mint("alice", leaf);

    first.stop();

    assertThat(further.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void aNetworksCoarseShellBarsNoHostThatTakesAnotherOfItsAddresses() {
    shard.budget = 1;
    Device ring = shard.put("ring", "198.51.100.0/24", Platform.EOS);
    shard.logIn("alice", ring).start();
    shard.runFor(3 * Shard.LIFETIME_MS);
    Session good = shard.logIn("alice", leaf).start();
    shard.runFor(1000);

    shard.handOverTo(shard.put("leaf", "198.51.100.9", Platform.EOS));

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void aLookUpThatNoLoginFollowsLetsNoEndedLoginBarALaterOne() {
    leaf = shard.put("host", "192.0.2.2", Platform.LINUX);
    Session ended = shard.logIn("alice", leaf).start();
    shard.state.apply(new StoreCommand.Exec(ended.line, leaf.prefix(), 7, 0));
    ended.stop();
    shard.runFor(10 * Shard.LIFETIME_MS);
    Session good = shard.logIn("alice", leaf).start();

    shard.revoke(ended.token());

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void twoUnaskedSessionsFromTheSecondOfALinesLastStopAreNotItsLogins() {
    leaf = shard.put("nexus", "192.0.2.2", Platform.NXOS);
    Session ended = shard.logIn("alice", leaf).start();
    ended.stop();
    Session good = shard.logIn("alice", leaf).start();
    shard.mint("alice", leaf).start();

    shard.revoke(ended.token());

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void aConnectionThatWaitsLongForItsOnlySessionLetsItsLineEmpty() {
    leaf = shard.put("nexus", "192.0.2.2", Platform.NXOS);
    shard.logIn("bob", leaf).start().stop(); // shows how the box's clock stands
    Session ended = shard.logIn("alice", leaf);
    shard.runFor(40_000);
    shard.mint("alice", leaf).start().stop();
    Session good = shard.logIn("alice", leaf).start();

    shard.revoke(ended.token());

    assertThat(good.command()).isEmpty();
  }

  @Test
  @KnownIssue
  void theStopOfASessionWhoseStartWasLostEndsNoNewerShellWithItsTaskId() {
    leaf = shard.put("host", "192.0.2.2", Platform.LINUX);
    Session first = shard.logIn("alice", leaf);
    shard.state.apply(new StoreCommand.Start(first.line, "pts-1", withNoTimes(1)));
    shard.state.apply(new StoreCommand.Exec(first.line, leaf.prefix(), 7, 0));
    var stop = new StoreCommand.Stop(first.line, "pts-2", Digest.of("stop"), 0);
    shard.state.apply(new StoreCommand.End(stop, false, withNoTimes(2)));
    shard.runFor(Shard.LIFETIME_MS / 2);

    shard.state.apply(new StoreCommand.Exec(first.line, leaf.prefix(), 8, 0));
    Session good = shard.logIn("alice", leaf);
    shard.state.apply(new StoreCommand.Start(good.line, "pts-2", withNoTimes(3)));
    shard.runFor(Shard.LIFETIME_MS * 3 / 4);

    assertThat(good.command()).isEmpty();
  }

  private StoreCommand.Stamp withNoTimes(long record) {
    return new StoreCommand.Stamp(record, DeviceTimes.NONE, leaf.prefix());
  }
}
