package latchkey.wire;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes one record type, or one sealed family of records.
 *
 * <p>The input never names a class: it only picks among the cases that the type itself permits.
 * Cases and enum constants are numbered in the order of their declaration, so add new ones last.
 */
public final class Codec<T> {
  private static final int ITEMS_PER_BLOCK = 1024;

  private final Class<T> type;
  private final Shape shape;

  private Codec(Class<T> type) {
    this.type = type;
    this.shape = Shape.of(type);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  public byte[] encode(T value) {
    var sink = new Sink();
    shape.write(sink, value);
    return sink.toArray();
  }

  /**
   * The value that these bytes encode.
   *
   * @throws MalformedException unless they are exactly one valid value
   */
  public T decode(byte[] bytes) {
    var source = new Source(bytes);
    T value = type.cast(shape.read(source));
    source.expectEnd();
    return value;
  }

  /** Writes any number of values, in blocks, without holding their whole encoding in memory. */
  public void writeAll(List<? extends T> values, DataOutputStream out) throws IOException {
    for (int from = 0; from < values.size(); from += ITEMS_PER_BLOCK) {
      var block = values.subList(from, Math.min(values.size(), from + ITEMS_PER_BLOCK));
      var sink = new Sink();
      sink.number(block.size());
      for (T value : block) {
        shape.write(sink, value);
      }
      byte[] bytes = sink.toArray();
      out.writeInt(bytes.length);
      out.write(bytes);
    }
    out.writeInt(0);
  }

  /** Reads what one call of {@link #writeAll} wrote. */
  public List<T> readAll(DataInputStream in) throws IOException {
    var values = new ArrayList<T>();
    for (int length = in.readInt(); length != 0; length = in.readInt()) {
      var source = new Source(in.readNBytes(length));
      for (int left = source.count(1); left > 0; left--) {
        values.add(type.cast(shape.read(source)));
      }
      source.expectEnd();
    }
    return values;
  }
}
