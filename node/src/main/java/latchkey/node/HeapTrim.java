package latchkey.node;

import java.util.function.LongSupplier;

/**
 * Keeps a crowded server's heap near the size of its data. The serial collector frees old garbage
 * only at the heap's limit, and hundreds of heaps at their limits fill a machine.
 */
final class HeapTrim {
  private static final long LEAST_GROWTH_BYTES = 16 << 20;

  private final LongSupplier heapBytes;
  private final Runnable collect;
  private long trimmedBytes;

  /** Make it once the server has its view. */
  HeapTrim(LongSupplier heapBytes, Runnable collect) {
    this.heapBytes = heapBytes;
    this.collect = collect;
    trimmedBytes = heapBytes.getAsLong();
  }

  /**
   * Collects once the heap has grown by a third, so the cost stays in proportion to the garbage.
   */
  void check() {
    if (heapBytes.getAsLong() - trimmedBytes > Math.max(LEAST_GROWTH_BYTES, trimmedBytes / 3)) {
      collect.run();
      trimmedBytes = heapBytes.getAsLong();
    }
  }
}
