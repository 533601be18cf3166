package latchkey.tacacs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static latchkey.tacacs.FakeDevice.ADDRESS;
import static latchkey.tacacs.FakeDevice.ALICE;
import static latchkey.tacacs.FakeDevice.KEY;
import static latchkey.tacacs.FakeDevice.OTHER_KEY;
import static latchkey.tacacs.FakeDevice.PERMIT;
import static latchkey.tacacs.FakeDevice.SHOW;
import static latchkey.tacacs.FakeDevice.STOP;
import static latchkey.tacacs.Wire.opening;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
  private static final AccountingReply KEPT =
      new AccountingReply(AccountingReply.Status.SUCCESS, "");
  private static final byte[] PROXY = ProxyHeader.encode(new InetSocketAddress(ADDRESS, 1234));

  private final FakeDevice device = new FakeDevice();
  private final Wire wire = new Wire(ADDRESS, device);

  @Test
  void aSlowExchangeBlocksNoOtherEvenWithTheSameSessionId() throws Exception {
    wire.feed(opening(STOP, 1, true)).feed(opening(SHOW, 1, false));
    assertThat(wire.reply()).isEqualTo(PERMIT);

    device.disk.complete(KEPT);
    assertThat(wire.reply()).isEqualTo(KEPT);
    assertThat(wire.lastReply().has(Header.SINGLE_CONNECT)).isTrue();
    assertThat(wire.closed).isFalse();
  }

  @Test
  void aDeviceIsSentOnByHangingUpOnARecordWhichIsStillKept() {
    device.movesOn = true;

    assertThat(wire.feed(opening(STOP, 1, false)).replies).isEmpty();
    assertThat(wire.closed).isTrue();
    assertThat(device.records).hasSize(1);
  }

  @Test
  void aConnectionThatMayCarryCommandsIsNeverHungUpOn() throws Exception {
    device.movesOn = true;
    device.disk.complete(KEPT);

    assertThat(wire.feed(opening(STOP, 1, true)).reply()).isEqualTo(KEPT);
    assertThat(wire.feed(opening(STOP, 2, false)).reply()).isEqualTo(KEPT);
    assertThat(wire.closed).isFalse();
  }

  @Test
  void onlyARecordIsTakenFromADeviceThatHasGivenUp() throws Exception {
    device.disk.complete(KEPT);
    wire.waitedMs = Deadlines.LEAST_PATIENCE_MS;
    assertThat(wire.feed(opening(SHOW, 1, true)).reply()).isEqualTo(PERMIT);

    wire.peerClosed = true;
    assertThat(wire.feed(opening(SHOW, 2, true)).replies).isEmpty();
    assertThat(wire.feed(opening(STOP, 3, true)).reply()).isEqualTo(KEPT);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1800",
    "1800, 2800",
    "1801, 2800",
    "2790, 2800",
    "2900, 2950",
    "3000, 4800",
    "4000, 4800",
    "5000, 6800"
  })
  void aCommandThatWaitedInTheKernelIsDeniedBeforeItsDeviceWouldRunIt(long waitedMs, long dueMs) {
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.waitedMs = waitedMs;
    wire.leased = true;

    wire.feed(opening(SHOW, 1, true));

    assertDeniedAfter(dueMs - waitedMs, never);
  }

  @ParameterizedTest
  @CsvSource({
    "1800, 2800",
    "2100, 2800",
    "2500, 2800",
    "2900, 2950",
    "4000, 4800",
    "4700, 4800",
    "6000, 7800"
  })
  void oneThatWasHeldThroughAPauseGetsAnotherTryWithinTheSamePatience(long pauseMs, long dueMs) {
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.feed(opening(SHOW, 1, true));

    wire.pause(pauseMs);
    wire.leased = true;

    assertDeniedAfter(dueMs - pauseMs, never);
  }

  @ParameterizedTest
  @CsvSource({"2600, 2800", "2900, 2950", "4700, 4800"})
  void oneThatArrivedDuringAPauseIsDeniedBeforeItsDeviceWouldRunIt(long waitedMs, long dueMs) {
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.pause(6000);
    wire.waitedMs = waitedMs;

    wire.feed(opening(SHOW, 1, true));

    assertDeniedAfter(dueMs - waitedMs, never);
  }

  @ParameterizedTest
  @CsvSource({"1800, 2800", "2500, 2800", "2750, 2850", "2850, 2950", "4000, 4800", "6000, 7800"})
  void oneThatSeemsGoodIsDeniedInTimeOnceTheServerHasRun(long pauseMs, long dueMs) {
    device.seemsGood = true;
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.feed(opening(SHOW, 1, true));

    wire.pause(pauseMs);

    assertDeniedAfter(dueMs - pauseMs, never);
  }

  @ParameterizedTest
  @CsvSource({"2000", "2600", "2799", "2801", "2999", "4799", "4999"})
  void oneThatSeemsGoodGetsTimeToAskAfterAPauseWhateverItsAge(long waitedMs) throws Exception {
    device.seemsGood = true;
    var decision = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> decision;
    wire.pause(6000);
    wire.waitedMs = waitedMs;

    wire.feed(opening(SHOW, 1, true));
    wire.pass(99);
    decision.complete(PERMIT);

    assertThat(wire.reply()).isEqualTo(PERMIT);
  }

  @Test
  void aLeaseGivesItNoMoreTime() {
    device.seemsGood = true;
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.feed(opening(SHOW, 1, true));

    wire.pause(2500);
    wire.leased = true;

    assertDeniedAfter(300, never);
  }

  @Test
  void aLaterPacketOnItsConnectionDoesNotDelayACommandsDenial() {
    var older = heldBehindANewerPacket(2400, 100);

    assertDeniedAfter(150, older);
  }

  @Test
  void norAfterALongerPauseWhenItMayBeJustUnderThreeSecondsOld() {
    assertDeniedAfter(100, heldBehindANewerPacket(4000, 100));
  }

  @Test
  void norIsACommandDeniedSoonerForTheAgeOfALaterOne() {
    assertDeniedAfter(100, heldBehindANewerPacket(4000, 2840));
  }

  @Test
  void oneThatCameAfterItsConnectionWasReadIsNotDatedBeforeThat() {
    wire.pause(4000);
    wire.feed(opening(STOP, 3, true));
    wire.pass(100);

    assertDeniedAfter(1800, heldBehindANewerPacket(0, 0));
  }

  @Test
  void butAReadFromBeforeThePauseGivesItNoMoreTime() {
    wire.feed(opening(STOP, 3, true));

    assertDeniedAfter(100, heldBehindANewerPacket(4000, 100));
  }

  @Test
  void aWokenServerDeniesWhatItFailsToJudge() {
    device.failsToJudge = true;
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.feed(opening(SHOW, 1, true));

    wire.pause(2850);
    wire.pass(100);

    assertThat(never).isCompletedWithValue(device.outOfTime());
  }

  @KnownIssue
  @Test
  void aServerWithAHundredthOfACpuDeniesInTime() {
    device.seemsGood = true;
    assertThat(deniedInBurstsAfterMs(99, 1)).isLessThanOrEqualTo(3000);
  }

  @KnownIssue
  @ParameterizedTest
  @CsvSource({"2850, false", "100, true"})
  void aWokenServerPermitsAGoodCommandThatTakesItOverATenthOfASecond(long ageMs, boolean hidden) {
    device.seemsGood = true;
    var decision = hidden ? heldBehindANewerPacket(4000, ageMs) : heldAlone(4000, ageMs);

    wire.pass(120);
    decision.complete(PERMIT);

    assertThat(decision).isCompletedWithValue(PERMIT);
  }

  private CompletableFuture<AuthorizationReply> heldAlone(long pauseMs, long ageMs) {
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.pause(pauseMs);
    wire.waitedMs = ageMs;
    wire.feed(opening(SHOW, 1, true));
    return never;
  }

  private CompletableFuture<AuthorizationReply> heldBehindANewerPacket(long pauseMs, long ageMs) {
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    byte[] command = opening(SHOW, 1, true);
    byte[] record = opening(STOP, 2, true);
    wire.pause(pauseMs);
    wire.waitedMs = ageMs;
    wire.feed(ByteBuffer.allocate(command.length + record.length).put(command).put(record).array());
    return never;
  }

  @ParameterizedTest
  @CsvSource({"2300, 2800", "3500, 4800"})
  void oneThatNoLongerSeemsGoodIsDeniedBeforeItsDeviceWouldRunIt(long pauseMs, long dueMs) {
    device.seemsGood = true;
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.feed(opening(SHOW, 1, true));
    wire.pause(pauseMs);

    wire.leased = true;
    device.seemsGood = false;

    assertDeniedAfter(dueMs - pauseMs, never);
  }

  @ParameterizedTest
  @CsvSource({"100, 5", "400, 30", "1000, 60", "2000, 150"})
  void inBurstsOneThatSeemsGoodIsDeniedInTimeToo(long stopMs, long burstMs) {
    device.seemsGood = true;
    assertThat(deniedInBurstsAfterMs(stopMs, burstMs)).isLessThanOrEqualTo(2800);
  }

  @Test
  void aBurstThatComesInTimeIsWaitedFor() {
    wire.leased = true;
    wire.waitedMs = 900;
    assertThat(deniedInBurstsAfterMs(1600, 150) + 900).isBetween(2700L, 2800L);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 400, 700, 1000, 1600, 2000, 4000})
  void inBurstsAnyOtherIsDeniedBeforeAStopCanOutlastItsDevice(long stopMs) {
    assertThat(deniedInBurstsAfterMs(stopMs)).isLessThanOrEqualTo(2800);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 400, 700, 1000, 1600, 2000})
  void andWithNoLeaseABurstIsToSpare(long stopMs) {
    assertThat(deniedInBurstsAfterMs(stopMs) + stopMs).isLessThanOrEqualTo(2800);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1000, 1600})
  void butUnderALeaseEveryBurstIsUsed(long stopMs) {
    wire.leased = true;
    assertThat(deniedInBurstsAfterMs(stopMs)).isBetween(2800 - stopMs * 3 / 2, 2800L);
  }

  private long deniedInBurstsAfterMs(long stopMs) {
    return deniedInBurstsAfterMs(stopMs, 3);
  }

  private long deniedInBurstsAfterMs(long stopMs, long burstMs) {
    var never = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> never;
    wire.pause(stopMs);
    wire.pass(burstMs);
    wire.pause(stopMs);
    long sentMs = wire.monotonicMs();
    wire.feed(opening(SHOW, 1, true));
    for (int ranMs = 1; ranMs < 3000 && !never.isDone(); ranMs++) {
      wire.pass(1);
      if (ranMs % burstMs == 0 && !never.isDone()) {
        wire.pause(stopMs);
      }
    }
    assertThat(never).isCompletedWithValue(device.outOfTime());
    return wire.monotonicMs() - sentMs;
  }

  private void assertDeniedAfter(long ms, CompletableFuture<AuthorizationReply> decision) {
    wire.pass(ms - 1);
    assertThat(decision).isNotDone();
    wire.pass(1);
    assertThat(decision).isCompletedWithValue(device.outOfTime());
  }

  @Test
  void recordsPastTheLimitAreShedWhileCommandsAreStillAnswered() throws Exception {
    for (int id = 0; id <= Exchanges.MAX_OPEN_PER_TYPE; id++) {
      wire.feed(opening(STOP, id, true));
    }
    assertThat(((AccountingReply) wire.reply()).status()).isEqualTo(AccountingReply.Status.ERROR);
    assertThat(wire.feed(opening(SHOW, -1, true)).reply()).isEqualTo(PERMIT);
  }

  @Test
  void whateverGoesWrongInAnAuthorizationIsAFail() throws Exception {
    var fail = AuthorizationReply.fail("Internal error.");
    device.decision = () -> failedFuture(new IllegalStateException());
    assertThat(wire.feed(opening(SHOW, 1, true)).reply()).isEqualTo(fail);

    device.decision =
        () -> {
          throw new IllegalStateException();
        };
    assertThat(wire.feed(opening(SHOW, 2, true)).reply()).isEqualTo(fail);

    device.decision = () -> completedFuture(AuthorizationReply.pass(Arguments.of("x".repeat(256))));
    assertThat(wire.feed(opening(SHOW, 3, true)).reply()).isEqualTo(fail);
  }

  @Test
  void duringARotationTheReplyUsesTheKeyOfTheRequest() throws Exception {
    device.keys = List.of(OTHER_KEY, KEY);
    assertThat(wire.feed(opening(SHOW, 1, true)).reply(KEY)).isEqualTo(PERMIT);
  }

  @Test
  void aRemovedDeviceLosesItsOpenConnection() throws Exception {
    assertThat(wire.feed(opening(SHOW, 1, true)).reply()).isEqualTo(PERMIT);

    device.removed = true;
    wire.feed(opening(SHOW, 2, true));
    assertThat(wire.closed).isTrue();
    assertThat(device.complaints).containsExactly("no device has this address");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBoxWhoseRecordHasLeftIsDeniedUnderItsOwnKey(boolean hasAnotherRecord) throws Exception {
    device.removed = !hasAnotherRecord;
    device.keys = List.of(OTHER_KEY);
    device.formerKeys = List.of(KEY);

    for (int id = 1; id <= 2; id++) {
      var reply = (AuthorizationReply) wire.feed(opening(SHOW, id, true)).reply(KEY);
      assertThat(reply.status()).isEqualTo(AuthorizationReply.Status.FAIL);
    }
    wire.feed(opening(AuthenticationStart.pap(ALICE, "right"), 3, true));
    assertThat(((AuthenticationReply) wire.reply(KEY)).status())
        .isEqualTo(AuthenticationReply.Status.ERROR);
    assertThat(device.logins).isEmpty();
  }

  @Test
  void aRetiredKeyStopsWorkingOnAnOpenConnectionWhichClosesOnceItsRepliesAreOut() throws Exception {
    wire.feed(opening(STOP, 1, true));
    device.keys = List.of(OTHER_KEY);
    wire.feed(opening(AuthenticationStart.pap(ALICE, "right"), 2, true));

    assertThat(((AuthenticationReply) wire.reply(OTHER_KEY)).status())
        .isEqualTo(AuthenticationReply.Status.ERROR);
    assertThat(device.complaints).singleElement().asString().startsWith("wrong key");
    assertThat(wire.closed).isFalse();
    device.disk.complete(KEPT);
    assertThat(wire.reply()).isEqualTo(KEPT);
    assertThat(wire.closed).isTrue();
  }

  @Test
  void anUnencryptedPacketIsDropped() {
    var header = new Header(Header.VERSION_DEFAULT, Header.AUTHORIZATION, 1, Header.UNENCRYPTED, 1);
    wire.feed(new Packet(header, SHOW.encode()).toBytes());
    assertDropped(wire, "unencrypted");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anUnknownTypeGetsItsOwnHeaderBackWithNoBody(int sequence) {
    var unknown = new Header(Header.VERSION_DEFAULT, 9, sequence, 0x10, 7);
    wire.feed(new Packet(unknown, new byte[5]).toBytes());

    var echo = new Header(Header.VERSION_DEFAULT, 9, sequence + 1, 0x10, 7);
    assertThat(wire.replies).containsExactly(new Packet(echo, new byte[0]).toBytes());
    assertThat(wire.closed).isTrue();
  }

  @Test
  void anUnknownMinorVersionDecidesNothing() throws Exception {
    var header = new Header(Header.VERSION_ONE + 1, Header.AUTHENTICATION, 1, 0, 7);
    wire.feed(Packet.seal(header, AuthenticationStart.pap(ALICE, "right"), KEY).toBytes());

    assertThat(((AuthenticationReply) wire.reply()).status())
        .isEqualTo(AuthenticationReply.Status.ERROR);
    assertThat(device.logins).isEmpty();
  }

  @Test
  void aSequenceNumberNeverWraps() {
    var last = new Header(Header.VERSION_DEFAULT, Header.AUTHENTICATION, 255, 0, 1);
    wire.feed(Packet.seal(last, new AuthenticationContinue("right", false), KEY).toBytes());
    assertThat(wire.replies).isEmpty();
    assertThat(wire.closed).isTrue();
  }

  @Test
  void anOversizedPacketIsDroppedAtItsHeader() {
    byte[] header = new Packet(Header.opening(SHOW, 1, false), new byte[0]).toBytes();
    ByteBuffer.wrap(header).putInt(8, Packet.MAX_BYTES - Header.BYTES + 1);
    assertDropped(wire.feed(header), "larger than 65536");
  }

  @Test
  void invalidAccountingFlagsAreAnError() throws Exception {
    var both = new AccountingRequest(0x06, ALICE, Arguments.NONE);
    assertThat(((AccountingReply) wire.feed(opening(both, 1, false)).reply()).status())
        .isEqualTo(AccountingReply.Status.ERROR);
  }

  @Test
  void aListedBalancerNamesTheDeviceHoweverTheBytesAreSplit() throws Exception {
    var balanced = new Wire(FakeDevice.BALANCER, device);
    for (byte[] part : List.of(PROXY, opening(SHOW, 1, false))) {
      for (byte each : part) {
        balanced.feed(each);
      }
    }
    assertThat(balanced.reply()).isEqualTo(PERMIT);
  }

  @Test
  void aProxyHeaderFromAnyoneElseIsDropped() {
    assertDropped(wire.feed(PROXY).feed(opening(SHOW, 1, false)), "not listed");
  }

  @Test
  void trickledBytesDoNotExtendAPacketsTime() throws Exception {
    byte[] request = opening(SHOW, 1, true);
    wire.feed(request).reply();
    wire.feed(request[0]).pass(Connection.PACKET_MS - 1);
    assertThat(wire.closed).isFalse();
    wire.feed(request[1]).pass(1);
    assertDropped(wire, "no whole packet");
  }

  @Test
  void aSilentConnectionIsDropped() {
    wire.pass(Connection.PACKET_MS);
    assertDropped(wire, "no whole packet");
  }

  @Test
  void aSharedConnectionIsKeptUntilItsIdleLimit() {
    wire.feed(opening(SHOW, 1, true)).pass(Connection.IDLE_MS - 1);
    assertThat(wire.closed).isFalse();
    wire.pass(1);
    assertThat(wire.closed).isTrue();
  }

  @Test
  void damagedStreamsNeverThrowAndAlwaysEnd() {
    var random = new Random(8907);
    List<byte[]> samples =
        List.of(
            PROXY,
            opening(SHOW, 1, true),
            opening(STOP, 2, true),
            opening(AuthenticationStart.ascii(ALICE, ""), 3, true));
    device.disk.complete(KEPT);
    for (int run = 0; run < 2000; run++) {
      var damaged = new Wire(run % 2 == 0 ? ADDRESS : FakeDevice.BALANCER, device);
      for (int part = 0; part < 3; part++) {
        byte[] bytes = samples.get(random.nextInt(samples.size())).clone();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        damaged.feed(bytes);
      }
      damaged.pass(Connection.IDLE_MS);
      assertThat(damaged.closed).isTrue();
    }
  }

  private void assertDropped(Wire dropped, String complaint) {
    assertThat(dropped.replies).isEmpty();
    assertThat(dropped.closed).isTrue();
    assertThat(device.complaints).singleElement().asString().contains(complaint);
  }
}
