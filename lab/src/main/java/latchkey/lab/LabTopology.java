package latchkey.lab;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.config.Topology;
import latchkey.config.Yaml;
import latchkey.lab.wan.Wan;

/** Lays a lab out on loopback, with every path between two regions through the relay. */
final class LabTopology {
  private static final String HOST = "127.0.0.1";

  private LabTopology() {}

  /** The text of the topology file. */
  static String text(LabOptions options, Ports ports) {
    var regions = new ArrayList<Object>();
    for (String name : Lab.REGIONS) {
      Supplier<Object> member = () -> member(name, ports);
      Supplier<Object> server = () -> server(ports.take(), ports.take(), ports.take());
      regions.add(
          region(
              name,
              member.get(),
              repeat(options.shardCount(), () -> repeat(3, member)),
              repeat(options.serversIn(regions.size()), server)));
    }
    return text(regions, options.settings());
  }

  private static String text(List<Object> regions, Map<String, String> settings) {
    var serverOptions =
        Map.of("proxy_senders", List.of(HOST), "audit_file_mib", 64, "audit_files", 4);
    return Yaml.format(
        Map.of("regions", regions, "settings", settings, "server_options", serverOptions));
  }

  /** The text of the same topology, with at least this many shards in the region. */
  static String grown(Topology topology, String name, int shardCount, Ports ports) {
    var regions = new ArrayList<Object>();
    for (Topology.Region old : topology.regions()) {
      var shards = new ArrayList<Object>();
      old.shards().forEach(shard -> shards.add(shard.stream().map(LabTopology::member).toList()));
      while (old.name().equals(name) && shards.size() < shardCount) {
        shards.add(repeat(3, () -> member(name, ports)));
      }
      List<Object> servers =
          old.servers().stream()
              .map(it -> server(it.api().port(), it.tacacs().port(), it.radius().port()))
              .toList();
      regions.add(region(old.name(), member(old.directory()), shards, servers));
    }
    return text(regions, topology.settings());
  }

  static List<Wan.Route> routes(Topology topology) {
    var routes = new ArrayList<Wan.Route>();
    for (Topology.Member member : topology.members()) {
      String home = member.identity().region();
      member
          .via()
          .forEach(
              (from, relay) ->
                  routes.add(new Wan.Route(from, relay.port(), home, member.address().port())));
    }
    return routes;
  }

  private static Object region(
      String name, Object directory, List<Object> shards, List<Object> servers) {
    var region = new LinkedHashMap<String, Object>();
    region.put("name", name);
    region.put("directory", directory);
    region.put("shards", shards);
    region.put("servers", servers);
    return region;
  }

  private static Object server(int api, int tacacs, int radius) {
    return Map.of("host", HOST, "api", api, "tacacs", tacacs, "radius", radius);
  }

  private static Object member(Topology.Member member) {
    var via = new TreeMap<String, String>();
    member.via().forEach((from, relay) -> via.put(from, relay.toString()));
    return Map.of("host", HOST, "port", member.address().port(), "via", via);
  }

  private static Object member(String home, Ports ports) {
    var via = new LinkedHashMap<String, String>();
    for (String other : Lab.REGIONS) {
      if (!other.equals(home)) {
        via.put(other, HOST + ":" + ports.take());
      }
    }
    return Map.of("host", HOST, "port", ports.take(), "via", via);
  }

  private static List<Object> repeat(int count, Supplier<Object> item) {
    return Stream.generate(item).limit(count).toList();
  }
}
