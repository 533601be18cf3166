package latchkey.model.tables;

import java.util.function.Function;
import java.util.function.ToIntFunction;
import latchkey.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * How a table's values are stored. Each holds its own key, so keys are not stored apart.
 *
 * @param traitOf only for a {@link #flat} table
 */
public record Packing<K, V>(
    Codec<V> codec, Function<V, K> keyOf, @Nullable ToIntFunction<V> traitOf) {
  public Packing(Codec<V> codec, Function<V, K> keyOf) {
    this(codec, keyOf, null);
  }

  /**
   * For a table that keeps something of every name there ever was. It holds bytes even after an
   * edit, and a walk through it keeps nothing that it decodes.
   *
   * @param traitOf what {@link Table#valuesWhere} chooses by
   */
  public static <K, V> Packing<K, V> flat(
      Class<V> type, Function<V, K> keyOf, ToIntFunction<V> traitOf) {
    return new Packing<>(Codec.of(type), keyOf, traitOf);
  }

  /** The same, where no walk is frequent. */
  public static <K, V> Packing<K, V> flat(Class<V> type, Function<V, K> keyOf) {
    return flat(type, keyOf, _ -> 0);
  }

  boolean isFlat() {
    return traitOf != null;
  }
}
