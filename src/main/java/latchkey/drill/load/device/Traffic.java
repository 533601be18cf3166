package latchkey.drill.load.device;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.drill.history.Session.Protocol;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Weights;
import latchkey.drill.workload.Workload;
import latchkey.lab.LabFile;

/**
 * One thread's devices, and how the workload's sessions fall on them. Regions, protocols and
 * platforms get exactly their shares, and the Zipf law holds among the devices of each.
 */
final class Traffic {
  /** Where a session goes. Every platform takes RADIUS. */
  record Target(Device device, Protocol protocol) {}

  private static final int MOST_DRAWS = 32;

  private final Stage stage;
  private final Part owner;
  private final Map<Integer, Device> devices = new HashMap<>();
  private final List<Target> targets = new ArrayList<>();
  private final List<Target> pulses = new ArrayList<>();
  private final Weights weights;
  private double wholeFleet;

  Traffic(Stage stage, Part owner) {
    this.stage = stage;
    this.owner = owner;
    Plan plan = stage.plan();
    List<LabFile.Device> fleet = plan.lab().devices();
    Workload.ProtocolShare protocols = plan.workload().protocolShare();
    var shares = DoubleStream.builder();
    for (int region = 0; region < Workload.REGIONS; region++) {
      double regionShare = plan.workload().regionShare().get(region);
      String name = plan.lab().regions().get(region).name();
      List<Integer> inRegion =
          IntStream.range(0, fleet.size())
              .filter(it -> fleet.get(it).region().equals(name))
              .boxed()
              .toList();
      var byPlatform = inRegion.stream().collect(groupingBy(it -> fleet.get(it).platform()));
      for (Profile profile : Profile.values()) {
        List<Integer> group = byPlatform.getOrDefault(profile.label(), List.of());
        double protocolShare =
            profile.protocol == Protocol.TACACS_PAP
                ? protocols.tacacsPap()
                : protocols.tacacsAscii();
        add(group, profile.protocol, regionShare * protocolShare * profile.share, shares);
        if (profile == Profile.IOS && !group.isEmpty() && owner.owns(group.getLast())) {
          pulses.add(new Target(device(group.getLast()), profile.protocol));
        }
      }
      add(inRegion.reversed(), Protocol.RADIUS, regionShare * protocols.radius(), shares);
    }
    weights = new Weights(shares.build().toArray());
  }

  /** The share of all sessions that falls to this thread. */
  double share() {
    return weights.total() / wholeFleet;
  }

  Target draw() {
    return targets.get(weights.draw(stage.random()));
  }

  /** A target whose shells share their lines, unless this thread has hardly any. */
  Optional<Target> drawSharedLine() {
    return Stream.generate(this::draw)
        .limit(share() > 0 ? MOST_DRAWS : 0)
        .filter(it -> it.protocol != Protocol.RADIUS && it.device.profile.sharesLines())
        .findFirst();
  }

  /** Each region has one quiet IOS device for a {@link Pulse}. These are this thread's. */
  List<Target> pulses() {
    return pulses;
  }

  private void add(
      List<Integer> group, Protocol protocol, double share, DoubleStream.Builder shares) {
    double[] zipf = Weights.zipf(group.size(), stage.plan().workload().deviceSkew());
    for (int rank = 0; rank < zipf.length; rank++) {
      wholeFleet += share * zipf[rank];
      if (owner.owns(group.get(rank))) {
        targets.add(new Target(device(group.get(rank)), protocol));
        shares.add(share * zipf[rank]);
      }
    }
  }

  private Device device(int position) {
    return devices.computeIfAbsent(position, _ -> new Device(stage, position));
  }
}
