package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteQueueTest {
  @Test
  void bytesLeaveAsTheyCameWhateverTheCuts() {
    var random = new Random(7);
    var queue = new ByteQueue();
    var added = new ByteArrayOutputStream();
    var taken = new ByteArrayOutputStream();
    for (int step = 10_000; step > 0 || !queue.isEmpty(); step--) {
      var more = new byte[step > 0 ? random.nextInt(40) : 0];
      random.nextBytes(more);
      added.writeBytes(more);
      if (random.nextBoolean()) {
        queue.add(more);
      } else {
        queue.add(ByteBuffer.wrap(more));
      }
      var oldest = new byte[Math.min(queue.size(), random.nextInt(50))];
      queue.peek().get(oldest);
      queue.drop(oldest.length);
      taken.writeBytes(oldest);
    }
    assertThat(taken.toByteArray()).isEqualTo(added.toByteArray());
  }
}
