package latchkey.drill.load.plan;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The servers of one region that a device or client may start with: those on the load's own
 * machine, or all of them if it has none.
 */
record Nearest(List<Integer> positions) {
  static Nearest among(Servers region, IntFunction<URI> apiAt) {
    var all = IntStream.range(0, region.count()).map(region::get).boxed().toList();
    var local = all.stream().filter(server -> isLocal(apiAt.apply(server).getHost())).toList();
    return new Nearest(local.isEmpty() ? all : local);
  }

  int any(RandomGenerator random) {
    return positions.get(random.nextInt(positions.size()));
  }

  private static boolean isLocal(String host) {
    try {
      var address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException e) {
      throw new IllegalArgumentException("the lab file names the unknown host " + host, e);
    }
  }
}
