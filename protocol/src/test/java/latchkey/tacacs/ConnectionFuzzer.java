package latchkey.tacacs;

import static java.lang.Long.MAX_VALUE;
import static latchkey.tacacs.FakeDevice.ADDRESS;
import static latchkey.tacacs.FakeDevice.ALICE;
import static latchkey.tacacs.FakeDevice.KEY;
import static latchkey.tacacs.Wire.opening;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import latchkey.fuzz.Target;

/**
 * A device's whole stream. The input has its bodies in clear, since no fuzzer sees through MD5, and
 * they are obfuscated on the way in.
 */
public final class ConnectionFuzzer implements Target {
  @Override
  public List<byte[]> seeds() {
    var ascii = AuthenticationStart.ascii(ALICE, "");
    Header prompt = Header.opening(ascii, 1, true).next();
    var password = Packet.seal(prompt.next(), new AuthenticationContinue("right", false), KEY);
    return List.of(
        toggled(opening(ascii, 1, true), password.toBytes(), opening(FakeDevice.SHOW, 2, true)),
        toggled(opening(AuthenticationStart.pap(ALICE, "right"), 3, false)),
        toggled(opening(FakeDevice.STOP, 4, false)));
  }

  @Override
  public void take(byte[] input) throws MalformedPacketException {
    byte[] stream = toggled(input);
    Wire whole = new Wire(ADDRESS, device()).feed(stream);
    Wire trickled =
        new Wire(FakeDevice.BALANCER, device())
            .feed(ProxyHeader.encode(new InetSocketAddress(ADDRESS, 1)));
    for (byte next : stream) {
      trickled.feed(next);
    }

    // A connection that has finished closes sooner when the next packet has yet to come.
    assertThat(whole.replies.stream().limit(trickled.closed ? trickled.replies.size() : MAX_VALUE))
        .containsExactlyElementsOf(trickled.replies);
    for (byte[] bytes : whole.replies) {
      Packet reply = Packet.read(ByteBuffer.wrap(bytes));
      assertThat(reply.header().sequence()).isEven().isPositive();
      if (reply.obfuscated().length > 0) {
        assertThat(reply.open(KEY).toString()).doesNotContain("Internal error");
      }
    }
    whole.pass(Connection.IDLE_MS);
    assertThat(whole.closed).isTrue();
  }

  private static FakeDevice device() {
    var device = new FakeDevice();
    device.disk.complete(new AccountingReply(AccountingReply.Status.SUCCESS, ""));
    return device;
  }

  /** Obfuscation is its own inverse. What follows the last whole packet stays as it is. */
  private static byte[] toggled(byte[]... streams) {
    var out = new ByteArrayOutputStream();
    for (byte[] stream : streams) {
      var in = ByteBuffer.wrap(stream);
      try {
        for (Packet packet; (packet = Packet.read(in)) != null; ) {
          byte[] body = Obfuscation.apply(packet.header(), KEY, packet.obfuscated());
          out.writeBytes(new Packet(packet.header(), body).toBytes());
        }
      } catch (MalformedPacketException _) {
        // The connection meets it below.
      }
      out.write(stream, in.position(), in.remaining());
    }
    return out.toByteArray();
  }
}
