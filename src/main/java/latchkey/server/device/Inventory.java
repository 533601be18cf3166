package latchkey.server.device;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import latchkey.model.Device;
import latchkey.model.Estate;
import latchkey.model.Prefix;
import latchkey.server.Broker;
import org.jspecify.annotations.Nullable;

/** Finds the sender of each packet in the broker's current view. */
abstract sealed class Inventory<D extends KnownDevice> {
  static final class OverTacacs extends Inventory<TacacsDevice> implements latchkey.tacacs.Clients {
    OverTacacs(Broker broker, Predicate<InetAddress> balancers) {
      super("TACACS+", broker, balancers, TacacsDevice::new);
    }
  }

  static final class OverRadius extends Inventory<RadiusDevice> implements latchkey.radius.Clients {
    OverRadius(Broker broker, Predicate<InetAddress> balancers) {
      super("RADIUS", broker, balancers, RadiusDevice::new);
    }
  }

  private interface Maker<D> {
    D make(Broker broker, Device device, List<byte[]> keys);
  }

  /** What was found in one estate. Any change to the estate starts afresh. */
  private record Found<D>(Estate estate, Map<InetAddress, D> byAddress) {}

  private static final int MAX_FOUND = 65_536;

  private final Broker broker;
  private final Predicate<InetAddress> balancers;
  private final Maker<D> maker;
  private final Complaints complaints;
  private volatile Found<D> found = new Found<>(Estate.EMPTY, new ConcurrentHashMap<>());

  private Inventory(
      String protocol, Broker broker, Predicate<InetAddress> balancers, Maker<D> maker) {
    this.broker = broker;
    this.balancers = balancers;
    this.maker = maker;
    this.complaints = Complaints.logged(protocol);
  }

  public @Nullable D at(InetAddress address) {
    Estate estate = broker.view().estate();
    Found<D> known = found;
    D device = known.estate() == estate ? known.byAddress().get(address) : null;
    if (device != null) {
      return device;
    }
    device = find(estate, address);
    if (device != null) {
      if (known.estate() != estate || known.byAddress().size() >= MAX_FOUND) {
        known = new Found<>(estate, new ConcurrentHashMap<>());
        found = known;
      }
      known.byAddress().put(address, device);
    }
    return device;
  }

  private @Nullable D find(Estate estate, InetAddress address) {
    Device device = estate.deviceAt(Prefix.of(address));
    if (device == null) {
      return null;
    }
    List<byte[]> keys = broker.secretsOf(device);
    if (keys.isEmpty()) {
      complain(address, "this server's keyring does not open the secret of " + device.name());
      return null;
    }
    return maker.make(broker, device, keys);
  }

  public boolean isSwamped() {
    return broker.isSwamped();
  }

  public boolean isBalancer(InetAddress sender) {
    return balancers.test(sender);
  }

  public void complain(InetAddress sender, String problem) {
    complaints.add(sender, problem);
  }
}
