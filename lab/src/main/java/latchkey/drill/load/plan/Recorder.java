package latchkey.drill.load.plan;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import latchkey.drill.history.Entry;

/**
 * Takes entries from any thread, and counts those still in the making. A history that lacked one
 * could hide a login or a mark, so a phase ends only when there are none.
 */
public final class Recorder {
  private final AtomicInteger unfinished = new AtomicInteger();
  private final Consumer<Entry> sink;

  public Recorder(Consumer<Entry> sink) {
    this.sink = sink;
  }

  /** Call before the first request of an entry is sent. */
  public void begin() {
    unfinished.incrementAndGet();
  }

  public void finish(Entry entry) {
    sink.accept(entry);
    unfinished.decrementAndGet();
  }

  public int unfinished() {
    return unfinished.get();
  }
}
