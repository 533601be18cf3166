package latchkey.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import latchkey.consensus.Position;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.ReplicatedLog;
import latchkey.link.AddressBook;
import latchkey.link.Credentials;
import latchkey.link.LinkListener;
import latchkey.link.NettyLoop;
import latchkey.wire.Level;

/** One run of a member, whose state is the list of the lines of text that it has applied. */
final class TestMember implements ReplicatedLog.Listener {
  final String id;
  final InetSocketAddress address;
  final List<String> overrides = new CopyOnWriteArrayList<>();
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  final AtomicInteger restores = new AtomicInteger();
  volatile boolean leading;
  volatile Position position = Position.START;

  private final NettyLoop loop;
  private final LinkListener listener;
  private final RaftLog log;
  private final ConcurrentLinkedQueue<String> lines = new ConcurrentLinkedQueue<>();
  private final Map<String, CompletableFuture<Boolean>> offered = new ConcurrentHashMap<>();

  TestMember(
      MemberOptions options,
      Credentials credentials,
      Map<String, InetSocketAddress> peers,
      PromiseRecord record)
      throws IOException {
    id = credentials.identity().id();
    loop = new NettyLoop(id, failure::complete);
    listener = new LinkListener(credentials, () -> Level.FIRST);
    var host =
        new RaftLog.Host(
            loop,
            credentials,
            new AddressBook(),
            peers,
            listener,
            overrides::add,
            failure::complete);
    log = new RaftLog(options, record, host);
    address = listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    loop.execute(() -> log.start(this));
    loop.every(100, this::tick);
  }

  /** True once this member has applied the line, false if it is in doubt. */
  CompletableFuture<Boolean> offer(String line) {
    var outcome = new CompletableFuture<Boolean>();
    offered.put(line, outcome);
    loop.execute(() -> log.append(line.getBytes(UTF_8), () -> outcome.complete(false)));
    return outcome;
  }

  List<String> lines() {
    return List.copyOf(lines);
  }

  String waitingFor() {
    return CompletableFuture.supplyAsync(log::waitingFor, loop).join();
  }

  String leader() {
    return CompletableFuture.supplyAsync(log::leader, loop).join();
  }

  /** It applies nothing until then, and still takes part in Raft. */
  void holdLoopUntil(CompletableFuture<?> thaw) {
    loop.execute(thaw::join);
  }

  void crash() {
    log.abandon();
  }

  void stop() throws IOException {
    log.close();
    listener.close();
    loop.close();
  }

  @Override
  public void apply(Position at, byte[] entry) {
    position = at;
    if (entry.length > 0) {
      String line = new String(entry, UTF_8);
      lines.add(line);
      var outcome = offered.remove(line);
      if (outcome != null) {
        outcome.complete(true);
      }
    }
  }

  @Override
  public void leading(boolean now) {
    leading = now;
  }

  @Override
  public ReplicatedLog.Frozen freeze() {
    List<String> frozen = lines();
    return out -> out.write(String.join("\n", frozen).getBytes(UTF_8));
  }

  @Override
  public void restore(InputStream in) throws IOException {
    lines.clear();
    new String(in.readAllBytes(), UTF_8).lines().forEach(lines::add);
    restores.incrementAndGet();
  }

  private void tick() {
    if (leading) {
      log.append(new byte[0], () -> {});
    }
  }
}
