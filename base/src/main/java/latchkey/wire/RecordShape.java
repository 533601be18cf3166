package latchkey.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** A record is its components, in order. It is read through its constructor, which checks it. */
final class RecordShape implements Shape {
  private record Members(
      Constructor<?> constructor, Method[] accessors, Shape[] shapes, int[] levels) {}

  private final Class<?> type;

  /** Found at first use, so that a process pays only for the messages that it meets. */
  private volatile @Nullable Members members;

  RecordShape(Class<?> type) {
    this.type = type;
  }

  @Override
  public void write(Sink sink, Object value) {
    try {
      Members known = members();
      for (int i = 0; i < known.shapes.length; i++) {
        if (known.levels[i] <= sink.level) {
          known.shapes[i].write(sink, known.accessors[i].invoke(value));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot encode " + type, e);
    }
  }

  @Override
  public Object read(Source source) {
    return build(source);
  }

  @Override
  public Object zero() {
    return build(null);
  }

  /** Each component that the source does not hold is its zero. */
  private Object build(@Nullable Source source) {
    try {
      Members known = members();
      var values = new Object[known.shapes.length];
      for (int i = 0; i < values.length; i++) {
        values[i] =
            source != null && known.levels[i] <= source.level()
                ? known.shapes[i].read(source)
                : known.shapes[i].zero();
      }
      return known.constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new MalformedException("not a valid " + type.getSimpleName() + ": " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot decode " + type, e);
    }
  }

  private Members members() throws NoSuchMethodException {
    Members known = members;
    if (known == null) {
      RecordComponent[] components = type.getRecordComponents();
      var types = new Class<?>[components.length];
      var accessors = new Method[components.length];
      var shapes = new Shape[components.length];
      var levels = new int[components.length];
      for (int i = 0; i < components.length; i++) {
        levels[i] = Level.of(components[i]);
        types[i] = components[i].getType();
        accessors[i] = components[i].getAccessor();
        accessors[i].setAccessible(true);
        shapes[i] = Shape.of(components[i].getGenericType());
      }
      known = new Members(type.getDeclaredConstructor(types), accessors, shapes, levels);
      known.constructor.setAccessible(true);
      members = known;
    }
    return known;
  }
}
