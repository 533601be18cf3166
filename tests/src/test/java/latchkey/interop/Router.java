package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.config.LabFile;

/** A simulated router on loopback, which asks a server about each login and each command. */
final class Router implements AutoCloseable {
  private static final String SCRIPT = "tests/src/test/resources/interop/ios_router.py";

  private final Path events;
  private final Process process;

  Router(Path dir, LabFile lab, String name, String askedRegion) throws Exception {
    Tool.NETMIKO.require();
    LabFile.Device device =
        lab.devices().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
    String server = lab.region(askedRegion).servers().getFirst().tacacs();
    events = dir.resolve(name + ".events");
    Path errors = dir.resolve(name + ".errors");
    var command =
        new ProcessBuilder("/usr/bin/python3", SCRIPT, server, device.address(), device.secret());
    command.environment().put("PYTHONPATH", "independent-check");
    process = command.redirectOutput(events.toFile()).redirectError(errors.toFile()).start();
    while (Files.size(events) == 0) {
      assertThat(process.isAlive()).as(Files.readString(errors)).isTrue();
      Thread.sleep(20);
    }
  }

  String knownHostsLine() throws IOException {
    return Files.readAllLines(events).getFirst() + "\n";
  }

  int port() throws IOException {
    String line = knownHostsLine();
    return Integer.parseInt(line.substring(line.indexOf(':') + 1, line.indexOf(' ')));
  }

  /** A {@code login} or one {@code refused} is "USER PASSWORD", and {@code stored} "NAME TEXT". */
  List<String> events(String kind) throws IOException {
    return Files.readAllLines(events).stream()
        .filter(line -> line.startsWith(kind + " "))
        .map(line -> line.substring(kind.length() + 1))
        .toList();
  }

  @Override
  public void close() {
    process.destroy();
  }
}
