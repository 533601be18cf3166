package latchkey.config;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.consensus.raft.RaftLog;
import latchkey.link.Authority;
import latchkey.link.Identity;
import latchkey.model.JobKey;
import latchkey.model.Keyring;

/** Makes a new cluster from a topology: its keys, and a folder for each process. */
public final class Init {
  /** The job that a new cluster starts with. */
  public static final String FIRST_ADMIN = "admin";

  private final SecureRandom random = new SecureRandom();
  private final String cluster = HexFormat.of().toHexDigits(random.nextLong());
  private final Authority authority = Authority.create(cluster);
  private final Keyring keyring = Keyring.generate(random);
  private final JobKey adminKey = JobKey.generate(FIRST_ADMIN, random);
  private final Topology topology;
  private final ClusterFolder out;

  private Init(Topology topology, ClusterFolder out) {
    this.topology = topology;
    this.out = out;
  }

  /** Writes nothing if any file that it would write is there already. */
  public static void write(Topology topology, ClusterFolder out) throws IOException {
    var targets = new ArrayList<>(List.of(out.authority(), out.authorityKey(), out.adminKey()));
    topology.processes().forEach(process -> targets.add(out.of(process.id())));
    for (Path target : targets) {
      if (Files.exists(target, NOFOLLOW_LINKS)) {
        throw new ConfigException(target.toString(), "already exists, and init never overwrites");
      }
    }
    Files.createDirectories(out.dir());
    new Init(topology, out).write();
  }

  private void write() throws IOException {
    KeyFolder.writeSecret(out.adminKey(), adminKey.text() + "\n");
    authority.root().write(out.authority(), out.authorityKey());
    for (Topology.Member member : topology.members()) {
      writeMember(member);
    }
    for (Topology.Server server : topology.servers()) {
      writeServer(server);
    }
  }

  private void writeMember(Topology.Member member) throws IOException {
    String id = member.identity().id();
    createFolder(member.identity());
    Map<String, Object> config = ProcessConfig.document(topology, cluster, member.identity());
    config.put("listen", member.address().on(member.listen()).toString());
    config.put("data_dir", ClusterFolder.DATA);
    if (member.identity().kind() == Identity.Kind.DIRECTORY) {
      config.putAll(DirectoryConfig.document(adminKey));
    } else {
      config.put("run_dir", "/dev/shm/latchkey-" + cluster + "-" + id);
    }
    RaftLog.format(out.dataDir(id), cluster, id);
    Files.writeString(out.config(id), Yaml.format(config));
  }

  private void writeServer(Topology.Server server) throws IOException {
    String id = server.identity().id();
    KeyFolder keys = createFolder(server.identity());
    List<String> hosts =
        Stream.concat(Stream.of(server.api().host()), server.names().stream()).toList();
    keys.add(authority.issueForApi(id, hosts));
    keys.add(keyring);
    Files.createDirectory(out.snapshotDir(id));
    Map<String, Object> config = ProcessConfig.document(topology, cluster, server.identity());
    config.putAll(ServerConfig.document(server, topology.serverOptions()));
    Files.writeString(out.config(id), Yaml.format(config));
  }

  private KeyFolder createFolder(Identity identity) throws IOException {
    var keys =
        new KeyFolder(Files.createDirectory(out.of(identity.id())).resolve(ClusterFolder.KEYS));
    keys.create(authority.certificate(), authority.issue(identity));
    return keys;
  }
}
