package latchkey.interop;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import latchkey.cli.Launcher;
import latchkey.cli.Launcher.Result;
import latchkey.config.LabFile;

/** A job's account outside the checkout, whose place is in {@code $CHECKOUT}. */
record Workstation(Path home, LabFile lab, LabFile.Job job) {
  /** Into a virtual environment that also sees Debian's packages. */
  void installPythonClient() throws Exception {
    Tool.PIP.require();
    succeed(
        """
        set -e
        cp -r "$CHECKOUT/clients/python" source
        /usr/bin/python3 -m venv --without-pip --system-site-packages venv
        python -m pip install --quiet --no-index --no-build-isolation ./source
        rm -r source
        """);
  }

  void trust(String knownHostsLine) throws IOException {
    Path knownHosts = Files.createDirectories(home.resolve(".ssh")).resolve("known_hosts");
    Files.writeString(knownHosts, knownHostsLine, CREATE, APPEND);
  }

  /** Returns its output. */
  String succeed(String line) throws Exception {
    Result result = run(line);
    assertThat(result.status()).as(result.output()).isZero();
    return result.output();
  }

  Result run(String line) throws Exception {
    Process process = shell(line).start();
    process.getOutputStream().close();
    return Launcher.resultOf(process);
  }

  /** In a session of its own, so that ssh cannot find the terminal of the build. */
  ProcessBuilder shell(String line) {
    var builder = new ProcessBuilder("setsid", "--wait", "sh", "-c", line);
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Map.of(
                "PATH", home + ":" + home + "/venv/bin:/usr/bin:/bin",
                "HOME", home.toString(),
                "LANG", "C.UTF-8",
                "CHECKOUT", Path.of("").toAbsolutePath().toString(),
                "LATCHKEY_SERVERS",
                    lab.servers().stream().map(LabFile.Server::api).collect(joining(",")),
                "LATCHKEY_CA", lab.ca(),
                "LATCHKEY_KEY", job.key()));
    return builder.directory(home.toFile()).redirectErrorStream(true);
  }
}
