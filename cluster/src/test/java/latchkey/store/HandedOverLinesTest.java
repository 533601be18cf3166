package latchkey.store;

import static latchkey.store.logins.SessionRecord.Kind.START;
import static latchkey.store.logins.SessionRecord.Kind.STOP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Platform;
import latchkey.model.Refusal;
import latchkey.model.Subject;
import latchkey.model.Upstream;
import latchkey.store.Shard.Session;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** A server passes a plain name on to the upstream if the shard permits it, or has no login. */
class HandedOverLinesTest {
  private final Shard shard = new Shard(Level.NEWEST);
  private final Device ios = shard.put("ios", "192.0.2.1", Platform.IOS);
  private final Device eos = shard.put("eos", "192.0.2.2", Platform.EOS);

  @Test
  void aTokensShellEndsWithItsLogoutOrItsLifetimeAndNoOtherLineIsBarred() {
    Session loggedOut = shard.logInPlainly("alice", ios);
    Session expired = shard.logInPlainly("alice", eos);
    Session other = shard.mint("bob", ios);
    handOver(ios);
    handOver(eos);
    assertThat(loggedOut.command()).isEmpty();

    shard.logOut(loggedOut.signIn);
    assertThat(loggedOut.command()).contains(Refusal.BARRED);
    shard.runFor(2 * Shard.LIFETIME_MS);
    shard.restart();

    assertThat(expired.command()).contains(Refusal.BARRED);
    assertThat(other.command()).contains(Refusal.NO_LOGIN);
    assertThat(isRetired("ios")).isFalse();
  }

  @Test
  void anOldPasswordTakesAPortAtOnceAndASharedLineOnceTheShellHasStopped() {
    Session onAPort = shard.logInPlainly("alice", ios).account(START, "1");
    Session shared = shard.logInPlainly("alice", eos).account(START, "1");
    handOver(ios);
    handOver(eos);
    shard.runFor(Shard.LIFETIME_MS);

    assertThat(afterAnOldPassword(onAPort)).contains(Refusal.NO_LOGIN);
    assertThat(afterAnOldPassword(shared)).contains(Refusal.BARRED);
    shared.account(STOP, "1");
    assertThat(afterAnOldPassword(shared)).contains(Refusal.NO_LOGIN);
    assertThat(shared.account(START, "2").command()).contains(Refusal.NO_LOGIN);
  }

  @Test
  void aShellThatTheShardHasDroppedIsBarredUntilAClose() {
    shard.budget = 1;
    Session dropped = shard.logInPlainly("alice", eos).account(START, "1");
    shard.logInPlainly("bob", eos).account(START, "2");
    handOver(eos);
    shard.runFor(3 * Shard.LIFETIME_MS);

    assertThat(
            shard.state.lines().summary(dropped.lineUnder(0, "elsewhere"), shard.nowMs).refusal())
        .contains(Refusal.BARRED);
    assertThat(afterAnOldPassword(dropped)).contains(Refusal.BARRED);
    shard.closeNamesOf(Subject.device("eos"));
    assertThat(dropped.command()).contains(Refusal.NO_LOGIN);
  }

  @Test
  void soIsOneThatItMayHaveLost() {
    Session unknown = shard.mint("alice", ios);
    shard.state.lines().stateLost(shard.state.mirror.index(), true, shard.nowMs);
    handOver(ios);

    assertThat(unknown.command()).contains(Refusal.BARRED);
    shard.closeNamesOf(Subject.device("ios"));
    assertThat(unknown.command()).contains(Refusal.NO_LOGIN);
  }

  @Test
  void aBoxWhoseLinesAreUnderAnotherNameOrPlatformNeedsAClose() {
    handOver(shard.put("ios", "192.0.2.1", Platform.NXOS));
    handOver(eos);
    assertThat(isRetired("eos")).isFalse();
    shard.edit(new Edit.RemoveDevice("eos"), withAnUpstream("renamed", eos, "west"));

    assertThat(isRetired("ios")).isTrue();
    assertThat(isRetired("renamed")).isTrue();
  }

  @Test
  void soDoesOneThatLeavesItsRegion() {
    handOver(ios);
    shard.edit(withAnUpstream("ios", ios, "east"));

    assertThat(isRetired("ios")).isTrue();
  }

  private boolean isRetired(String device) {
    return shard.state.mirror.view().names().isPlainRetired("alice", device);
  }

  private Optional<Refusal> afterAnOldPassword(Session on) {
    shard.state.apply(new StoreCommand.Vacate(on.line, shard.state.mirror.index()));
    return on.command();
  }

  private void handOver(Device device) {
    var servers = List.of(Upstream.Server.parse("192.0.2.31"));
    shard.edit(
        new Edit.PutUpstream(new Upstream("old", servers, Optional.empty(), List.of())),
        withAnUpstream(device.name(), device, "west"));
  }

  private static Edit withAnUpstream(String name, Device it, String region) {
    return new Edit.PutDevice(
        new Device(
            name,
            it.prefix(),
            it.platform(),
            region,
            List.of(),
            it.sealedSecrets(),
            true,
            0,
            false,
            List.of(),
            "old"));
  }
}
