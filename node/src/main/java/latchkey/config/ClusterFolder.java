package latchkey.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Where {@code init} puts things: the cluster's own keys, and one folder for each process. */
public record ClusterFolder(Path dir) {
  static final String KEYS = "keys";
  static final String DATA = "data";
  static final String SNAPSHOTS = "snapshots";
  static final String AUDIT = "audit";

  public Path authority() {
    return dir.resolve("ca.pem");
  }

  public Path authorityKey() {
    return dir.resolve("ca.key");
  }

  public Path adminKey() {
    return dir.resolve("admin.key");
  }

  Path sealingKey() {
    return dir.resolve("sealing.key");
  }

  Path charter() {
    return dir.resolve("cluster.yaml");
  }

  /** All that is the cluster's own, and no process's. */
  public List<Path> files() {
    var files = new ArrayList<>(List.of(charter(), authority(), adminKey()));
    files.addAll(new Rotation(authorityKey()).files());
    files.addAll(new Rotation(sealingKey()).files());
    return files;
  }

  /** Everything that the process needs, with no path that leads outside it but its run folder. */
  public Path of(String processId) {
    return dir.resolve(processId);
  }

  public Path config(String processId) {
    return of(processId).resolve("config.yaml");
  }

  /** How many servers the topology puts on a server's host. The launcher picks flags by it. */
  Path serversOnHost(String processId) {
    return of(processId).resolve("servers-on-host");
  }

  public Path dataDir(String processId) {
    return of(processId).resolve(DATA);
  }

  public Path snapshotDir(String processId) {
    return of(processId).resolve(SNAPSHOTS);
  }

  public Path auditDir(String processId) {
    return of(processId).resolve(AUDIT);
  }
}
