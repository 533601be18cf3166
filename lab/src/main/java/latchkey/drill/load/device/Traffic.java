package latchkey.drill.load.device;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.drill.history.Session.Protocol;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Weights;
import latchkey.drill.workload.Workload;

/**
 * One thread's devices, and how the workload's sessions fall on them. Regions, protocols and
 * platforms get exactly their shares, and the Zipf law holds among the devices of each.
 *
 * <p>A device belongs to one thread, unless it is so busy that every thread plays a part of it.
 */
final class Traffic {
  /** Where a session goes. Every platform takes RADIUS. */
  record Target(Device device, Protocol protocol) {}

  /** The share of all sessions that reach one device by one protocol. */
  private record Demand(int position, Protocol protocol, double share) {}

  private static final int MOST_DRAWS = 32;

  /** A small part of what a thread carries, so that the threads' shares come out even. */
  private static final double BUSY_SESSIONS_PER_S = 20;

  private static final Part WHOLE = new Part(1, 1);

  private final Stage stage;
  private final Part owner;
  private final Map<Integer, Device> devices = new HashMap<>();
  private final List<Target> targets = new ArrayList<>();
  private final List<Target> pulses = new ArrayList<>();
  private final Weights weights;
  private final double wholeFleet;

  Traffic(Stage stage, Part owner) {
    this.stage = stage;
    this.owner = owner;
    Plan plan = stage.plan();
    List<LabFile.Device> fleet = plan.lab().devices();
    Workload.ProtocolShare protocols = plan.workload().protocolShare();
    var demands = new ArrayList<Demand>();
    var quiet = new ArrayList<Integer>();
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
        add(group, profile.protocol, regionShare * protocolShare * profile.share, demands);
        if (profile == Profile.IOS
            && plan.devices().includes(name)
            && !group.isEmpty()
            && owner.owns(group.getLast())) {
          quiet.add(group.getLast());
        }
      }
      add(inRegion.reversed(), Protocol.RADIUS, regionShare * protocols.radius(), demands);
    }
    wholeFleet = demands.stream().mapToDouble(Demand::share).sum();
    demands.removeIf(it -> !plan.devices().includes(fleet.get(it.position).region()));
    weights = takeOwn(demands);
    quiet.forEach(
        it -> pulses.add(new Target(requireNonNull(devices.get(it)), Profile.IOS.protocol)));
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

  private void add(List<Integer> group, Protocol protocol, double share, List<Demand> demands) {
    double[] zipf = Weights.zipf(group.size(), stage.plan().workload().deviceSkew());
    for (int rank = 0; rank < zipf.length; rank++) {
      demands.add(new Demand(group.get(rank), protocol, share * zipf[rank]));
    }
  }

  /** Fills in the devices and targets, and returns the targets' weights. */
  private Weights takeOwn(List<Demand> demands) {
    var sessionsPerS = new double[stage.plan().lab().devices().size()];
    double perShare = stage.plan().workload().peakSessionsPerS() / wholeFleet;
    demands.forEach(demand -> sessionsPerS[demand.position] += demand.share * perShare);
    var shares = DoubleStream.builder();
    for (Demand demand : demands) {
      int position = demand.position;
      // One kept connection cannot be divided, and costs far less than one for each exchange.
      boolean divided =
          sessionsPerS[position] > BUSY_SESSIONS_PER_S
              && !new Device(stage, position, WHOLE).singleConnect;
      if (divided || owner.owns(position)) {
        Part part = divided ? owner : WHOLE;
        Device device = devices.computeIfAbsent(position, _ -> new Device(stage, position, part));
        targets.add(new Target(device, demand.protocol));
        shares.add(demand.share / part.count());
      }
    }
    return new Weights(shares.build().toArray());
  }
}
