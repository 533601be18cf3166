package latchkey.wire;

import org.jspecify.annotations.Nullable;

/** A record is its components, in order. It is read through its constructor, which checks it. */
final class RecordShape implements Shape {
  private static final ClassValue<Shape> CODE =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return RecordCode.of(type);
        }
      };

  private final Class<?> type;

  /** Made at first use, so that a process pays only for the messages that it meets. */
  private volatile @Nullable Shape code;

  RecordShape(Class<?> type) {
    this.type = type;
  }

  @Override
  public void write(Sink sink, Object value) {
    code().write(sink, value);
  }

  @Override
  public Object read(Source source) {
    Shape reader = code();
    try {
      return reader.read(source);
    } catch (MalformedException e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      throw new MalformedException("not a valid " + type.getSimpleName() + ": " + e);
    }
  }

  @Override
  public Object zero() {
    return code().zero();
  }

  private Shape code() {
    Shape known = code;
    if (known == null) {
      known = CODE.get(type);
      code = known;
    }
    return known;
  }
}
