package latchkey.model.tables;

import static java.util.Objects.requireNonNull;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Packed} bucket, of which each value is decoded at its first use. For any thread. */
final class PackedMap<K, V> extends AbstractMap<K, V> {
  /** The feature level that the entries are encoded at. */
  final int level;

  private final Deferred<Packed> packed;
  private final Packing<K, V> packing;

  /** Made at the first use of any value. Two threads may each make one, which costs only time. */
  private volatile @Nullable AtomicReferenceArray<@Nullable V> decoded;

  /** Those of a flat table's values, from their first use. */
  private volatile int @Nullable [] traits;

  PackedMap(Deferred<Packed> packed, Packing<K, V> packing, int level) {
    this.packed = packed;
    this.packing = packing;
    this.level = level;
  }

  Packed packed() {
    return packed.get();
  }

  /**
   * Values that the patch leaves alone stay the same objects. A flat table forgets them instead, so
   * that what was once looked up does not pile up as it grows.
   */
  PackedMap<K, V> with(BucketPatch patch) {
    var next = new PackedMap<>(packed.map(old -> old.with(patch)), packing, level);
    var known = decoded;
    if (known != null && !packing.isFlat()) {
      Packed old = packed();
      for (int at = 0; at < old.size(); at++) {
        V value = known.get(at);
        int hash = old.hashAt(at);
        if (value != null
            && !patch.put().has(hash)
            && Arrays.binarySearch(patch.removed(), hash) < 0) {
          next.decoded().set(next.packed().placeOf(hash) + at - old.placeOf(hash), value);
        }
      }
    }
    return next;
  }

  @Override
  public int size() {
    return packed().size();
  }

  @Override
  public @Nullable V get(Object key) {
    Packed bucket = packed();
    int hash = key.hashCode();
    for (int at = bucket.placeOf(hash); bucket.hasAt(at, hash); at++) {
      V value = valueAt(at);
      if (packing.keyOf().apply(value).equals(key)) {
        return value;
      }
    }
    return null;
  }

  /** The entries whose keys have this hash code. */
  Stream<Map.Entry<K, V>> entriesWith(int hash) {
    Packed bucket = packed();
    return IntStream.iterate(bucket.placeOf(hash), at -> bucket.hasAt(at, hash), at -> at + 1)
        .mapToObj(this::entryAt);
  }

  Stream<V> valuesWhere(IntPredicate trait) {
    int[] all = traits();
    return IntStream.range(0, all.length).filter(at -> trait.test(all[at])).mapToObj(this::valueAt);
  }

  int[] traits() {
    int[] known = traits;
    if (known == null) {
      ToIntFunction<V> traitOf = requireNonNull(packing.traitOf());
      known = IntStream.range(0, size()).map(at -> traitOf.applyAsInt(decode(at))).toArray();
      traits = known;
    }
    return known;
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return packed().size();
      }

      @Override
      public Iterator<Map.Entry<K, V>> iterator() {
        return IntStream.range(0, size()).mapToObj(PackedMap.this::entryAt).iterator();
      }
    };
  }

  private Map.Entry<K, V> entryAt(int at) {
    V value = packing.isFlat() ? decode(at) : valueAt(at);
    return Map.entry(packing.keyOf().apply(value), value);
  }

  private V valueAt(int at) {
    var values = decoded();
    V known = values.get(at);
    if (known != null) {
      return known;
    }
    V fresh = decode(at);
    known = values.compareAndExchange(at, null, fresh);
    return known != null ? known : fresh;
  }

  private V decode(int at) {
    return packing.codec().decode(packed().entryAt(at), level);
  }

  private AtomicReferenceArray<@Nullable V> decoded() {
    var values = decoded;
    if (values == null) {
      values = new AtomicReferenceArray<>(size());
      decoded = values;
    }
    return values;
  }
}
