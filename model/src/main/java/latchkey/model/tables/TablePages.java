package latchkey.model.tables;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;

/** Turns tables of one kind into packed buckets and patches at one feature level, and back. */
public record TablePages<K, V>(Packing<K, V> packing, int level) {
  /** A patch of so many entries, which is encoded only when it is asked for. */
  public record Change(int bucket, int entries, Supplier<BucketPatch> patch) {}

  private static final long[] NO_HASHES = {};

  /** What leads from one table to the other, at the cost of the buckets that they do not share. */
  @SuppressWarnings("ReferenceEquality")
  public List<Change> between(Table<K, V> before, Table<K, V> after) {
    var changes = new ArrayList<Change>();
    for (int number = 0; number < Table.BUCKETS && before != after; number++) {
      int bucket = number;
      Map<K, V> old = before.bucket(bucket);
      Map<K, V> now = after.bucket(bucket);
      if (old == now || (old.isEmpty() && now.isEmpty())) {
        continue;
      }
      if (old.isEmpty()) {
        changes.add(
            new Change(bucket, now.size(), () -> new BucketPatch(bucket, pack(now), NO_HASHES)));
        continue;
      }
      int[] hashes = hashesUnlike(old, now);
      if (hashes.length > 0) {
        changes.add(new Change(bucket, hashes.length, () -> patchOf(bucket, now, hashes)));
      }
    }
    return changes;
  }

  /** The table with these buckets, none of which may be empty. */
  public Table<K, V> unpack(List<Packed> buckets) {
    Patcher patcher = patch(Table.empty());
    for (Packed packed : buckets) {
      patcher.apply(new BucketPatch(Table.bucketOfHash(packed.hashAt(0)), packed, NO_HASHES));
    }
    return patcher.done();
  }

  public Patcher patch(Table<K, V> table) {
    return new Patcher(table);
  }

  /** Makes one patched copy of a table. */
  public final class Patcher {
    private final Table<K, V>.Editor editor;

    private Patcher(Table<K, V> table) {
      editor = table.edit();
    }

    public void apply(BucketPatch patch) {
      editor.replace(patch.bucket(), packedMap(editor.bucket(patch.bucket())).with(patch));
    }

    /** Fills a range of buckets that are empty so far, from a page that has yet to be read. */
    public void fill(int first, int last, Deferred<List<BucketPatch>> page) {
      for (int number = first; number <= last; number++) {
        int bucket = number;
        editor.replace(bucket, new PackedMap<>(page.map(it -> find(it, bucket)), packing, level));
      }
    }

    public Table<K, V> done() {
      return editor.done();
    }
  }

  /** A flat table's bucket after these edits. Only entries with their hash codes are decoded. */
  Map<K, V> edited(Map<K, V> bucket, Map<K, Optional<V>> edits) {
    PackedMap<K, V> old = packedMap(bucket);
    int[] hashes = edits.keySet().stream().mapToInt(Object::hashCode).sorted().distinct().toArray();
    long[] lengths = old.packed().prefixLengths();
    // Only all of its keys can say which lengths are left after a removal.
    boolean whole = lengths.length > 0 && edits.containsValue(Optional.<V>empty());
    var near = new HashMap<K, V>(whole ? old : Map.of());
    for (int hash : hashes) {
      old.entriesWith(hash).forEach(it -> near.put(it.getKey(), it.getValue()));
    }
    edits.forEach((key, value) -> near.compute(key, (_, _) -> value.orElse(null)));
    if (whole) {
      return packedMap(near);
    }
    Packed put = encode(near, _ -> true);
    if (lengths.length > 0 && !Arrays.equals(lengths, put.prefixLengths())) {
      lengths =
          LongStream.concat(LongStream.of(lengths), LongStream.of(put.prefixLengths()))
              .sorted()
              .distinct()
              .toArray();
      put = new Packed(put.index(), put.entries(), lengths);
    }
    return old.with(replacing(Table.bucketOfHash(hashes[0]), hashes, put));
  }

  private static Packed find(List<BucketPatch> page, int bucket) {
    for (BucketPatch patch : page) {
      if (patch.bucket() == bucket) {
        return patch.put();
      }
    }
    return Packed.EMPTY;
  }

  private int[] hashesUnlike(Map<K, V> old, Map<K, V> now) {
    if (old instanceof PackedMap<K, V> one
        && now instanceof PackedMap<K, V> other
        && one.level == other.level) {
      return one.packed().hashesUnlike(other.packed());
    }
    return Stream.concat(
            now.entrySet().stream()
                .filter(it -> !Objects.equals(it.getValue(), old.get(it.getKey()))),
            old.entrySet().stream().filter(it -> now.get(it.getKey()) == null))
        .mapToInt(it -> it.getKey().hashCode())
        .sorted()
        .distinct()
        .toArray();
  }

  private BucketPatch patchOf(int bucket, Map<K, V> now, int[] hashes) {
    Packed put =
        now instanceof PackedMap<K, V> map && map.level == level
            ? map.packed().only(hashes)
            : encode(now, hash -> Arrays.binarySearch(hashes, hash) >= 0);
    return replacing(bucket, hashes, put);
  }

  private static BucketPatch replacing(int bucket, int[] hashes, Packed put) {
    long[] removed = IntStream.of(hashes).filter(it -> !put.has(it)).asLongStream().toArray();
    return new BucketPatch(bucket, put, removed);
  }

  private Packed pack(Map<K, V> bucket) {
    return packedMap(bucket).packed();
  }

  PackedMap<K, V> packedMap(Map<K, V> bucket) {
    return bucket instanceof PackedMap<K, V> map && map.level == level
        ? map
        : new PackedMap<>(
            Deferred.of(bucket.isEmpty() ? Packed.EMPTY : encode(bucket, _ -> true)),
            packing,
            level);
  }

  private Packed encode(Map<K, V> bucket, IntPredicate wanted) {
    var entries = new ArrayList<Packed.Encoded>();
    var lengths = new BitSet();
    bucket.forEach(
        (key, value) -> {
          if (wanted.test(key.hashCode())) {
            entries.add(new Packed.Encoded(key.hashCode(), packing.codec().encode(value, level)));
          }
          if (key instanceof Prefix prefix) {
            lengths.set(prefix.length());
          }
        });
    return Packed.of(entries, lengths.stream().asLongStream().toArray());
  }
}
