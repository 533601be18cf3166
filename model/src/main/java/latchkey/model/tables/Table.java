package latchkey.model.tables;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map, of which an edited copy costs only the buckets that the edit touches. A bucket
 * holds objects after an edit, and bytes after a patch; see {@link TablePages}. A {@link
 * Packing#flat} table always holds bytes.
 *
 * <p>A key's hash code must be the same in every process, so that equal tables have equal buckets.
 * Images store those buckets and hash codes; see {@link Packed}.
 */
@SuppressWarnings("ReferenceEquality")
public final class Table<K, V> {
  private static final int BUCKET_BITS = 10;
  public static final int BUCKETS = 1 << BUCKET_BITS;

  private static final Table<?, ?> EMPTY = withNothing();

  private final Map<K, V>[] buckets;

  /** Null unless the table may become flat. */
  private final @Nullable Packing<K, V> packing;

  /** Null until it has. */
  private final @Nullable TablePages<K, V> pages;

  private Table(
      Map<K, V>[] buckets, @Nullable Packing<K, V> packing, @Nullable TablePages<K, V> pages) {
    this.buckets = buckets;
    this.packing = packing;
    this.pages = pages;
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static Table<?, ?> withNothing() {
    var buckets = new Map[BUCKETS];
    Arrays.fill(buckets, Map.of());
    return new Table<>(buckets, null, null);
  }

  @SuppressWarnings("unchecked")
  public static <K, V> Table<K, V> empty() {
    return (Table<K, V>) EMPTY;
  }

  /** One that has traits, and can be {@link #flattened}. */
  public static <K, V> Table<K, V> empty(Packing<K, V> packing) {
    assert packing.isFlat();
    return new Table<>(Table.<K, V>empty().buckets, packing, null);
  }

  public boolean isFlat() {
    return pages != null;
  }

  /** The same entries, in a table whose copies are all {@link Packing#flat}. */
  public Table<K, V> flattened() {
    if (isFlat()) {
      return this;
    }
    var flat = new TablePages<>(requireNonNull(packing), Level.NEWEST);
    Map<K, V>[] packed = buckets.clone();
    Arrays.setAll(
        packed, at -> buckets[at] instanceof HashMap ? flat.packedMap(buckets[at]) : buckets[at]);
    return new Table<>(packed, packing, flat);
  }

  public @Nullable V get(K key) {
    return buckets[bucketOf(key)].get(key);
  }

  /** This decodes no value. */
  public int size() {
    int size = 0;
    for (Map<K, V> bucket : buckets) {
      size += bucket.size();
    }
    return size;
  }

  public Stream<V> values() {
    return Stream.of(buckets).flatMap(bucket -> bucket.values().stream());
  }

  /** The values that have such a trait. Others that are packed are seldom decoded. */
  public Stream<V> valuesWhere(IntPredicate trait) {
    return Stream.of(buckets)
        .filter(bucket -> !bucket.isEmpty())
        .flatMap(
            bucket ->
                bucket instanceof PackedMap<K, V> packed
                    ? packed.valuesWhere(trait)
                    : bucket.values().stream().filter(it -> trait.test(traitOf(it))));
  }

  /** That of each value. */
  public IntStream traits() {
    return Stream.of(buckets)
        .filter(bucket -> !bucket.isEmpty())
        .flatMapToInt(
            bucket ->
                bucket instanceof PackedMap<K, V> packed
                    ? IntStream.of(packed.traits())
                    : bucket.values().stream().mapToInt(this::traitOf));
  }

  private int traitOf(V value) {
    return requireNonNull(requireNonNull(packing).traitOf()).applyAsInt(value);
  }

  /** Every value, in groups that are the same for equal tables. Nobody may change them. */
  public List<Collection<V>> buckets() {
    return Stream.of(buckets).filter(bucket -> !bucket.isEmpty()).map(Map::values).toList();
  }

  /**
   * The values that the other has not, at the cost of the buckets that the two do not share. A
   * caller that wants only a few pays only for those.
   */
  public Stream<V> notIn(Table<K, V> other) {
    IntStream.Builder unshared = IntStream.builder();
    for (int bucket = 0; bucket < BUCKETS && other != this; bucket++) {
      if (buckets[bucket] != other.buckets[bucket]) {
        unshared.add(bucket);
      }
    }
    return unshared
        .build()
        .boxed()
        .flatMap(bucket -> mayBeNew(buckets[bucket], other.buckets[bucket]))
        .filter(entry -> !Objects.equals(entry.getValue(), other.get(entry.getKey())))
        .map(Map.Entry::getValue);
  }

  /** Entries whose bytes are the same in both need not be decoded. */
  private Stream<Map.Entry<K, V>> mayBeNew(Map<K, V> bucket, Map<K, V> other) {
    return bucket instanceof PackedMap<K, V> own
            && other instanceof PackedMap<K, V> theirs
            && own.level == theirs.level
        ? IntStream.of(own.packed().hashesUnlike(theirs.packed())).boxed().flatMap(own::entriesWith)
        : bucket.entrySet().stream();
  }

  public Editor edit() {
    return new Editor();
  }

  Map<K, V> bucket(int number) {
    return buckets[number];
  }

  private static int bucketOf(Object key) {
    return bucketOfHash(key.hashCode());
  }

  static int bucketOfHash(int hash) {
    return (hash * 0x9e3779b9) >>> (Integer.SIZE - BUCKET_BITS);
  }

  /** Makes one edited copy. */
  public final class Editor {
    /** The table's own array, and then its own buckets, until an edit needs a copy. */
    private Map<K, V>[] edited = buckets;

    /** A flat table's edits, by bucket, until {@link #done} packs them. Empty means removed. */
    private final Map<Integer, Map<K, Optional<V>>> unpacked =
        pages == null ? Map.of() : new HashMap<>();

    public @Nullable V get(K key) {
      int bucket = bucketOf(key);
      Map<K, Optional<V>> edits = unpacked.isEmpty() ? null : unpacked.get(bucket);
      return edits != null && edits.containsKey(key)
          ? edits.get(key).orElse(null)
          : edited[bucket].get(key);
    }

    public @Nullable V put(K key, V value) {
      return pages == null ? own(key).put(key, value) : note(key, Optional.of(value));
    }

    public @Nullable V remove(K key) {
      return pages == null ? own(key).remove(key) : note(key, Optional.empty());
    }

    public Table<K, V> done() {
      if (pages != null) {
        unpacked.forEach((bucket, edits) -> replace(bucket, pages.edited(edited[bucket], edits)));
        unpacked.clear();
      }
      return edited == buckets ? Table.this : new Table<>(edited.clone(), packing, pages);
    }

    private @Nullable V note(K key, Optional<V> value) {
      V old = get(key);
      unpacked.computeIfAbsent(bucketOf(key), _ -> new HashMap<>()).put(key, value);
      return old;
    }

    Map<K, V> bucket(int number) {
      return edited[number];
    }

    void replace(int number, Map<K, V> bucket) {
      edited = edited == buckets ? buckets.clone() : edited;
      edited[number] = bucket;
    }

    private Map<K, V> own(K key) {
      int bucket = bucketOf(key);
      if (edited[bucket] == buckets[bucket]) {
        replace(bucket, new HashMap<>(buckets[bucket]));
      }
      return edited[bucket];
    }
  }
}
