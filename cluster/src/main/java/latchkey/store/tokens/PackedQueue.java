package latchkey.store.tokens;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Digest;
import latchkey.wire.Codec;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/**
 * Values that are added once under a digest, seldom read, and dropped in the order in which they
 * came. They lie encoded in a few large arrays, so a collector has next to nothing to copy, and a
 * snapshot nothing to encode.
 *
 * @param <O> an owner, which is given back when its value is dropped
 */
final class PackedQueue<T, O> {
  private static final int PAGE_SIZE = 256;

  /** Only ever added to, so that a snapshot can share its arrays. */
  private static final class Page<O> {
    final long[] keys = new long[2 * PAGE_SIZE];
    final long[] endsAtMs = new long[PAGE_SIZE];
    final int[] labels = new int[PAGE_SIZE];
    final int[] offsets = new int[PAGE_SIZE + 1];
    final List<O> owners = new ArrayList<>(PAGE_SIZE);
    byte[] bytes;

    Page(int capacity) {
      bytes = new byte[capacity];
    }
  }

  private final Codec<T> codec;
  private final List<Page<O>> pages = new ArrayList<>();

  /** Open addressing. A slot is 0, or a key's hash above the low half of its value's number. */
  private long[] slots = new long[16];

  /** The number of the oldest value. */
  private long first;

  private int size;

  PackedQueue(Codec<T> codec) {
    this.codec = codec;
  }

  boolean contains(Digest key) {
    return placeOf(key) >= 0;
  }

  @Nullable T get(Digest key) {
    int place = placeOf(key);
    return place < 0 ? null : valueAt(place);
  }

  int size() {
    return size;
  }

  /** This many values, after the {@code skipped} oldest ones. */
  List<T> values(int skipped, int count) {
    int start = (int) (first % PAGE_SIZE) + skipped;
    return IntStream.range(start, start + count).mapToObj(this::valueAt).toList();
  }

  /** The values that were added with such a label, oldest first. No other is decoded. */
  Stream<T> values(IntPredicate label) {
    int start = (int) (first % PAGE_SIZE);
    return IntStream.range(start, start + size)
        .filter(place -> label.test(pages.get(place / PAGE_SIZE).labels[place % PAGE_SIZE]))
        .mapToObj(this::valueAt);
  }

  private T valueAt(int place) {
    Page<O> page = pages.get(place / PAGE_SIZE);
    int at = place % PAGE_SIZE;
    return codec.decode(ByteBuffer.wrap(page.bytes, page.offsets[at], page.offsets[at + 1] - page.offsets[at]));
  }

  /** The key must be new. */
  void add(Digest key, T value, int label, O owner, long endsAtMs) {
    byte[] encoded = codec.encode(value);
    int at = (int) ((first + size) % PAGE_SIZE);
    if (at == 0) {
      pages.add(new Page<>(pages.isEmpty() ? 0 : pages.getLast().offsets[PAGE_SIZE] * 17 / 16));
    }
    Page<O> page = pages.getLast();
    int end = page.offsets[at] + encoded.length;
    if (end > page.bytes.length) {
      page.bytes = Arrays.copyOf(page.bytes, 2 * end);
    }
    System.arraycopy(encoded, 0, page.bytes, page.offsets[at], encoded.length);
    page.offsets[at + 1] = end;
    page.keys[2 * at] = key.high();
    page.keys[2 * at + 1] = key.low();
    page.endsAtMs[at] = endsAtMs;
    page.labels[at] = label;
    page.owners.add(owner);
    if (2 * size >= slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      Arrays.stream(old).filter(slot -> slot != 0).forEach(this::index);
    }
    index(slotFor(hashOf(key.high(), key.low()), first + size++));
  }

  /** Drops values from the front while they have ended, but no more than {@code budget}. */
  void expire(long nowMs, int budget, Consumer<O> then) {
    for (int left = budget; left > 0 && size > 0; left--) {
      Page<O> page = pages.getFirst();
      int at = (int) (first % PAGE_SIZE);
      if (page.endsAtMs[at] > nowMs) {
        return;
      }
      unindex(slotFor(hashOf(page.keys[2 * at], page.keys[2 * at + 1]), first++));
      size--;
      if (at == PAGE_SIZE - 1) {
        pages.removeFirst();
      }
      then.accept(requireNonNull(page.owners.get(at)));
    }
  }

  /** Writes what {@link Codec#writeAll} would. */
  FrozenPart freeze() {
    List<byte[]> bytes = pages.stream().map(page -> page.bytes).toList();
    List<int[]> offsets = pages.stream().map(page -> page.offsets).toList();
    int skipped = (int) (first % PAGE_SIZE);
    int count = size;
    return (out, level) ->
        codec.writeAllEncoded(
            count,
            number -> {
              int page = (skipped + number) / PAGE_SIZE;
              int at = (skipped + number) % PAGE_SIZE;
              int[] from = offsets.get(page);
              return ByteBuffer.wrap(bytes.get(page), from[at], from[at + 1] - from[at]);
            },
            out,
            level);
  }

  /** Counted from the start of the first page, or -1. */
  private int placeOf(Digest key) {
    int hash = hashOf(key.high(), key.low());
    for (int slot = homeOf(hash); slots[slot] != 0; slot = next(slot)) {
      if (hashIn(slots[slot]) == hash) {
        int place = (int) slots[slot] - (int) first + (int) (first % PAGE_SIZE);
        long[] keys = pages.get(place / PAGE_SIZE).keys;
        int at = 2 * (place % PAGE_SIZE);
        if (keys[at] == key.high() && keys[at + 1] == key.low()) {
          return place;
        }
      }
    }
    return -1;
  }

  private void index(long entry) {
    int slot = homeOf(hashIn(entry));
    while (slots[slot] != 0) {
      slot = next(slot);
    }
    slots[slot] = entry;
  }

  /** The entries behind it are placed again, so that no search ends early at its gap. */
  private void unindex(long entry) {
    int slot = homeOf(hashIn(entry));
    while (slots[slot] != entry) {
      slot = next(slot);
    }
    slots[slot] = 0;
    for (slot = next(slot); slots[slot] != 0; slot = next(slot)) {
      long moved = slots[slot];
      slots[slot] = 0;
      index(moved);
    }
  }

  private int homeOf(int hash) {
    return hash & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private static long slotFor(int hash, long number) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong((int) number);
  }

  private static int hashIn(long slot) {
    return (int) (slot >> Integer.SIZE);
  }

  /** Never 0. A digest is a hash already. */
  private static int hashOf(long high, long low) {
    return Long.hashCode(high ^ low) | Integer.MIN_VALUE;
  }
}
