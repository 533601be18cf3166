package latchkey.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.api.DeviceSpec;
import latchkey.api.Slugs;
import latchkey.model.Prefix;
import org.jspecify.annotations.Nullable;

/** Collects devices, so that {@code apply} will find no two with one name or one address. */
final class Devices {
  /** The default of {@code shortest_device_secret}. */
  private static final int SHORTEST_SECRET = 16;

  private static final int LONGEST_SECRET_BYTES = 255;

  /** A secret of null is left to {@code apply}. */
  record Found(
      Place place,
      String name,
      List<Prefix> addresses,
      String platform,
      String region,
      List<String> groups,
      @Nullable String secret) {}

  private final Translation out;
  private final List<Found> all = new ArrayList<>();
  private final Map<Prefix, Integer> holders = new HashMap<>();
  private final Set<String> names = new HashSet<>();

  Devices(Translation out) {
    this.out = out;
  }

  void add(Found device) {
    all.add(device);
    device.addresses().forEach(it -> holders.merge(it, 1, Integer::sum));
  }

  void done() {
    for (Found device : all) {
      if (device.addresses().stream().anyMatch(it -> holders.getOrDefault(it, 0) > 1)) {
        out.gap(device.place(), "This device is left out, since another has its address.");
      } else if (device.secret() != null && !canBeKept(device.secret())) {
        out.gap(device.place(), "This device is left out: a secret is one line of 1 to 255 bytes.");
      } else {
        out.devices.add(specOf(device));
      }
    }
  }

  private static boolean canBeKept(String secret) {
    return !secret.isEmpty()
        && secret.getBytes(UTF_8).length <= LONGEST_SECRET_BYTES
        && secret.chars().noneMatch(it -> it == '\n' || it == '\r');
  }

  private DeviceSpec specOf(Found device) {
    List<String> addresses = device.addresses().stream().map(Prefix::toString).toList();
    String secret = device.secret();
    boolean isShort = secret != null && secret.codePointCount(0, secret.length()) < SHORTEST_SECRET;
    return new DeviceSpec(
        nameOf(device),
        addresses.getFirst(),
        device.platform(),
        device.region(),
        device.groups(),
        secret,
        null,
        null,
        null,
        null,
        null,
        addresses.size() == 1 ? null : addresses.subList(1, addresses.size()),
        null,
        null,
        null,
        isShort ? true : null);
  }

  /** One that is taken gets the address, which stays the same from one import to the next. */
  private String nameOf(Found device) {
    String name = Slugs.of(device.name());
    if (name.isEmpty() || !names.add(name)) {
      out.gap(device.place(), "This device has its address in its name, to keep that unique.");
      do {
        name = Slugs.of(name + "-" + device.addresses().getFirst());
      } while (!names.add(name));
    }
    return name;
  }
}
