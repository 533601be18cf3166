package latchkey.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogQueueTest {
  @Test
  void aStalledReaderHoldsUpNobodyAndLaterGetsTheNewestLines() {
    var reads = new CompletableFuture<Boolean>();
    var read =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            reads.join();
            super.write(bytes, offset, length);
          }
        };
    LogQueue queue = LogQueue.to(new PrintStream(read, true, UTF_8));
    var log = new PrintStream(queue, true, UTF_8);

    for (int i = 0; i < 5000; i++) {
      log.println("x".repeat(1000));
    }
    log.println("last words");
    queue.awaitWritten(1);
    reads.complete(true);
    queue.awaitWritten(Integer.MAX_VALUE);

    assertThat(read.toString(UTF_8))
        .hasSizeLessThan(2 << 20)
        .contains("were not read in time")
        .endsWith("last words\n");
  }
}
