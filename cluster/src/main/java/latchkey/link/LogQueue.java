package latchkey.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes a process's log from a thread of its own, so that a reader that stalls stops nothing else.
 * When too much waits the oldest lines are dropped, since the newest may say why the process ends.
 */
public final class LogQueue extends OutputStream {
  private static final int MAX_WAITING_BYTES = 1 << 20;
  private static final long LAST_WORDS_MS = 1000;

  private static volatile @Nullable LogQueue installed;

  private final PrintStream out;
  private final Queue<byte[]> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long droppedBytes;
  private boolean writing;

  private LogQueue(PrintStream out) {
    this.out = out;
  }

  static LogQueue to(PrintStream out) {
    var queue = new LogQueue(out);
    Thread.ofPlatform().daemon().name("log").start(queue::pump);
    return queue;
  }

  /** From now on, standard error passes through a queue. */
  public static void install() {
    LogQueue queue = to(System.err);
    installed = queue;
    System.setErr(new PrintStream(queue, true, UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(LogQueue::finish, "last-words"));
  }

  /** Waits for all that has been logged to be written, but not for long. */
  public static void finish() {
    LogQueue queue = installed;
    if (queue != null) {
      queue.awaitWritten(LAST_WORDS_MS);
    }
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    waiting.add(Arrays.copyOfRange(bytes, offset, offset + length));
    waitingBytes += length;
    while (waitingBytes > MAX_WAITING_BYTES) {
      droppedBytes += removeOldest().length;
    }
    notifyAll();
  }

  synchronized void awaitWritten(long limitMs) {
    long endNs = System.nanoTime() + MILLISECONDS.toNanos(limitMs);
    try {
      while ((writing || !waiting.isEmpty()) && endNs - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, endNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void pump() {
    try {
      while (true) {
        out.writeBytes(next());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] next() throws InterruptedException {
    writing = false;
    notifyAll();
    while (waiting.isEmpty()) {
      wait();
    }
    writing = true;
    if (droppedBytes == 0) {
      return removeOldest();
    }
    String note =
        "WARN LogQueue - "
            + droppedBytes
            + " bytes of this log were not read in time, and are lost\n";
    droppedBytes = 0;
    return note.getBytes(UTF_8);
  }

  private byte[] removeOldest() {
    byte[] oldest = waiting.remove();
    waitingBytes -= oldest.length;
    return oldest;
  }
}
