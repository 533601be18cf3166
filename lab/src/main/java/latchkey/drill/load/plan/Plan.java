package latchkey.drill.load.plan;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static latchkey.drill.history.Clock.SECOND;
import static latchkey.drill.history.Clock.micros;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.drill.history.Run;
import latchkey.drill.workload.Weights;
import latchkey.drill.workload.Workload;
import latchkey.model.Settings;

/**
 * A workload laid over a cluster, for one load process. It never changes, so threads share it.
 * Principals are numbered engineers first, and servers region by region.
 */
public final class Plan {
  /** Every role of the lab permits this. */
  private static final String PROBE_LINE = "show version";

  /** After the last arrival, sessions end and last probes go out for this long. */
  private static final long WIND_DOWN_US = 5 * SECOND;

  private final Workload workload;
  private final LabFile lab;
  private final Part part;
  private final DevicePart devices;
  private final List<String> regions;
  private final List<Run.Server> servers = new ArrayList<>();
  private final List<Servers> serversByRegion = new ArrayList<>();
  private final List<Run.Principal> principals = new ArrayList<>();
  private final List<Nearest> nearest;
  private final Weights regionWeights;
  private final double sessionShare;

  public Plan(Workload workload, LabFile lab, Part part) {
    this(workload, lab, part, DevicePart.ofAll(part));
  }

  public Plan(Workload workload, LabFile lab, Part part, DevicePart devices) {
    this.workload = workload;
    this.lab = lab;
    this.part = part;
    this.devices = devices;
    regions = lab.regions().stream().map(LabFile.Region::name).toList();
    if (regions.size() != Workload.REGIONS
        || lab.regions().stream().anyMatch(region -> region.servers().isEmpty())
        || lab.devices().isEmpty()
        || lab.engineers().size() + lab.jobs().size() == 0) {
      throw new IllegalArgumentException(
          "a drill needs three regions with a server each, devices, and engineers or jobs");
    }
    for (LabFile.Region region : lab.regions()) {
      serversByRegion.add(new Servers(servers.size(), region.servers().size()));
      region.servers().forEach(it -> servers.add(new Run.Server(it.id(), region(region.name()))));
    }
    var apis = lab.servers().stream().map(server -> URI.create(server.api())).toList();
    nearest = serversByRegion.stream().map(region -> Nearest.among(region, apis::get)).toList();
    lab.engineers().forEach(it -> principals.add(new Run.Principal(it.name(), true, it.role())));
    lab.jobs().forEach(it -> principals.add(new Run.Principal(it.name(), false, it.role())));
    regionWeights = new Weights(workload.regionShare().stream().mapToDouble(it -> it).toArray());
    double regionsShare =
        devices
            .region()
            .map(name -> workload.regionShare().get(region(name)) / regionWeights.total())
            .orElse(1.0);
    sessionShare = regionsShare / devices.part().count();
  }

  public Workload workload() {
    return workload;
  }

  public LabFile lab() {
    return lab;
  }

  public Part part() {
    return part;
  }

  public DevicePart devices() {
    return devices;
  }

  /** About how much of the workload's sessions falls to this process. */
  public double sessionShare() {
    return sessionShare;
  }

  /** When arrivals end. */
  public long durationUs() {
    return micros(workload.durationS());
  }

  /** No request starts after this. */
  public long closingUs() {
    return durationUs() + WIND_DOWN_US;
  }

  public int region(String name) {
    if (!regions.contains(name)) {
      throw new IllegalArgumentException("the lab file has no region " + name);
    }
    return regions.indexOf(name);
  }

  /** A region, each as likely as its share of the traffic. */
  public int drawRegion(RandomGenerator random) {
    return regionWeights.draw(random);
  }

  public int otherRegion(int region, RandomGenerator random) {
    return (region + random.nextInt(1, Workload.REGIONS)) % Workload.REGIONS;
  }

  public Servers servers(int region) {
    return serversByRegion.get(region);
  }

  /** The server that a device or client of the region keeps to until it fails. */
  public int firstServer(int region, RandomGenerator random) {
    return nearest.get(region).any(random);
  }

  public int regionOfServer(int server) {
    return servers.get(server).region();
  }

  public Run.Principal principal(int position) {
    return principals.get(position);
  }

  public int principalCount() {
    return principals.size();
  }

  /** The workload's command lines, and last the one that probes use. */
  public List<String> commands() {
    return Stream.concat(
            workload.commands().stream().map(Workload.Command::line), Stream.of(PROBE_LINE))
        .toList();
  }

  public int probeCommand() {
    return workload.commands().size();
  }

  /** The head of the history, which is the same for every part. */
  public Run run(Settings settings, long startEpochUs) {
    return new Run(
        workload.name(),
        workload.seed(),
        Math.round(workload.scale() * 1e6),
        startEpochUs,
        micros(workload.warmupS()),
        durationUs(),
        new Run.Limits(
            MICROSECONDS.convert(settings.tokenLifetime()),
            MICROSECONDS.convert(settings.loginLifetime()),
            MICROSECONDS.convert(settings.signInLifetime()),
            MICROSECONDS.convert(settings.stalenessCeiling()),
            settings.rememberedShells()),
        regions,
        servers,
        principals,
        IntStream.range(0, lab.devices().size()).mapToObj(this::factsOf).toList(),
        commands());
  }

  private Run.Device factsOf(int device) {
    LabFile.Device it = lab.devices().get(device);
    return new Run.Device(
        it.name(),
        it.platform(),
        region(it.region()),
        Boolean.TRUE.equals(it.noFallback()),
        Habits.of(workload, device).singleConnect());
  }
}
