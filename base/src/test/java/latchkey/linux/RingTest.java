package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RingTest {
  private final Sockets sockets = new Sockets();
  private final Ring ring = new Ring();
  private final Socket peer = new Socket();
  private int fd = -1;

  @BeforeEach
  void connect() throws IOException {
    assumeTrue(ring.isOpen(), "this kernel gives no io_uring");
    InetAddress host = InetAddress.getLoopbackAddress();
    int listening = sockets.open(Sockets.Type.TCP, host);
    sockets.bind(listening, new InetSocketAddress(host, 0));
    sockets.listen(listening);
    peer.connect(new InetSocketAddress(host, sockets.localPort(listening)));
    do {
      fd = sockets.accept(listening);
    } while (fd == -Linux.EAGAIN);
    sockets.close(listening);
  }

  @AfterEach
  void close() throws IOException {
    ring.close();
    peer.close();
    sockets.close(fd);
  }

  @Test
  void everyByteArrivesOnceAndInOrderThoughTheSocketFills() throws IOException {
    var queue = new ByteQueue();
    int count = 0;
    while (queue.isEmpty()) {
      var bytes = new byte[251];
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = (byte) count++;
      }
      queue.add(bytes);
      ring.add(fd, queue);
      ring.send();
    }
    int sent = count - queue.size();
    sockets.close(fd);
    fd = -1;

    var expected = new byte[sent];
    for (int i = 0; i < sent; i++) {
      expected[i] = (byte) i;
    }
    assertThat(sent).isGreaterThan(251 * 2 * Ring.ENTRIES);
    assertThat(peer.getInputStream().readAllBytes()).isEqualTo(expected);
  }

  @Test
  void whatFailsOrDoesNotFitStaysQueuedAndHoldsUpNothing() throws IOException {
    ByteQueue broken = queueOf(1);
    ByteQueue large = queueOf(1000);
    ByteQueue good = queueOf(2);
    ring.add(-1, broken);
    ring.add(fd, large);
    ring.add(fd, good);
    ring.send();

    assertThat(broken.size()).isEqualTo(1);
    assertThat(large.size()).isEqualTo(1000);
    assertThat(good.isEmpty()).isTrue();
    assertThat(peer.getInputStream().readNBytes(2)).hasSize(2);
    assertThat(ring.isOpen()).isTrue();
  }

  @Test
  void withoutARingEverythingStaysQueued() {
    ring.close();
    ByteQueue queue = queueOf(1);
    ring.add(fd, queue);
    ring.send();
    assertThat(queue.size()).isEqualTo(1);
  }

  private static ByteQueue queueOf(int count) {
    var queue = new ByteQueue();
    queue.add(new byte[count]);
    return queue;
  }
}
