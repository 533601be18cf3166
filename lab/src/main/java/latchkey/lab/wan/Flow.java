package latchkey.lab.wan;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * The bytes in flight one way on one connection.
 *
 * <p>As with TCP, a cut holds bytes rather than losing them, a full window stalls the sender, and
 * the news that the sender has closed travels like any byte.
 */
final class Flow {
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int READ_BYTES = 16 << 10;

  private final Gate gate;
  private final long delayNanos;
  private final BlockingQueue<Segment> inFlight = new LinkedBlockingQueue<>();
  private final Semaphore window = new Semaphore(WINDOW_BYTES);

  /** No bytes means that the sender has closed. */
  private record Segment(byte[] bytes, long dueNanos) {}

  Flow(Gate gate, Duration delay) {
    this.gate = gate;
    this.delayNanos = delay.toNanos();
  }

  /** Takes in what the sender writes, until it closes or fails. */
  void readFrom(Socket sender) throws InterruptedException {
    var buffer = new byte[READ_BYTES];
    try (sender) {
      for (int count; (count = sender.getInputStream().read(buffer)) > 0; ) {
        window.acquire(count);
        inFlight.add(new Segment(Arrays.copyOf(buffer, count), System.nanoTime() + delayNanos));
      }
    } catch (IOException e) {
      // A reset ends the flow as a close does.
    }
    end();
  }

  void end() {
    inFlight.add(new Segment(new byte[0], System.nanoTime() + delayNanos));
  }

  /** Hands over each segment when it is due, and closes the receiver after the last. */
  void deliverTo(Socket receiver) throws InterruptedException {
    while (true) {
      Segment segment = inFlight.take();
      long earlyNanos = segment.dueNanos() - System.nanoTime();
      if (earlyNanos > 0) {
        Thread.sleep(Duration.ofNanos(earlyNanos));
      }
      gate.awaitOpen();
      try {
        if (segment.bytes().length == 0) {
          receiver.close();
          return;
        }
        receiver.getOutputStream().write(segment.bytes());
      } catch (IOException e) {
        // The receiver is gone. Its sender learns that from the other flow, when the cuts allow.
        if (segment.bytes().length == 0) {
          return;
        }
      }
      window.release(segment.bytes().length);
    }
  }
}
