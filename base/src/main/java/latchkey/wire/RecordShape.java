package latchkey.wire;

import org.jspecify.annotations.Nullable;

/**
 * A record is its components, in order. It is read through its constructor, which checks it.
 *
 * <p>A start meets most of its record types only a few times. So a type gets its {@link RecordCode}
 * only once it has been used often enough to repay the making.
 */
final class RecordShape implements Shape {
  static final int USES_BY_REFLECTION = 64;

  private static final ClassValue<RecordShape> OF_TYPE =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          return new RecordShape(type);
        }
      };

  private final Class<?> type;

  // Threads may race for these three, which costs only time.
  private volatile @Nullable Shape code;
  private volatile @Nullable Shape reflected;
  private int uses;

  private RecordShape(Class<?> type) {
    this.type = type;
  }

  static RecordShape of(Class<?> type) {
    return OF_TYPE.get(type);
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
    return known != null ? known : whileRare();
  }

  private Shape whileRare() {
    if (++uses > USES_BY_REFLECTION) {
      Shape made = RecordCode.of(type);
      code = made;
      return made;
    }
    Shape known = reflected;
    if (known == null) {
      known = new ReflectedRecord(type);
      reflected = known;
    }
    return known;
  }
}
