package latchkey.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import latchkey.runtime.Patience;
import latchkey.wire.Level;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsLinkTest {
  private static final Authority AUTHORITY = Authority.create("test");
  private static final Identity STORE = new Identity("west-store-0-0", Identity.Kind.STORE, "west");
  private static final Identity SERVER =
      new Identity("west-server-0", Identity.Kind.SERVER, "west");
  private static final Identity CARRIER =
      new Identity("east-store-0-0", Identity.Kind.STORE, "east");
  private static final long PATIENT_MS = 30_000;

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final NettyLoop storeLoop = closeLater(new NettyLoop("store"));
  private final NettyLoop serverLoop = closeLater(new NettyLoop("server"));
  private volatile Service service = (_, request) -> completedFuture(request);
  private volatile int committedLevel = Level.NEWEST;
  private LinkListener listener;
  private InetSocketAddress address;

  @BeforeEach
  void listen() throws IOException {
    listener = closeLater(new LinkListener(credentials(STORE), () -> committedLevel));
    listener.serve(storeLoop, (caller, request) -> service.handle(caller, request));
    listener.serveGroup(storeLoop, Set.of("west-store-0-1"), (_, body) -> completedFuture(body));
    address = listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  @AfterEach
  void closeAll() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "BULK"})
  void theServiceSeesTheCallerAndBothEndsRunOnTheirLoops(Lane lane) throws Exception {
    service =
        (caller, _) -> completedFuture(bytes(caller + " " + storeLoop.eventLoop().inEventLoop()));
    var link = link(credentials(SERVER), address);

    var seen =
        CompletableFuture.supplyAsync(() -> lane, serverLoop)
            .thenComposeAsync(
                _ ->
                    link.call(STORE.id(), lane, bytes("hi"), PATIENT_MS)
                        .thenApply(r -> text(r) + " " + serverLoop.eventLoop().inEventLoop()),
                serverLoop);

    assertThat(seen.get()).isEqualTo(SERVER + " true true");
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "BULK"})
  void manyCallsOfAllSizesEachGetTheirOwnReply(Lane lane) throws Exception {
    var link = link(credentials(SERVER), address);
    var random = new Random(1);
    var requests =
        IntStream.range(0, 5000).mapToObj(i -> new byte[i % 500 == 0 ? 2 << 20 : i % 300]).toList();
    requests.forEach(random::nextBytes);

    var replies = requests.stream().map(r -> link.call(STORE.id(), lane, r, PATIENT_MS)).toList();

    for (int i = 0; i < requests.size(); i++) {
      assertThat(replies.get(i).get()).isEqualTo(requests.get(i));
    }
  }

  @Test
  void theCallsOfManyServersAreEachServedInOrderAndOnTheLoop() throws Exception {
    var served = new HashMap<Byte, Integer>();
    service =
        (_, request) ->
            completedFuture(
                bytes(
                    served.merge(request[0], 1, Integer::sum)
                        + " "
                        + storeLoop.eventLoop().inEventLoop()));
    var replies = new ArrayList<CompletableFuture<byte[]>>();

    for (byte server = 0; server < 2 * LinkListener.MOST_CARRIED_BY_THE_LOOP; server++) {
      var link = link(credentials(SERVER), address);
      for (int call = 0; call < 50; call++) {
        replies.add(link.call(STORE.id(), Lane.LIVE, new byte[] {server}, PATIENT_MS));
      }
    }

    for (int at = 0; at < replies.size(); at++) {
      assertThat(text(replies.get(at).get())).isEqualTo((at % 50 + 1) + " true");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "BULK"})
  void aCallThroughACarrierArrivesInItsCallersName(Lane lane) throws Exception {
    service = (caller, request) -> completedFuture(bytes(caller.id() + text(request)));
    String large = "x".repeat(8 << 20);

    var reply =
        viaCarrier(address).callThrough(CARRIER.id(), STORE.id(), lane, bytes(large), PATIENT_MS);

    assertThat(text(reply.get()).equals(SERVER.id() + large)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTransferOutlastsItsTimeOutWhileItsBytesMove(boolean isTheRequestLong) throws Exception {
    var large = new byte[600_000];
    service = (_, _) -> completedFuture(isTheRequestLong ? new byte[1] : large);
    var relay = closeLater(new Relay(address));
    var link = link(credentials(SERVER), relay.address());
    link.call(STORE.id(), Lane.BULK, new byte[1], PATIENT_MS).get();
    relay.setBytesPerSecond(100_000);

    var reply = link.call(STORE.id(), Lane.BULK, isTheRequestLong ? large : new byte[1], 3000);

    assertThat(reply.get()).hasSize(isTheRequestLong ? 1 : large.length);
  }

  @Test
  void aTransferThatIsNeverAnsweredTimesOutBesideCallsThatAre() throws Exception {
    service =
        (_, request) -> request.length == 0 ? new CompletableFuture<>() : completedFuture(request);
    var link = link(credentials(SERVER), address);
    call(link, "hi", PATIENT_MS).get();

    var reply = link.transfer(STORE.id(), Lane.LIVE, new byte[0], 500);
    while (!reply.isDone()) {
      call(link, "hi", PATIENT_MS).get();
    }

    assertThat(failureOf(reply)).hasMessageContaining("timed out");
  }

  @Test
  void aCarrierCannotPassOneMemberOffAsAnother() throws IOException {
    var reply =
        viaCarrier(address).callThrough(CARRIER.id(), "other", Lane.LIVE, bytes("hi"), PATIENT_MS);
    assertThat(failureOf(reply)).hasMessageContaining("is west-store-0-0");
  }

  @Test
  void aTunnelGivesNoRightsAndLeadsOnlyToMembers() throws IOException {
    var raft =
        viaCarrier(address)
            .callThrough(CARRIER.id(), STORE.id(), Lane.CONSENSUS, bytes("hi"), PATIENT_MS);
    var elsewhere =
        viaCarrier(null).callThrough(CARRIER.id(), "no-member", Lane.LIVE, bytes("hi"), PATIENT_MS);

    assertThat(failureOf(raft)).hasMessageContaining("not open to " + SERVER.id());
    assertThat(failureOf(elsewhere)).hasMessageNotContaining("timed out");
  }

  /** A link that knows only the carrier, which finds every member at this address. */
  private TlsLink viaCarrier(InetSocketAddress member) throws IOException {
    var carrier = closeLater(new LinkListener(credentials(CARRIER), () -> committedLevel));
    carrier.carry(new AddressBook(), _ -> member);
    var door = carrier.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return closeLater(new TlsLink(serverLoop, credentials(SERVER), Map.of(CARRIER.id(), door)));
  }

  @Test
  void aDiallerLearnsWhichLevelItsPeerSupports() throws Exception {
    var link = link(credentials(SERVER), address);
    assertThat(link.levelOf(STORE.id())).as("before any connection").isEqualTo(Level.FIRST);

    call(link, "hi", PATIENT_MS).get();

    assertThat(link.levelOf(STORE.id())).isEqualTo(Level.NEWEST);
  }

  @Test
  void aProcessBelowTheCommittedLevelIsToldWhyItIsTurnedAway() throws IOException {
    committedLevel = Level.NEWEST + 1;

    assertThat(failureOf(call(link(credentials(SERVER), address), "hi", PATIENT_MS)))
        .hasMessageContaining("committed feature level " + committedLevel);
  }

  @Test
  void aFailingServiceFailsOnlyThatCall() throws Exception {
    var link = link(credentials(SERVER), address);
    service = (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("not today"));
    var failure = failureOf(call(link, "one", PATIENT_MS));
    assertThat(failure).hasMessageContaining("not today");

    service = (_, request) -> completedFuture(request);
    assertThat(text(call(link, "two", PATIENT_MS).get())).isEqualTo("two");
  }

  @Test
  void aRefusedConnectionFailsItsCalls() throws IOException {
    listener.close();
    var failure = failureOf(call(link(credentials(SERVER), address), "hi", PATIENT_MS));
    assertThat(failure).hasMessageContaining("refused");
  }

  @Test
  void aPeerIsDialledAtItsLastAddressWhileLookUpsHang() throws Exception {
    var answers = new Semaphore(1);
    AddressBook.NameService names =
        _ -> {
          answers.acquireUninterruptibly();
          return address.getAddress();
        };
    var named = InetSocketAddress.createUnresolved("store.invalid", address.getPort());
    var book = new AddressBook(names, new AddressBook.Memory() {});
    var link = closeLater(new TlsLink(serverLoop, credentials(SERVER), book, _ -> named));
    call(link, "first", PATIENT_MS).get();

    assertThat(link.call(STORE.id(), Lane.BULK, bytes("hi"), PATIENT_MS).get()).hasSize(2);
    answers.release();
  }

  @Test
  void aDiallerNoticesThatItReachedAnotherProcess() throws IOException {
    var link = closeLater(new TlsLink(serverLoop, credentials(SERVER), Map.of("other", address)));
    var failure = failureOf(link.call("other", Lane.LIVE, bytes("hi"), PATIENT_MS));
    assertThat(failure).hasMessageContaining("is west-store-0-0");
  }

  @Test
  void aCertificateOfAnotherClusterIsRefused() throws IOException {
    var stranger =
        new Credentials(List.of(AUTHORITY.certificate()), Authority.create("test").issue(SERVER));
    var arrived = new CopyOnWriteArrayList<Identity>();
    service =
        (caller, request) -> {
          arrived.add(caller);
          return completedFuture(request);
        };
    assertThat(failureOf(call(link(stranger, address), "hi", PATIENT_MS)))
        .hasMessageNotContaining("timed out");
    assertThat(arrived).isEmpty();
  }

  @Test
  void anApiCertificateIsNoIdentity() {
    var api = AUTHORITY.issueForApi(SERVER.id(), List.of("localhost", "127.0.0.1"));
    assertThat(catchThrowable(() -> new Credentials(List.of(AUTHORITY.certificate()), api)))
        .hasMessageContaining("not the certificate of a process");
  }

  @Test
  void onlyMembersOfTheGroupMayUseTheConsensusLane() throws Exception {
    var member = link(credentials(new Identity("west-store-0-1", STORE.kind(), "west")), address);
    var outsider = link(credentials(new Identity("west-store-1-1", STORE.kind(), "west")), address);

    assertThat(member.call(STORE.id(), Lane.CONSENSUS, bytes("hi"), PATIENT_MS).get()).hasSize(2);
    assertThat(failureOf(outsider.call(STORE.id(), Lane.CONSENSUS, bytes("hi"), PATIENT_MS)))
        .hasMessageContaining("not open to west-store-1-1");
  }

  @Test
  void callsPastTheLimitAreRefusedWithoutWaiting() throws IOException {
    service = (_, _) -> new CompletableFuture<>();
    var link = link(credentials(SERVER), address);
    for (int i = 0; i < Peer.MAX_CALLS; i++) {
      call(link, "held", PATIENT_MS);
    }
    var failure = failureOf(call(link, "one more", PATIENT_MS));
    assertThat(failure).hasMessageContaining("too many");
  }

  @Test
  void aSilentConnectionIsReplacedAndWhatTimedOutUnsentIsNeverSent() throws Exception {
    var arrived = new CopyOnWriteArrayList<String>();
    service =
        (_, request) -> {
          arrived.add(text(request));
          return completedFuture(request);
        };
    var relay = closeLater(new Relay(address));
    var link = link(credentials(SERVER), relay.address());
    call(link, "before", PATIENT_MS).get();

    relay.cut();
    assertThat(failureOf(call(link, "swallowed", 1100))).hasMessageEndingWith(": timed out");
    assertThat(failureOf(call(link, "unsent", 1100))).hasMessageEndingWith("before it was sent");
    relay.heal();

    call(link, "after", PATIENT_MS).get(15, SECONDS);
    assertThat(arrived).containsExactly("before", "after");
  }

  @Test
  void aConnectionThatFallsSilentWithAFullBufferIsReplaced() throws Exception {
    var arrived = new CompletableFuture<Void>();
    var held = new CompletableFuture<byte[]>();
    service = (_, request) -> arrived.complete(null) ? held : completedFuture(request);
    var relay = closeLater(new Relay(address));
    var link = link(credentials(SERVER), relay.address());
    var last = call(link, "last to be answered", PATIENT_MS);
    arrived.get();

    relay.clog();
    assertThat(failureOf(call(link, "x".repeat(24 << 20), 500))).hasMessageContaining("timed out");
    held.complete(new byte[0]);
    last.get();
    assertThat(failureOf(call(link, "unsent", 1100))).hasMessageEndingWith("before it was sent");

    assertThat(call(link, "after", PATIENT_MS).get(15, SECONDS)).hasSize(5);
  }

  @Test
  void aServerDialsAfreshOnlyWhileACallWaits() throws Exception {
    var relay = closeLater(new Relay(address));
    var link = link(credentials(SERVER), relay.address());
    relay.cut();
    assertThat(failureOf(call(link, "unsent", 100))).hasMessageEndingWith("before it was sent");

    Thread.sleep(4500);

    assertThat(relay.accepted()).isLessThanOrEqualTo(2);
    relay.heal();
    assertThat(call(link, "after", PATIENT_MS).get(15, SECONDS)).hasSize(5);
  }

  @Test
  void oneOfACrowdLeavesNoDialToTheEndOfACut() throws Exception {
    var silent = closeLater(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    var link = link(credentials(SERVER), (InetSocketAddress) silent.getLocalSocketAddress());
    link.dialSparingly();

    var call = call(link, "unsent", 1000);

    try (Socket dialled = silent.accept()) {
      dialled.setSoTimeout((int) Credentials.HANDSHAKE_MS / 2);
      assertThat(dialled.getInputStream().readAllBytes()).as("a hello, and the end").isNotEmpty();
    }
    assertThat(failureOf(call)).hasMessageEndingWith("before it was sent");
  }

  @Test
  void onlyAnAnswerToAHandshakeShowsThatACutIsOver() throws Exception {
    var relay = closeLater(new Relay(address));
    var link = link(credentials(SERVER), relay.address());
    relay.cut();
    assertThat(failureOf(call(link, "unsent", 300))).hasMessageEndingWith("before it was sent");
    assertThat(link.isShakingHands(STORE.id())).isFalse();

    relay.heal();
    call(link, "after", PATIENT_MS).get(15, SECONDS);

    assertThat(link.isShakingHands(STORE.id())).isTrue();
  }

  @Test
  void aHandshakeSlowerThanTheRetriesStillSucceeds() throws Exception {
    var relay = closeLater(new Relay(address));
    relay.delayConnections(2500);
    assertThat(call(link(credentials(SERVER), relay.address()), "hi", PATIENT_MS).get()).hasSize(2);
  }

  @Test
  void credentialsReadFromFilesTrustEachAuthorityListed(@TempDir Path dir) throws Exception {
    String another = Pem.text(Authority.create("test").certificate());
    CertifiedKey own = AUTHORITY.issue(SERVER);
    Files.writeString(dir.resolve("ca"), another + Pem.text(AUTHORITY.certificate()));
    Files.writeString(dir.resolve("cert"), Pem.text(own.certificate()));
    Files.writeString(dir.resolve("key"), Pem.text(own.key()));

    var read = Credentials.read(dir.resolve("ca"), dir.resolve("cert"), dir.resolve("key"));

    assertThat(read.identity()).isEqualTo(SERVER);
    assertThat(call(link(read, address), "hi", PATIENT_MS).get()).hasSize(2);
    assertThat(catchThrowable(() -> Pem.readCertificate(dir.resolve("key"))))
        .hasMessageContaining("BEGIN CERTIFICATE");
  }

  @Test
  void aTaskThatThrowsIsReportedAsACrash() throws Exception {
    var crash = new CompletableFuture<Throwable>();
    closeLater(new NettyLoop("crashing", crash::complete))
        .schedule(
            1,
            () -> {
              throw new IllegalStateException("half done");
            });
    assertThat(crash.get()).hasMessage("half done");
  }

  private TlsLink link(Credentials credentials, InetSocketAddress store) {
    return closeLater(new TlsLink(serverLoop, credentials, Map.of(STORE.id(), store)));
  }

  private <T extends AutoCloseable> T closeLater(T closeable) {
    opened.push(closeable);
    return closeable;
  }

  private static CompletableFuture<byte[]> call(Link link, String text, long timeoutMs) {
    return link.call(STORE.id(), Lane.LIVE, bytes(text), timeoutMs);
  }

  private static LinkException failureOf(CompletableFuture<byte[]> reply) {
    return (LinkException) catchThrowable(reply::get).getCause();
  }

  @Test
  void aDroppedAuthorityEndsItsConnectionsAndARenewedCallerGetsIn() throws Exception {
    Authority next = Authority.create("next");
    var both = List.of(AUTHORITY.certificate(), next.certificate());
    Credentials store = credentials(STORE);
    var server = new Credentials(both, AUTHORITY.issue(SERVER));
    var door = closeLater(new LinkListener(store, () -> committedLevel));
    door.serve(storeLoop, service);
    var link = link(server, door.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    BooleanSupplier answers =
        () ->
            link.call(STORE.id(), Lane.LIVE, bytes("hi"), PATIENT_MS)
                .handle((_, failure) -> failure == null)
                .join();
    assertThat(answers.getAsBoolean()).isTrue();

    store.renew(List.of(next.certificate()), next.issue(STORE));
    Patience.await(
        Duration.ofMillis(PATIENT_MS), () -> !answers.getAsBoolean(), () -> "it is still trusted");

    server.renew(both, next.issue(SERVER));
    Patience.await(Duration.ofMillis(PATIENT_MS), answers, () -> "it is still refused");
  }

  @Test
  void aRenewalThatDoesNotFitChangesNothing() throws Exception {
    Credentials server = credentials(SERVER);
    var halfCopied =
        new CertifiedKey(AUTHORITY.issue(SERVER).chain(), AUTHORITY.issue(SERVER).key());

    for (var own :
        List.of(halfCopied, AUTHORITY.issue(STORE), Authority.create("other").issue(SERVER))) {
      assertThatThrownBy(() -> server.renew(List.of(AUTHORITY.certificate()), own))
          .isInstanceOf(GeneralSecurityException.class);
    }

    assertThat(
            text(link(server, address).call(STORE.id(), Lane.LIVE, bytes("hi"), PATIENT_MS).get()))
        .isEqualTo("hi");
  }

  private static Credentials credentials(Identity identity) throws IOException {
    return new Credentials(List.of(AUTHORITY.certificate()), AUTHORITY.issue(identity));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
