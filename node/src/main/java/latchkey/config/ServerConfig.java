package latchkey.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import latchkey.link.Identity.Kind;

/** The configuration of a server. The endpoints are the local ones that it binds. */
public record ServerConfig(
    ProcessConfig process,
    Endpoint api,
    Endpoint tacacs,
    Endpoint radius,
    Optional<Endpoint> radiusAccounting,
    Path snapshotDir,
    ServerOptions options) {
  public static ServerConfig read(Path file) throws IOException {
    Yaml yaml = Yaml.read(file);
    return new ServerConfig(
        ProcessConfig.read(
            yaml,
            Kind.SERVER,
            "api",
            "tacacs",
            "radius",
            "radius_accounting",
            "snapshot_dir",
            "server_options"),
        yaml.get("api").as(Endpoint::parse),
        yaml.get("tacacs").as(Endpoint::parse),
        yaml.get("radius").as(Endpoint::parse),
        yaml.find("radius_accounting").map(value -> value.as(Endpoint::parse)),
        yaml.get("snapshot_dir").path(),
        ServerOptions.in(yaml, Yaml::path));
  }

  static Map<String, Object> document(Topology.Server server, ServerOptions options) {
    var document = new LinkedHashMap<String, Object>();
    document.put("api", server.api().on(server.listen()).toString());
    document.put("tacacs", server.tacacs().on(server.listen()).toString());
    document.put("radius", server.radius().on(server.listen()).toString());
    server
        .radiusAccounting()
        .ifPresent(port -> document.put("radius_accounting", port.on(server.listen()).toString()));
    document.put("snapshot_dir", ClusterFolder.SNAPSHOTS);
    document.put("server_options", options.document());
    return document;
  }
}
