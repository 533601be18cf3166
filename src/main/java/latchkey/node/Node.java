package latchkey.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import latchkey.config.ProcessConfig;
import latchkey.consensus.CommittedLevel;
import latchkey.consensus.CurrentLayout;
import latchkey.consensus.Surroundings;
import latchkey.link.Credentials;
import latchkey.link.Halt;
import latchkey.link.LogQueue;
import latchkey.link.NettyLoop;
import latchkey.link.TlsLink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every process has: a loop, a link, and parts to close when it is told to stop. */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** Stopping abruptly is always safe, so a part that hangs is not waited for. */
  private static final long STOP_LIMIT_MS = 10_000;

  final ProcessConfig config;
  final Credentials credentials;
  final Map<String, InetSocketAddress> addresses;
  final NettyLoop loop;
  private final CurrentLayout layouts;
  final Surroundings around;

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private Node(ProcessConfig config) throws IOException {
    this.config = config;
    credentials = config.keys().credentials(config.identity());
    addresses =
        config.peers().entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, peer -> peer.getValue().unresolved()));
    loop = own(new NettyLoop("loop"));
    layouts = new CurrentLayout(config.layout());
    TlsLink link = own(new TlsLink(loop, credentials, this::addressOf));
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
  static Node forProcess(ProcessConfig config) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Halt.because(failure));
    var node = new Node(config);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "stop"));
    return node;
  }

  /** For a command that borrows a process's identity, and closes the parts itself. */
  static Node forCommand(ProcessConfig config) throws IOException {
    return new Node(config);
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
