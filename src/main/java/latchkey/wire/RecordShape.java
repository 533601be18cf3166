package latchkey.wire;

import static java.lang.invoke.MethodHandles.catchException;
import static java.lang.invoke.MethodHandles.empty;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.genericMethodType;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record is its components, in order. It is read through its constructor, which checks it.
 *
 * <p>All the steps for a record are joined in one method handle, which the JVM compiles as if it
 * were written by hand.
 */
final class RecordShape implements Shape {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final MethodType WRITES = methodType(void.class, Sink.class, Object.class);
  private static final MethodType READS = methodType(Object.class, Source.class);
  private static final MethodHandle WRITE = method(Shape.class, "write", WRITES);
  private static final MethodHandle READ = method(Shape.class, "read", READS);
  private static final MethodHandle ZERO = method(Shape.class, "zero", genericMethodType(0));
  private static final MethodHandle REJECT =
      method(RecordShape.class, "reject", methodType(Object.class, RuntimeException.class));

  /** Below the first level, so that every component is its zero. */
  private static final int NO_LEVEL = 0;

  private final Class<?> type;

  /** By level. Each is made at first use, so a process pays only for the messages that it meets. */
  private final @Nullable MethodHandle[] writers = new MethodHandle[Level.NEWEST + 1];

  private final @Nullable MethodHandle[] readers = new MethodHandle[Level.NEWEST + 1];

  RecordShape(Class<?> type) {
    this.type = type;
  }

  @Override
  public void write(Sink sink, Object value) {
    int level = Math.min(sink.level, Level.NEWEST);
    try {
      MethodHandle writer = writers[level];
      if (writer == null) {
        writer = writerAt(level);
        writers[level] = writer;
      }
      writer.invokeExact(sink, value);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  @Override
  public Object read(Source source) {
    return read(source, Math.min(source.level(), Level.NEWEST));
  }

  @Override
  public Object zero() {
    return read(new Source(new byte[0], NO_LEVEL), NO_LEVEL);
  }

  private Object read(Source source, int level) {
    try {
      MethodHandle reader = readers[level];
      if (reader == null) {
        reader = readerAt(level);
        readers[level] = reader;
      }
      return (Object) reader.invokeExact(source);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private MethodHandle writerAt(int level) throws ReflectiveOperationException {
    MethodHandle all = empty(WRITES);
    for (RecordComponent component : List.of(type.getRecordComponents()).reversed()) {
      if (Level.of(component) <= level) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        MethodHandle get = LOOKUP.unreflect(accessor).asType(genericMethodType(1));
        MethodHandle write = WRITE.bindTo(Shape.of(component.getGenericType()));
        all = foldArguments(all, filterArguments(write, 1, get));
      }
    }
    return all;
  }

  /** Each component that came after this level is its zero. */
  private MethodHandle readerAt(int level) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    MethodHandle build =
        catchException(
            LOOKUP.unreflectConstructor(constructor).asType(genericMethodType(components.length)),
            RuntimeException.class,
            REJECT.bindTo(this));
    var parts = new MethodHandle[components.length];
    for (int i = 0; i < parts.length; i++) {
      Shape shape = Shape.of(components[i].getGenericType());
      parts[i] =
          Level.of(components[i]) <= level
              ? READ.bindTo(shape)
              : MethodHandles.dropArguments(ZERO.bindTo(shape), 0, Source.class);
    }
    // Filters run from left to right, and all get the one source.
    return permuteArguments(filterArguments(build, 0, parts), READS, new int[parts.length]);
  }

  @SuppressWarnings("unused") // It is called through REJECT.
  private Object reject(RuntimeException cause) {
    throw new MalformedException("not a valid " + type.getSimpleName() + ": " + cause);
  }

  private RuntimeException unchecked(Throwable failure) {
    return switch (failure) {
      case RuntimeException e -> e;
      case Error e -> throw e;
      default -> new IllegalStateException("no encoding for " + type, failure);
    };
  }

  private static MethodHandle method(Class<?> owner, String name, MethodType signature) {
    try {
      return LOOKUP.findVirtual(owner, name, signature);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}
