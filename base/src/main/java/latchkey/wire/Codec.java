package latchkey.wire;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * Encodes one record type, or one sealed family of records.
 *
 * <p>The input never names a class: it only picks among the cases that the type itself permits.
 * Cases and enum constants are numbered in the order of their declaration, so add new ones last,
 * and mark them {@link Since}.
 */
public final class Codec<T> {
  private static final int ITEMS_PER_BLOCK = 1024;

  private final Class<T> type;
  private final Shape shape;
  private final boolean labelled;

  private Codec(Class<T> type, boolean labelled) {
    this.type = type;
    this.shape = Shape.of(type);
    this.labelled = labelled;
  }

  /** A codec whose reader must know from elsewhere at which level the bytes were written. */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, false);
  }

  /** A codec of a sealed type, whose bytes state their own level. */
  public static <T> Codec<T> labelled(Class<T> type) {
    if (!type.isSealed()) {
      throw new IllegalArgumentException("a label could be taken for the start of " + type);
    }
    return new Codec<>(type, true);
  }

  /** The level at which a {@link #labelled} codec wrote these bytes. */
  public static int levelOf(byte[] bytes) {
    return Source.labelled(bytes).level();
  }

  /** At the newest level, and so not for what a process of another release may read. */
  public byte[] encode(T value) {
    return encode(value, Level.NEWEST);
  }

  /**
   * The value, without the components that came after this level.
   *
   * @throws AboveLevelException if it holds a case or a constant that did
   */
  public byte[] encode(T value, int level) {
    var sink = labelled ? new Sink(level).label() : new Sink(level);
    shape.write(sink, value);
    return sink.toArray();
  }

  /** Reads bytes at the level that they state, or for a codec without labels at the newest. */
  public T decode(byte[] bytes) {
    return decode(bytes, Level.NEWEST);
  }

  /**
   * The value that these bytes encode at this level, or at their own if they are labelled.
   *
   * @throws MalformedException unless they are exactly one valid value
   */
  public T decode(byte[] bytes, int level) {
    return read(labelled ? Source.labelled(bytes) : new Source(bytes, level));
  }

  /** Reads the rest of a buffer, which a codec without labels has written at the newest level. */
  public T decode(ByteBuffer bytes) {
    assert !labelled;
    int from = bytes.arrayOffset() + bytes.position();
    return read(new Source(bytes.array(), from, from + bytes.remaining(), Level.NEWEST));
  }

  private T read(Source source) {
    T value = type.cast(shape.read(source));
    source.expectEnd();
    return value;
  }

  /** Writes any number of values, in blocks, without holding their whole encoding in memory. */
  public void writeAll(List<? extends T> values, DataOutputStream out, int level)
      throws IOException {
    writeBlocks(values.size(), (sink, at) -> shape.write(sink, values.get(at)), out, level);
  }

  /** The same for values that a codec without labels has encoded at the newest level. */
  public void writeAllEncoded(
      int count, IntFunction<ByteBuffer> encoded, DataOutputStream out, int level)
      throws IOException {
    ObjIntConsumer<Sink> copy = (sink, at) -> sink.raw(encoded.apply(at));
    ObjIntConsumer<Sink> convert =
        (sink, at) -> shape.write(sink, decode(encoded.apply(at)));
    writeBlocks(count, level == Level.NEWEST ? copy : convert, out, level);
  }

  private static void writeBlocks(
      int count, ObjIntConsumer<Sink> item, DataOutputStream out, int level) throws IOException {
    for (int from = 0; from < count; from += ITEMS_PER_BLOCK) {
      int to = Math.min(count, from + ITEMS_PER_BLOCK);
      var sink = new Sink(level).label();
      sink.number(to - from);
      for (int at = from; at < to; at++) {
        item.accept(sink, at);
      }
      byte[] bytes = sink.toArray();
      out.writeInt(bytes.length);
      out.write(bytes);
    }
    out.writeInt(0);
  }

  /** Reads what one call of {@link #writeAll} wrote. Each block states its own level. */
  public List<T> readAll(DataInputStream in) throws IOException {
    var values = new ArrayList<T>();
    readEach(in, values::add);
    return values;
  }

  /** The same, without holding them all. */
  public void readEach(DataInputStream in, Consumer<T> action) throws IOException {
    for (int length = in.readInt(); length != 0; length = in.readInt()) {
      var source = Source.labelled(in.readNBytes(length));
      for (int left = source.count(1); left > 0; left--) {
        action.accept(type.cast(shape.read(source)));
      }
      source.expectEnd();
    }
  }
}
