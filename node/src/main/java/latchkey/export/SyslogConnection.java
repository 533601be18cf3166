package latchkey.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import latchkey.config.Endpoint;

/** One TLS connection to a syslog collector. No step on it waits for ever. */
final class SyslogConnection implements AutoCloseable {
  private static final int CONNECT_MS = 10_000;
  private static final int PATIENCE_MS = 30_000;

  private interface Step {
    void run() throws IOException;
  }

  private final Endpoint collector;
  private final Socket tcp = new Socket();
  private final SSLSocket tls;

  SyslogConnection(Endpoint collector, SSLContext context) throws IOException {
    this.collector = collector;
    boolean ready = false;
    try {
      inTime(() -> tcp.connect(collector.resolve(), CONNECT_MS));
      tcp.setTcpNoDelay(true);
      tls =
          (SSLSocket)
              context
                  .getSocketFactory()
                  .createSocket(tcp, collector.host(), collector.port(), false);
      var parameters = tls.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tls.setSSLParameters(parameters);
      inTime(tls::startHandshake);
      ready = true;
    } finally {
      if (!ready) {
        close();
      }
    }
  }

  void write(byte[] bytes) throws IOException {
    inTime(() -> tls.getOutputStream().write(bytes));
  }

  /**
   * Sends TLS's close_notify, and returns once the collector has closed in answer (RFC 5425 §4.4).
   * One that had closed already may have left records unread.
   */
  void finish() throws IOException {
    inTime(
        () -> {
          if (!isSilent()) {
            throw new IOException("it ended the connection");
          }
          tls.shutdownOutput();
          tls.setSoTimeout(0);
          if (tls.getInputStream().read() >= 0) {
            throw new IOException("it does not speak syslog");
          }
        });
  }

  @Override
  public void close() {
    try {
      tcp.close();
    } catch (IOException e) {
      // Nothing that it carried counts as delivered unless it was finished first.
    }
  }

  private boolean isSilent() throws IOException {
    tls.setSoTimeout(1);
    try {
      tls.getInputStream().read();
      return false;
    } catch (SocketTimeoutException expected) {
      return true;
    }
  }

  /** A socket has no time limit for writing, so a step is ended by closing it. */
  private void inTime(Step step) throws IOException {
    var done = new CompletableFuture<Boolean>().completeOnTimeout(false, PATIENCE_MS, MILLISECONDS);
    done.thenAccept(
        inTime -> {
          if (!inTime) {
            close();
          }
        });
    try {
      step.run();
    } catch (IOException e) {
      throw done.isDone()
          ? new IOException(collector + " did not respond in " + PATIENCE_MS / 1000 + " s")
          : new IOException(collector.toString(), e);
    } finally {
      done.complete(true);
    }
  }
}
