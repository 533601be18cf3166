package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** HAProxy on loopback, in front of one TACACS+ port, as the manual configures it. */
final class Haproxy implements AutoCloseable {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  private final int port;
  private final Process process;

  Haproxy(Path dir, String server) throws IOException, InterruptedException {
    try (var free = new ServerSocket(0, 1, HOST)) {
      port = free.getLocalPort();
    }
    Path config = Files.writeString(dir.resolve("haproxy.cfg"), config(server));
    process = Tool.HAPROXY.start(List.of("-db", "-f", config.toString()));
    while (!listens()) {
      if (!process.isAlive()) {
        fail(new String(process.getInputStream().readAllBytes(), UTF_8));
      }
      Thread.sleep(20);
    }
  }

  String address() {
    return HOST.getHostAddress() + ":" + port;
  }

  @Override
  public void close() {
    process.destroy();
  }

  private String config(String server) {
    return """
      global
        nbthread 1
        maxconn 100
      listen tacacs
        bind %s
        mode tcp
        timeout connect 1s
        timeout client 11m
        timeout server 11m
        server latchkey %s send-proxy-v2 check inter 500ms
      """
        .formatted(address(), server);
  }

  private boolean listens() throws IOException {
    try (var _ = new Socket(HOST, port)) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }
}
