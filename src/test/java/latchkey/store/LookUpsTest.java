package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.model.Platform;
import latchkey.store.Shard.Session;
import latchkey.store.shells.Scope;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** Each connection to a Linux host has one look-up, however many passwords it tries. */
class LookUpsTest {
  private final Shard shard = new Shard(Level.NEWEST);
  private final Device host = shard.put("host", "192.0.2.1", Platform.LINUX);
  private final Line line = shard.mint("alice", host).line;
  private long permits;

  @Test
  void aLoginThatWasLookedUpBeforeItsNameHadAShellHidesNoSessionWhoseStartWasLost() {
    lookUp();
    Session stolen = connect().start();
    lookUp();
    shard.restart();
    shard.logIn("alice", host).start().stop();
    stolen.stop();

    assertIsStillCounted(stolen);
  }

  @Test
  void norDoPasswordsThatAreTypedAgain() {
    Session stolen = connect().start();
    lookUp();
    lookUp();
    mistype("first");
    mistype("second");
    shard.logIn("alice", host).start().stop();
    stolen.stop();

    assertIsStillCounted(stolen);
  }

  @Test
  void norDoesALateCopyOfOne() {
    Session stolen = connect().start();
    lookUp();
    mistype("first");
    shard.logIn("alice", host).start().stop();
    lookUp();
    mistype("first");
    shard.state.apply(
        new StoreCommand.Mistype(line, host.prefix(), Digest.of("late"), shard.nowMs - 1));
    stolen.stop();

    assertIsStillCounted(stolen);
  }

  @Test
  void norDoesAClose() {
    Session stolen = connect().start();
    shard.runFor(1);
    LoginPage.Listed listed = shard.page(new LoginQuery("", "", false), 0, 1).logins().getFirst();
    shard.state.apply(new StoreCommand.Close(line, Scope.LINE, listed.seen()));
    lookUp();
    stolen.stop();

    assertIsStillCounted(stolen);
  }

  @Test
  void aMistypedTokenLeavesNothingBehind() {
    Session first = connect().start();
    lookUp();
    mistype("first");

    first.stop();

    assertNothingIsListed();
  }

  @Test
  void norDoLoginsThatOverlap() {
    Session first = connect();
    Stream.generate(() -> 0).limit(40).forEach(_ -> lookUp());
    first.start();
    List<Session> others =
        Stream.generate(() -> shard.logIn("alice", host).start()).limit(40).toList();

    first.stop();
    others.forEach(Session::stop);

    assertNothingIsListed();
  }

  @Test
  void norDoesAPromptThatHasTimedOut() {
    lookUp();
    shard.runFor(121_000);
    Session first = connect().start();

    connect().start().stop();
    first.stop();

    assertNothingIsListed();
  }

  private void assertIsStillCounted(Session stolen) {
    shard.revoke(stolen.token());
    assertThat(shard.logIn("alice", host).given).isEqualTo(1);
    assertThat(stolen.command()).isPresent();
  }

  private void assertNothingIsListed() {
    assertThat(shard.page(new LoginQuery("", "", false), 0, 9).logins()).isEmpty();
  }

  private Session connect() {
    lookUp();
    return shard.logIn("alice", host);
  }

  private void lookUp() {
    shard.state.apply(new StoreCommand.Exec(line, host.prefix(), ++permits, 0));
  }

  private void mistype(String request) {
    shard.state.apply(
        new StoreCommand.Mistype(line, host.prefix(), Digest.of(request), shard.nowMs));
  }
}
