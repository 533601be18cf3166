package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class AddressesTest {
  @Test
  void bothFamiliesHaveTheKernelsLayout() {
    assertLayout("192.0.2.1", "0200" + "c350" + "c0000201" + "00".repeat(20));
    assertLayout(
        "fe80::1%3", "0a00" + "c350" + "00000000" + "fe80" + "00".repeat(13) + "01" + "03000000");
  }

  @Test
  void aMappedPeerIsIpv4() {
    String mapped = "0a00" + "c350" + "00000000" + "00".repeat(10) + "ffffc0000201" + "00000000";
    assertThat(Addresses.host(ByteBuffer.wrap(HexFormat.of().parseHex(mapped))))
        .isEqualTo(InetAddress.ofLiteral("192.0.2.1"));
  }

  private static void assertLayout(String host, String hex) {
    var address = new InetSocketAddress(InetAddress.ofLiteral(host), 50_000);
    var bytes = ByteBuffer.allocate(Addresses.BYTES);
    Addresses.write(address, bytes);
    assertThat(HexFormat.of().formatHex(bytes.array())).isEqualTo(hex);
    assertThat(Addresses.host(bytes)).isEqualTo(address.getAddress());
    assertThat(Addresses.port(bytes)).isEqualTo(address.getPort());
  }
}
