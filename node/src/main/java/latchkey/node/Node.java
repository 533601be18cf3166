package latchkey.node;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import latchkey.config.Endpoint;
import latchkey.config.ProcessConfig;
import latchkey.consensus.CommittedLevel;
import latchkey.consensus.CurrentLayout;
import latchkey.consensus.Surroundings;
import latchkey.link.AddressBook;
import latchkey.link.AddressFile;
import latchkey.link.Credentials;
import latchkey.link.Expiry;
import latchkey.link.Halt;
import latchkey.link.LogQueue;
import latchkey.link.NettyLoop;
import latchkey.link.TlsLink;
import latchkey.model.layout.Layout;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every process has: a loop, a link, and parts to close when it is told to stop. */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** Stopping abruptly is always safe, so a part that hangs is not waited for. */
  private static final long STOP_LIMIT_MS = 10_000;

  private static final String ADDRESS_FILE = ".addresses";
  private static final long LOOK_UP_PERIOD_MS = 15_000;
  private static final long EXPIRY_PERIOD_MS = 3_600_000;

  final ProcessConfig config;
  final Credentials credentials;
  final Map<String, InetSocketAddress> addresses;
  final AddressBook book;
  final FileWatch files;
  final NettyLoop loop;
  final TlsLink link;
  private final CurrentLayout layouts;
  final Surroundings around;

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private Node(ProcessConfig config, boolean ownsFiles) throws IOException {
    this.config = config;
    credentials = config.keys().credentials(config.identity());
    addresses =
        config.peers().entrySet().stream()
            .collect(
                Collectors.toConcurrentMap(
                    Map.Entry::getKey, peer -> peer.getValue().unresolved()));
    book = new AddressBook(new AddressFile(config.auditDir().resolve(ADDRESS_FILE), ownsFiles));
    files = new FileWatch(id());
    loop = own(new NettyLoop("loop"));
    layouts = new CurrentLayout(config.layout());
    link = own(new TlsLink(loop, credentials, book, this::addressOf));
    around =
        new Surroundings(
            config.identity(),
            layouts,
            config.settings(),
            loop,
            link,
            new SecureRandom(),
            new CommittedLevel());
  }

  /** For a process that runs until it is told to stop. */
  static Node forProcess(ProcessConfig config, Path configFile) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Halt.because(failure));
    var node = new Node(config, true);
    node.warnOf(node.credentials::expiry);
    node.watchFiles(configFile);
    node.loop.execute(node::lookUpMembers);
    node.loop.every(LOOK_UP_PERIOD_MS, node::lookUpMembers);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "stop"));
    return node;
  }

  /** For a command that borrows a process's identity, and closes the parts itself. */
  static Node forCommand(ProcessConfig config) throws IOException {
    return new Node(config, false);
  }

  /** With a link of its own, whose connections end with that thread. */
  Surroundings surroundingsOn(EventLoop thread) {
    NettyLoop its = loop.on(thread);
    return around.on(its, new TlsLink(its, credentials, book, this::addressOf));
  }

  String id() {
    return config.identity().id();
  }

  /** The configuration comes first, so that an added member can move as any other does. */
  @Nullable InetSocketAddress addressOf(String member) {
    InetSocketAddress configured = addresses.get(member);
    return configured != null
        ? configured
        : layouts
            .addressOf(member, config.identity().region())
            .map(it -> InetSocketAddress.createUnresolved(it.host(), it.port()))
            .orElse(null);
  }

  /** Whether a store member of its region has one of this machine's addresses. */
  boolean sharesItsMachineWithAMember() {
    return layouts.get().membersIn(config.identity().region()).stream()
        .map(this::addressOf)
        .filter(Objects::nonNull)
        .map(member -> book.find(member).getNow(member).getAddress())
        .anyMatch(address -> address != null && isOwn(address));
  }

  private static boolean isOwn(InetAddress address) {
    try {
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException _) {
      return false;
    }
  }

  /** For a start, since it may wait for the name service. */
  InetSocketAddress resolve(Endpoint endpoint) {
    return book.findFresh(endpoint.unresolved());
  }

  /** Logs a certificate's expiry whenever that is near or past. */
  void warnOf(Supplier<Expiry> expiry) {
    Runnable check =
        () ->
            expiry
                .get()
                .warning(System.currentTimeMillis())
                .ifPresent(it -> LOG.warn("{} needs a new certificate: {}", id(), it));
    check.run();
    loop.every(EXPIRY_PERIOD_MS, check);
  }

  private void watchFiles(Path configFile) {
    files.add(
        "link certificates", config.keys().linkFiles(), () -> config.keys().renew(credentials));
    files.add(
        "peers' addresses",
        List.of(configFile),
        () -> config.peersIn(configFile).forEach((id, at) -> addresses.put(id, at.unresolved())));
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("files").factory())
            .scheduleWithFixedDelay(
                files::look, FileWatch.PERIOD_MS, FileWatch.PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  /** A member may first be needed while the name service is down. */
  private void lookUpMembers() {
    Layout layout = layouts.get();
    layout.regions().stream()
        .flatMap(region -> layout.membersIn(region.name()).stream())
        .map(this::addressOf)
        .filter(Objects::nonNull)
        .forEach(book::find);
  }

  /** Parts close in the reverse of the order in which they were given. */
  synchronized <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  /** Never returns: the process ends on a signal, or halts. */
  void runUntilStopped(String listening) throws InterruptedException {
    LOG.info("{} has started: {}", id(), listening);
    new CountDownLatch(1).await();
  }

  private void stop() {
    try {
      Thread.ofPlatform().daemon().name("close").start(this::closeParts).join(STOP_LIMIT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    LOG.info("{} has stopped", id());
    LogQueue.finish();
  }

  synchronized void closeParts() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("A part did not close cleanly", e);
      }
    }
  }
}
