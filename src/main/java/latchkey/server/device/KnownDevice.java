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
        broker
            .audit()
            .record(
                "account",
                asker.auditFields(
                    "record",
                    activity.kind().word,
                    asker.user(),
                    "protocol",
                    asker.protocol(),
                    "command",
                    activity.command(),
                    "details",
                    String.join(" ", activity.details()),
                    "attributes",
                    activity.attributes()));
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
    broker
        .audit()
        .record(
            event,
            asker.auditFields(
                "outcome", "unsupported", user, "protocol", asker.protocol(), "details", details));
  }
}
