package latchkey.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import javax.net.ssl.SSLContext;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;
import latchkey.audit.Stored;
import latchkey.config.Endpoint;
import latchkey.config.SyslogTlsOptions;
import latchkey.link.CertifiedKey;
import latchkey.link.Pem;
import latchkey.server.audit.Syslog;
import org.jspecify.annotations.Nullable;

/**
 * A syslog collector, over TLS (RFC 5425).
 *
 * <p>Syslog acknowledges nothing, but a collector that answers the close of a connection has read
 * all that came before. So each round has a connection of its own, opened before the last is
 * closed. A round is confirmed once the next has ended well too, which shows that the same
 * collector lived on for a round, and so had time to store what it read.
 */
final class SyslogSink implements Sink {
  /** Some collectors count a message's length, and the space after it, against their limit. */
  private static final int FRAMING_BYTES = 10;

  private final Endpoint collector;
  private final int maxMessageBytes;
  private final SSLContext tls;

  /** Open exactly while some record is unconfirmed. */
  private @Nullable SyslogConnection connection;

  private Ranges thisRound = Ranges.NONE;
  private Ranges lastRound = Ranges.NONE;

  SyslogSink(SyslogTlsOptions options) throws IOException {
    collector = options.collector();
    maxMessageBytes = options.maxMessageBytes();
    try {
      var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      if (options.ca().isPresent()) {
        builder.trustManager(Pem.readCertificates(options.ca().get()));
      }
      if (options.certificate().isPresent()) {
        var own = CertifiedKey.read(options.certificate().get(), options.key().orElseThrow());
        builder.keyManager(own.key(), own.chain());
      }
      tls = ((JdkSslContext) builder.build()).context();
    } catch (IllegalArgumentException | IOException e) {
      throw new IOException("cannot use the files of syslog_tls: " + Exporter.reasons(e));
    }
  }

  @Override
  public void send(Batch batch) throws IOException {
    if (connection == null) {
      connection = new SyslogConnection(collector, tls);
    }
    var frames = new StringBuilder();
    for (Stored record : batch.records()) {
      String header = Syslog.header(record.field("time"), record.server(), record.field("event"));
      for (String text : Pieces.of(record, maxMessageBytes - header.length() - FRAMING_BYTES)) {
        frames.append(header.length() + text.length()).append(' ').append(header).append(text);
      }
    }
    connection.write(frames.toString().getBytes(ISO_8859_1));
    thisRound = thisRound.plus(batch.ranges());
  }

  @Override
  public Ranges confirm() throws IOException {
    if (connection == null) {
      return Ranges.NONE;
    }
    try (SyslogConnection ending = connection) {
      connection = thisRound.isEmpty() ? null : new SyslogConnection(collector, tls);
      ending.finish();
    }
    Ranges confirmed = lastRound;
    lastRound = thisRound;
    thisRound = Ranges.NONE;
    return confirmed;
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
