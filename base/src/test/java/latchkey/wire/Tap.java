package latchkey.wire;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.function.Consumer;

/** Shows a test each value that the codecs of the members' state machines read. */
public final class Tap {
  /** Told of a value, and of its codec's type. */
  public record Read(Class<?> type, Object value) {}

  private static final ScopedValue<Consumer<Read>> LISTENER = ScopedValue.newInstance();

  static {
    new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(
                "latchkey.directory", "latchkey.feed", "latchkey.store", "latchkey.model")
            .stream()
            .filter(
                type ->
                    !type.getName().startsWith("latchkey.model.")
                        || type.getSimpleName().equals("PackedEstate"))
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
            .map(field -> field.reflect())
            .filter(field -> Modifier.isStatic(field.getModifiers()))
            .forEach(Tap::install);
  }

  private Tap() {}

  /** Hears only what this thread reads. */
  public static <T, X extends Throwable> T during(
      ScopedValue.CallableOp<T, X> work, Consumer<Read> listener) throws X {
    return ScopedValue.where(LISTENER, listener).call(work);
  }

  private static void install(Field constant) {
    try {
      Object codec = opened(constant).get(null);
      Field shape = opened(Codec.class.getDeclaredField("shape"));
      var type = (Class<?>) opened(Codec.class.getDeclaredField("type")).get(codec);
      shape.set(codec, new Tapped(type, (Shape) shape.get(codec)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot tap " + constant, e);
    }
  }

  private static Field opened(Field field) {
    field.setAccessible(true);
    return field;
  }

  private record Tapped(Class<?> type, Shape shape) implements Shape {
    @Override
    public void write(Sink sink, Object value) {
      shape.write(sink, value);
    }

    @Override
    public Object read(Source source) {
      Object value = shape.read(source);
      if (LISTENER.isBound()) {
        LISTENER.get().accept(new Read(type, value));
      }
      return value;
    }

    @Override
    public Object zero() {
      return shape.zero();
    }
  }
}
