package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies records to a collector as RFC 5424 messages over UDP (RFC 5426). It never waits, so a slow
 * or absent collector loses its copies and costs the file nothing.
 */
public final class Syslog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Syslog.class);

  static final int MAX_MESSAGE_BYTES = 8192;

  /** Facility 13, log audit, at severity 6, informational (RFC 5424 §6.2.1). */
  private static final int PRIORITY = 13 * 8 + 6;

  private final InetSocketAddress collector;
  private final String process;
  private final DatagramChannel socket;
  private final ByteBuffer message = ByteBuffer.allocateDirect(MAX_MESSAGE_BYTES);
  private boolean failing;

  public Syslog(InetSocketAddress collector, String process) throws IOException {
    this.collector = new InetSocketAddress(collector.getHostString(), collector.getPort());
    if (this.collector.isUnresolved()) {
      throw new IOException("cannot resolve the syslog host " + collector.getHostString());
    }
    this.process = process;
    this.socket = DatagramChannel.open();
    socket.configureBlocking(false);
  }

  /** What comes before a record in its message, over any transport. */
  public static String header(String time, String process, String event) {
    return "<" + PRIORITY + ">1 " + time + " " + process + " latchkey - " + event + " - ";
  }

  /** The record is ASCII, so one that is too long can be cut anywhere. */
  void send(String time, String event, ByteBuffer record) {
    message.clear().put(header(time, process, event).getBytes(US_ASCII));
    message.put(record.slice().limit(Math.min(record.remaining(), message.remaining())));
    try {
      socket.send(message.flip(), collector);
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot copy audit records to syslog at {}: {}", collector, e.toString());
      }
      failing = true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
