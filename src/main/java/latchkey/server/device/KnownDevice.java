package latchkey.server.device;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Device;
import latchkey.server.Asker;
import latchkey.server.Broker;

/** A device as one version of the inventory has it, and what both protocols do alike for it. */
abstract sealed class KnownDevice permits TacacsDevice, RadiusDevice {
  final Broker broker;
  final Device device;
  final Profile profile;
  private final List<byte[]> keys;

  KnownDevice(Broker broker, Device device, List<byte[]> keys) {
    this.broker = broker;
    this.device = device;
    this.profile = Profile.of(device.platform());
    this.keys = keys;
  }

  public List<byte[]> keys() {
    return keys;
  }

  /** Completes once the record is on disk and, if it ends a shell, the device's shard has it. */
  CompletableFuture<?> keep(Asker asker, Activity activity) {
    CompletableFuture<?> onDisk =
        audit(
            "account",
            "record",
            activity.kind().word,
            asker,
            activity.command(),
            String.join(" ", activity.details()),
            activity.attributes());
    if (activity.kind() == Activity.Kind.START) {
      broker.logins().shellStarted(asker, activity.task());
    }
    if (activity.kind() != Activity.Kind.STOP) {
      return onDisk;
    }
    return CompletableFuture.allOf(
        onDisk,
        broker
            .logins()
            .shellStopped(asker, activity.task(), activity.details(), activity.elapsedMs()));
  }

  /** Records a request of a kind that is always refused, so that the broker never saw it. */
  void auditUnsupported(String event, Asker asker, String details) {
    String user = broker.loggable(asker.user());
    var named = new Asker(device, user, asker.port(), asker.remoteAddress(), asker.overRadius());
    audit(event, "outcome", "unsupported", named, "", details, "");
  }

  private CompletableFuture<Void> audit(
      String event,
      String name,
      String value,
      Asker asker,
      String command,
      String details,
      String attributes) {
    return broker
        .audit()
        .record(
            event,
            name,
            value,
            "device",
            device.name(),
            "user",
            asker.user(),
            "port",
            asker.port(),
            "remote_address",
            asker.remoteAddress(),
            "protocol",
            asker.overRadius() ? "radius" : "tacacs",
            "command",
            command,
            "details",
            details,
            "attributes",
            attributes);
  }
}
