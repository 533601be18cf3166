package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;

/** A program that listens on loopback, and can be killed and started again on the same port. */
abstract class Daemon implements AutoCloseable {
  /** No outgoing connection starts from this address, so none takes a port that is idle. */
  static final String HOST = "127.0.0.13";

  final Path dir;
  final int port = freePort();
  private Process process;

  Daemon(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
  }

  abstract List<String> command();

  static int freePort() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      return free.getLocalPort();
    }
  }

  final String address() {
    return HOST + ":" + port;
  }

  final void start() throws IOException {
    process = launch(command());
  }

  final Process launch(List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve("log").toFile()))
        .start();
  }

  final void awaitListening() {
    Patience.await(TestFleet.PATIENCE, this::listens, () -> "it does not listen: " + log());
  }

  /** SIGKILL. */
  final void kill() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  @Override
  public final void close() {
    kill();
  }

  final String log() {
    try {
      return Files.readString(dir.resolve("log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean listens() {
    assertThat(process.isAlive()).as(this::log).isTrue();
    try (var _ = new Socket(HOST, port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
