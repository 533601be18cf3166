package latchkey.tacacs;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import latchkey.fuzz.Target;

/** The first bytes of a connection, from a balancer and from a sender that only claims to be. */
public final class ProxyHeaderFuzzer implements Target {
  private static final int FIXED_BYTES = 16;

  @Override
  public List<byte[]> seeds() {
    return List.of(from(FakeDevice.ADDRESS), from(InetAddress.ofLiteral("2001:db8::1")));
  }

  @Override
  public void take(byte[] input) {
    byte[] command = Wire.opening(FakeDevice.SHOW, 1, false);
    assertThat(new Wire(FakeDevice.STRANGER, new FakeDevice()).feed(input).feed(command).replies)
        .isEmpty();

    Wire balancer = new Wire(FakeDevice.BALANCER, new FakeDevice()).feed(input).feed(command);
    if (!balancer.replies.isEmpty()) {
      assertThat(input).as("a header that names the device").hasSizeGreaterThan(FIXED_BYTES);
    }
    balancer.pass(Connection.IDLE_MS);
    assertThat(balancer.closed).isTrue();

    var in = ByteBuffer.wrap(input);
    try {
      int stated =
          ProxyHeader.read(in) == null ? 0 : FIXED_BYTES + in.getChar(FIXED_BYTES - Short.BYTES);
      assertThat(in.position()).as("bytes taken").isEqualTo(stated);
    } catch (MalformedPacketException _) {
      assertThat(balancer.replies).isEmpty();
    }
  }

  private static byte[] from(InetAddress source) {
    return ProxyHeader.encode(new InetSocketAddress(source, 1));
  }
}
