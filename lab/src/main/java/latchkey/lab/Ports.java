package latchkey.lab;

import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ports that stay a lab's own, even while the process that listens on one is down.
 *
 * <p>They lie outside the ephemeral range, so no outgoing connection takes them, and are claimed in
 * blocks, so no other lab does. A block's first port is its guard. This object holds the guard for
 * UDP while the lab starts; the keeper holds it for TCP from before then until the lab is down.
 */
final class Ports implements AutoCloseable {
  private static final int FIRST = 10_240;
  private static final int BLOCK = 64;
  private static final int LIMIT = 65_536;
  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final Deque<Integer> untriedBlocks = blocksInRandomOrder();
  private final Deque<Integer> free = new ArrayDeque<>();
  private final List<DatagramSocket> guards = new ArrayList<>();

  /** A port that is free for both TCP and UDP. */
  int take() {
    while (free.isEmpty()) {
      if (untriedBlocks.isEmpty()) {
        throw new IllegalStateException("too few ports are free outside the ephemeral range");
      }
      claim(untriedBlocks.pop());
    }
    return free.pop();
  }

  List<Integer> guards() {
    return guards.stream().map(DatagramSocket::getLocalPort).toList();
  }

  private void claim(int guardPort) {
    DatagramSocket guard;
    try {
      guard = new DatagramSocket(guardPort, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      return;
    }
    if (!freeForTcp(guardPort)) {
      guard.close();
      return;
    }
    guards.add(guard);
    IntStream.range(guardPort + 1, guardPort + BLOCK)
        .filter(port -> freeForTcp(port) && freeForUdp(port))
        .forEach(free::add);
  }

  private static boolean freeForTcp(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean freeForUdp(int port) {
    try (var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static Deque<Integer> blocksInRandomOrder() {
    String[] range;
    try {
      range = Files.readAllLines(EPHEMERAL_RANGE).getFirst().strip().split("\\s+", -1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int low = Integer.parseInt(range[0]);
    int high = Integer.parseInt(range[1]);
    List<Integer> blocks =
        IntStream.iterate(FIRST, port -> port < LIMIT, port -> port + BLOCK)
            .filter(port -> port + BLOCK <= low || port > high)
            .boxed()
            .collect(toCollection(ArrayList::new));
    Collections.shuffle(blocks);
    return new ArrayDeque<>(blocks);
  }

  @Override
  public void close() {
    guards.forEach(DatagramSocket::close);
  }
}
