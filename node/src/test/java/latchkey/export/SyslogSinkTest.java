package latchkey.export;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;
import latchkey.audit.Records;
import latchkey.config.Endpoint;
import latchkey.config.SyslogTlsOptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SyslogSinkTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path dir;
  @AutoClose private ServerSocket collector;
  @AutoClose private SyslogSink sink;

  private int maxMessageBytes = 1_000_000;
  private final List<Socket> accepted = new CopyOnWriteArrayList<>();
  private final BlockingQueue<String> streams = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void aRoundIsFramedWholeAndConfirmedOnceTheNextHasEndedToo(String protocol) throws Exception {
    start(HOST, true, protocol);
    Batch first = batch(1, "x".repeat(100_000));

    sink.send(first);
    assertThat(sink.confirm()).isEqualTo(Ranges.NONE);
    sink.send(batch(2, "y"));
    assertThat(sink.confirm()).isEqualTo(first.ranges());
    assertThat(sink.confirm()).isEqualTo(batch(2, "y").ranges());
    assertThat(sink.confirm()).isEqualTo(Ranges.NONE);

    String message =
        "<110>1 1970-01-01T00:00:00.000Z s latchkey - account - " + first.lines().strip();
    assertThat(streams.take()).isEqualTo(message.length() + " " + message);
    assertThat(accepted).as("an idle sink dials nobody").hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2048, SyslogTlsOptions.USUAL_MESSAGE_BYTES})
  void aRecordThatIsTooLongForTheCollectorGoesInPiecesThatMakeItUp(int limit) throws Exception {
    maxMessageBytes = limit;
    start(HOST, true, "TLSv1.3");
    Batch batch = batch(7, "\\\\".repeat(36_000) + "\\u00e9\\\"".repeat(9000));

    sink.send(batch);
    sink.confirm();

    var whole = new StringBuilder();
    var numbers = new ArrayList<String>();
    for (String rest = streams.take(); !rest.isEmpty(); ) {
      int space = rest.indexOf(' ');
      int end = space + 1 + Integer.parseInt(rest.substring(0, space));
      assertThat(end).isLessThanOrEqualTo(limit);
      JsonNode piece = JsonMapper.shared().readTree(rest.substring(rest.indexOf('{'), end));
      assertThat(piece.get("seq").asString()).isEqualTo("7");
      whole.append(piece.get("text").asString());
      numbers.add(piece.get("piece").asString());
      rest = rest.substring(end);
    }
    assertThat(whole + "\n").isEqualTo(batch.lines());
    assertThat(numbers)
        .startsWith("1/" + numbers.size())
        .endsWith(numbers.size() + "/" + numbers.size());
    assertThat(sink.confirm()).isEqualTo(batch.ranges());
  }

  @Test
  void aCollectorThatReadARoundAndThenRestartedConfirmsNothing() throws Exception {
    start(HOST, true, "TLSv1.3");
    sink.send(batch(1, "x"));
    sink.confirm();
    sink.send(batch(2, "y"));
    accepted
        .getLast()
        .shutdownOutput(); // unlike a close, this does not wait for the reading thread

    assertThatThrownBy(sink::confirm).isInstanceOf(IOException.class);
  }

  @Test
  void aCollectorWithAnotherHostsCertificateIsSentNothing() throws Exception {
    start("other.example", true, "TLSv1.3");

    assertThatThrownBy(() -> sink.send(batch(1, "x"))).hasStackTraceContaining("alternative names");
  }

  @Test
  void aCollectorThatRefusesTheServersCertificateConfirmsNothing() throws Exception {
    start(HOST, false, "TLSv1.3");

    assertThatThrownBy(
            () -> {
              sink.send(batch(1, "x"));
              sink.confirm();
              sink.confirm();
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void aMissingFileIsNamed() {
    var missing = Optional.of(dir.resolve("absent.pem"));
    var options =
        new SyslogTlsOptions(
            new Endpoint(HOST, 1),
            missing,
            Optional.empty(),
            Optional.empty(),
            SyslogTlsOptions.USUAL_MESSAGE_BYTES);

    assertThatThrownBy(() -> new SyslogSink(options)).hasMessageContaining("absent.pem");
  }

  private static Batch batch(long seq, String user) {
    return Batch.of(List.of(Records.of("s", "r", seq, 0, Records.command(user, "d"))));
  }

  private void start(String certifiedHost, boolean withCertificate, String protocol)
      throws IOException {
    var files = Certificates.write(dir, certifiedHost);
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(files.sink().toFile(), files.sinkKey().toFile())
                .sslProvider(SslProvider.JDK)
                .trustManager(files.ca().toFile())
                .build();
    collector = new ServerSocket(0, 9, InetAddress.ofLiteral(HOST));
    collect(tls.context(), protocol);
    sink =
        new SyslogSink(
            new SyslogTlsOptions(
                new Endpoint(HOST, collector.getLocalPort()),
                Optional.of(files.ca()),
                Optional.of(files.client()).filter(_ -> withCertificate),
                Optional.of(files.clientKey()).filter(_ -> withCertificate),
                maxMessageBytes));
  }

  /** Each connection's thread leaves another to accept the next. */
  private void collect(SSLContext context, String protocol) {
    Runnable serve =
        () -> {
          try (Socket tcp = collector.accept();
              var tls = (SSLSocket) context.getSocketFactory().createSocket(tcp, null, true)) {
            accepted.add(tcp);
            collect(context, protocol);
            tls.setEnabledProtocols(new String[] {protocol});
            tls.setNeedClientAuth(true);
            streams.add(new String(tls.getInputStream().readAllBytes(), US_ASCII));
          } catch (IOException ended) {
            // The test judges by what the sink confirms.
          }
        };
    Thread.ofPlatform().daemon().start(serve);
  }
}
