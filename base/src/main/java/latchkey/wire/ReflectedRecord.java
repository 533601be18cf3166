package latchkey.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.function.Function;

/** Writes and reads one record type by reflection, which is slow, but costs little to set up. */
final class ReflectedRecord implements Shape {
  private final Method[] accessors;
  private final Shape[] shapes;
  private final Constructor<?> constructor;

  ReflectedRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    shapes = Arrays.stream(components).map(Shape::ofComponent).toArray(Shape[]::new);
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("cannot encode " + type, e);
    }
    Method.setAccessible(accessors, true);
    constructor.setAccessible(true);
  }

  @Override
  public void write(Sink sink, Object value) {
    try {
      for (int at = 0; at < shapes.length; at++) {
        shapes[at].write(sink, accessors[at].invoke(value));
      }
    } catch (ReflectiveOperationException e) {
      throw unwrapped(e);
    }
  }

  @Override
  public Object read(Source source) {
    return build(shape -> shape.read(source));
  }

  @Override
  public Object zero() {
    return build(Shape::zero);
  }

  private Object build(Function<Shape, Object> component) {
    var values = new Object[shapes.length];
    for (int at = 0; at < shapes.length; at++) {
      values[at] = component.apply(shapes[at]);
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw unwrapped(e);
    }
  }

  /** What a direct call would have thrown. */
  private static RuntimeException unwrapped(ReflectiveOperationException e) {
    Throwable thrown = e instanceof InvocationTargetException ? e.getCause() : e;
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException it ? it : new IllegalStateException(thrown);
  }
}
