package latchkey.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import latchkey.client.Client;
import latchkey.config.ClusterFolder;
import latchkey.config.JsonFiles;
import latchkey.config.LabFile;
import latchkey.config.Topology;

/** Puts a generated fleet into a cluster, on this machine or on others. */
public final class Filler {
  /** Enough for hundreds of JVMs to start on a few cores. */
  private static final Duration LIMIT = Duration.ofMinutes(10);

  private static final Set<String> CURRENT = Set.of("current");

  private Filler() {}

  /**
   * Returns once every server has the fleet, and {@code lab.json} describes it.
   *
   * @param dir where {@code init} wrote the cluster
   * @param watch runs now and then, and may throw to give up
   */
  public static LabFile fill(Path topologyFile, Path dir, FleetSize size, Runnable watch)
      throws IOException {
    if (Files.exists(LabFile.in(dir))) {
      throw new IllegalArgumentException(LabFile.in(dir) + " exists, so this cluster has a fleet");
    }
    Topology topology = Topology.read(topologyFile);
    var folder = new ClusterFolder(dir.toAbsolutePath().normalize());
    String adminKey = Files.readString(folder.adminKey()).strip();
    var fleet = new Fleet(size, topology.regions().stream().map(Topology.Region::name).toList());
    List<LabFile.Region> regions =
        topology.regions().stream().map(region -> describe(region, folder)).toList();
    var lab =
        new LabFile(
            folder.authority().toString(),
            adminKey,
            regions,
            fleet.engineers,
            fleet.jobs,
            fleet.devices);
    try (var admin = new Admin(lab)) {
      admin.await(lab.servers(), CURRENT, 0, LIMIT, watch);
      long index = admin.apply(fleet.asChange(Client.newRequestId()), LIMIT);
      admin.await(lab.servers(), CURRENT, index, LIMIT, watch);
    }
    JsonFiles.write(LabFile.in(dir), lab);
    return lab;
  }

  static LabFile withStoresOf(Topology topology, ClusterFolder folder, LabFile lab) {
    List<LabFile.Region> regions =
        topology.regions().stream().map(region -> describe(region, folder)).toList();
    return new LabFile(
        lab.ca(), lab.adminKey(), regions, lab.engineers(), lab.jobs(), lab.devices());
  }

  private static LabFile.Region describe(Topology.Region region, ClusterFolder folder) {
    return new LabFile.Region(
        region.name(),
        describe(region.directory(), folder),
        region.stores().stream().map(store -> describe(store, folder)).toList(),
        region.servers().stream().map(server -> describe(server, folder)).toList());
  }

  private static LabFile.Member describe(Topology.Member member, ClusterFolder folder) {
    String id = member.identity().id();
    return new LabFile.Member(id, folder.dataDir(id).toString());
  }

  private static LabFile.Server describe(Topology.Server server, ClusterFolder folder) {
    String id = server.identity().id();
    return new LabFile.Server(
        id,
        "https://" + server.api(),
        server.tacacs().toString(),
        server.radius().toString(),
        folder.snapshotDir(id).toString(),
        folder.auditDir(id).toString());
  }
}
