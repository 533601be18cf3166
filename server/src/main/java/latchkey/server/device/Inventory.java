package latchkey.server.device;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.feed.Knowledge;
import latchkey.model.Prefix;
import latchkey.model.Standing;
import latchkey.model.credentials.Keyring;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.platforms.PlatformProfile;
import latchkey.radius.Responder;
import latchkey.runtime.Pauses;
import latchkey.server.Broker;
import latchkey.server.device.Editions.Edition;
import latchkey.server.metrics.RequestMetrics;
import org.jspecify.annotations.Nullable;

/** Finds the sender of each packet by all that the broker knows. */
abstract sealed class Inventory<D extends KnownDevice> {
  static final class OverTacacs extends Inventory<TacacsDevice> implements latchkey.tacacs.Clients {
    private final Pauses pauses;
    private final LongSupplier leaseLeftMs;

    OverTacacs(Broker broker, RequestMetrics metrics, Predicate<InetAddress> balancers) {
      super(
          "TACACS+",
          metrics.droppedTacacs,
          new Port(broker, metrics),
          balancers,
          TacacsDevice::new);
      pauses = broker.authorizer().pauses();
      leaseLeftMs = broker::leaseLeftMs;
    }

    @Override
    public Pauses.Reading pauses() {
      return pauses.read();
    }

    @Override
    public boolean hasALease() {
      return leaseLeftMs.getAsLong() > 0;
    }
  }

  static final class OverRadius extends Inventory<RadiusDevice> implements latchkey.radius.Clients {
    private final Supplier<Standing> standing;

    OverRadius(Broker broker, RequestMetrics metrics, Predicate<InetAddress> balancers) {
      super(
          "RADIUS",
          metrics.droppedRadius,
          new Port(broker, metrics),
          balancers,
          (port, device, profile, address, keys, _) ->
              new RadiusDevice(port, device, profile, address, keys));
      standing = () -> broker.status().standing();
    }

    /** A region that is past the ceiling still keeps records. */
    @Override
    public boolean isServed(Responder.Port port) {
      return port == Responder.Port.ACCOUNTING
          ? standing.get() != Standing.UNSURE
          : standing.get().serves();
    }
  }

  private interface Maker<D> {
    D make(
        Port port,
        Device device,
        PlatformProfile profile,
        Prefix address,
        List<byte[]> keys,
        Edition edition);
  }

  private record Found<D>(D device, Edition edition) {}

  private static final int MAX_FOUND = 65_536;

  private final String protocol;
  private final Port port;
  private final Broker broker;
  private final Predicate<InetAddress> balancers;
  private final Maker<D> maker;
  private final Complaints complaints;
  private final CounterDataPoint dropped;

  /** Each of these was right once, and is checked again in each new edition. */
  private final Map<InetAddress, Found<D>> found = new ConcurrentHashMap<>();

  private Inventory(
      String protocol,
      CounterDataPoint dropped,
      Port port,
      Predicate<InetAddress> balancers,
      Maker<D> maker) {
    this.protocol = protocol.equals("RADIUS") ? "radius" : "tacacs";
    this.port = port;
    this.broker = port.broker();
    this.balancers = balancers;
    this.maker = maker;
    this.dropped = dropped;
    this.complaints = Complaints.logged(protocol);
  }

  public @Nullable D at(InetAddress address) {
    Estate estate = broker.knowledge().estate();
    Edition edition = port.editions().of(estate);
    Found<D> last = found.get(address);
    if (last != null && last.edition().equals(edition)) {
      return last.device();
    }
    D device = find(estate, edition, address, last == null ? null : last.device());
    if (device == null) {
      found.remove(address);
    } else {
      if (found.size() >= MAX_FOUND) {
        found.clear();
      }
      found.put(address, new Found<>(device, edition));
    }
    return device;
  }

  private @Nullable D find(Estate estate, Edition edition, InetAddress address, @Nullable D last) {
    Prefix host = Prefix.of(address);
    Device device = estate.deviceAt(host);
    if (device == null) {
      return null;
    }
    PlatformProfile profile = estate.platforms().of(device);
    if (last != null && last.isStill(device, profile)) {
      last.foundAgainIn(edition);
      return last;
    }
    List<byte[]> keys = broker.secretsOf(device);
    if (keys.isEmpty()) {
      complaints.add(address, "this server's keyring does not open the secret of " + device.name());
      return null;
    }
    return maker.make(port, device, profile, host, keys, edition);
  }

  public List<byte[]> formerKeysAt(InetAddress address) {
    Knowledge known = broker.knowledge();
    Estate estate = known.view().estate();
    Prefix host = Prefix.of(address);
    Device outdated = known.isWhole() ? null : estate.deviceAt(host);
    return Stream.concat(
            Stream.ofNullable(outdated).flatMap(it -> it.sealedSecrets().stream()),
            estate.lineages().keys().at(host).stream())
        .flatMap(it -> broker.keyring().open(Keyring.Purpose.DEVICE_SECRET, it).stream())
        .toList();
  }

  public boolean isBalancer(InetAddress sender) {
    return balancers.test(sender);
  }

  public void complain(InetAddress sender, String problem) {
    dropped.inc();
    complaints.add(sender, problem);
    Device device = broker.knowledge().estate().deviceAt(Prefix.of(sender));
    if (device != null) {
      port.symptoms().dropped(device.name(), sender, protocol, problem);
    }
  }
}
