package latchkey.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;

/**
 * How the values of one Java type are written and read. It is public only for the classes that
 * {@link RecordCode} makes.
 */
public interface Shape {
  void write(Sink sink, Object value);

  Object read(Source source);

  /** What a component of this type reads as, below the level that brought it. */
  Object zero();

  static Shape of(Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      return list(of(generic.getActualTypeArguments()[0]));
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() == Optional.class) {
      return optional(of(generic.getActualTypeArguments()[0]));
    }
    if (!(type instanceof Class<?> raw)) {
      throw new IllegalArgumentException("no encoding for " + type);
    }
    if (raw.isRecord()) {
      return raw.isAnnotationPresent(Enumerated.class)
          ? new EnumeratedShape(raw)
          : RecordShape.of(raw);
    }
    if (raw.isEnum()) {
      return new EnumShape(raw);
    }
    return raw.isSealed() ? new ChoiceShape(raw) : Scalar.of(raw);
  }

  static Shape ofComponent(RecordComponent component) {
    Shape shape = of(component.getGenericType());
    int level = Level.of(component);
    return level == Level.FIRST ? shape : since(level, shape);
  }

  /** For a component that came with this level. Below it, nothing is written or read. */
  private static Shape since(int level, Shape later) {
    return new Shape() {
      @Override
      public void write(Sink sink, Object value) {
        if (sink.level >= level) {
          later.write(sink, value);
        }
      }

      @Override
      public Object read(Source source) {
        return source.level() >= level ? later.read(source) : later.zero();
      }

      @Override
      public Object zero() {
        return later.zero();
      }
    };
  }

  private static Shape list(Shape element) {
    return new Shape() {
      @Override
      public void write(Sink sink, Object value) {
        var items = (List<?>) value;
        sink.number(items.size());
        for (Object item : items) {
          element.write(sink, item);
        }
      }

      @Override
      public Object read(Source source) {
        var items = new Object[source.count(1)];
        for (int i = 0; i < items.length; i++) {
          items[i] = element.read(source);
        }
        return List.of(items);
      }

      @Override
      public Object zero() {
        return List.of();
      }
    };
  }

  private static Shape optional(Shape element) {
    return new Shape() {
      @Override
      public void write(Sink sink, Object value) {
        var maybe = (Optional<?>) value;
        sink.number(maybe.isPresent() ? 1 : 0);
        maybe.ifPresent(item -> element.write(sink, item));
      }

      @Override
      public Object read(Source source) {
        return source.between(0, 1) == 1 ? Optional.of(element.read(source)) : Optional.empty();
      }

      @Override
      public Object zero() {
        return Optional.empty();
      }
    };
  }
}
