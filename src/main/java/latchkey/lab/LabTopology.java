package latchkey.lab;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      Supplier<Object> server =
          () ->
              Map.of(
                  "host",
                  HOST,
                  "api",
                  ports.take(),
                  "tacacs",
                  ports.take(),
                  "radius",
                  ports.take());
      var region = new LinkedHashMap<String, Object>();
      region.put("name", name);
      region.put("directory", member.get());
      region.put("shards", repeat(options.shardCount(), () -> repeat(3, member)));
      region.put("servers", repeat(options.serversIn(regions.size()), server));
      regions.add(region);
    }
    var serverOptions =
        Map.of("proxy_senders", List.of(HOST), "audit_file_mib", 64, "audit_files", 4);
    return Yaml.format(
        Map.of(
            "regions", regions, "settings", options.settings(), "server_options", serverOptions));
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
