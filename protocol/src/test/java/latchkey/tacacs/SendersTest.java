package latchkey.tacacs;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import latchkey.linux.Host;
import latchkey.tacacs.Senders.Sender;
import org.junit.jupiter.api.Test;

class SendersTest {
  @Test
  void aFullTableForgetsOnlyThoseWithNoConnection() throws UnknownHostException {
    var senders = new Senders();
    var connected = new ArrayList<Sender>();
    for (int number = 0; number < 3 * Senders.USUAL_MOST; number++) {
      Sender sender = senders.hold(host(number));
      if (number % 1000 == 0) {
        connected.add(sender);
      } else {
        sender.release();
      }
    }

    assertThat(senders.holdIfKnown(host(1))).isNull();
    for (Sender sender : connected) {
      assertThat(senders.holdIfKnown(Host.of(sender.address))).isSameAs(sender);
      assertThat(sender.connections()).isEqualTo(2);
    }
  }

  /** Some differ only in their first half, and the others only in their second. */
  private static Host host(int number) throws UnknownHostException {
    byte[] bytes = ByteBuffer.allocate(16).putInt(number % 3 == 0 ? 4 : 12, number).array();
    return Host.of(InetAddress.getByAddress(bytes));
  }
}
