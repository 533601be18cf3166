package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.lab.FleetSize;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.json.JsonMapper;

/** A region gains shards under a checked load, and the cluster knows them after a restart. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class GrowIT {
  private static final Path WORKLOAD = Path.of("src/test/resources/workloads/growth.json");
  private static final FleetSize FLEET = new FleetSize(300, 40, 20, List.of(1.0, 1.0, 1.0));

  @TempDir Path dir;

  @Test
  void noPromiseBreaksWhileARegionGrows() throws Exception {
    Cpus.require(8);
    try (Lab lab = Lab.up(dir, new LabOptions().brief().fleet(FLEET))) {
      var operator = new Operator(lab, dir);
      Path topology = dir.resolve("topology.yaml");
      Path founded = Files.copy(topology, dir.resolve("founded.yaml"));
      try (var load = new CheckedLoad(dir, WORKLOAD, LabFile.in(dir))) {
        assertThat(operator.run("lab", "grow", "west", "--shards", 3, "--dir", dir))
            .contains("west has 3 shards.");
        operator.restart(List.of("west-server-0", "west-store-0-0", "west-store-2-1"), lab::start);
        load.check(operator, "P1", "P2", "P6");
      }

      assertThat(operator.run("status", "--lab", dir)).containsPattern("west-store-2-. +leader");
      assertThat(operator.run("audit", "--event", "grow", "--lab", dir)).contains("west");
      assertThat(operator.run("grow", topology, "--dir", dir, "--lab", dir))
          .contains("west has 3 shards.", "east has 1 shard.");
      Launcher.Result fewer = Launcher.run(dir, "grow", founded, "--dir", dir, "--lab", dir);
      assertThat(fewer.status()).isOne();
      assertThat(fewer.output()).contains("none can be taken away");
      membersThatAreNotUpGetTheirFoldersAndAreNotAdded(operator, topology);
    }
  }

  private void membersThatAreNotUpGetTheirFoldersAndAreNotAdded(Operator operator, Path topology)
      throws Exception {
    var json = JsonMapper.shared();
    var larger =
        json.valueToTree(
            new Load(LoadSettings.builder().build()).loadFromString(Files.readString(topology)));
    var shard = larger.withArray("/regions/2/shards").addArray();
    try (var one = silentPort();
        var two = silentPort();
        var three = silentPort()) {
      Stream.of(one, two, three)
          .forEach(it -> shard.addObject().put("host", "127.0.0.1").put("port", it.getLocalPort()));
      Path file = Files.writeString(dir.resolve("larger.yaml"), json.writeValueAsString(larger));

      Launcher.Result result =
          Launcher.run(dir, "grow", file, "--dir", dir, "--lab", dir, "--wait", 0);

      assertThat(result.status()).isOne();
      assertThat(result.output())
          .contains("east-store-1-0/config.yaml", "east-store-1-2 does not answer");
    }
    assertThat(dir.resolve("east-store-1-0/data")).isNotEmptyDirectory();
    assertThat(operator.run("status", "--lab", dir)).doesNotContain("east-store-1-0");
  }

  private static ServerSocket silentPort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }
}
