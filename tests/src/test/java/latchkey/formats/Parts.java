package latchkey.formats;

import static java.util.stream.Collectors.toMap;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import latchkey.wire.Bytes;
import latchkey.wire.Level;
import latchkey.wire.Tap;

/** The components, cases and constants that some data holds. A zero counts as not held. */
final class Parts {
  /** The accessors of a record's components, by the names of those parts. */
  private static final ClassValue<Map<String, Method>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .collect(
                  toMap(it -> nameOf(type) + '.' + it.getName(), RecordComponent::getAccessor));
        }
      };

  private final Set<Class<?>> roots = new HashSet<>();
  private final Set<String> held = new HashSet<>();

  void note(Tap.Read read) {
    roots.add(read.type());
    noteValue(read.value());
  }

  Set<String> held() {
    return held;
  }

  /** What the level added to the types that were read. */
  Set<String> addedBy(int level) {
    Set<String> added = at(level);
    added.removeAll(at(level - 1));
    return added;
  }

  private Set<String> at(int level) {
    var parts = new TreeSet<String>();
    roots.forEach(root -> visit(root, level, parts));
    return parts;
  }

  private static void visit(Type type, int level, Set<String> parts) {
    if (type instanceof ParameterizedType generic) {
      visit(generic.getActualTypeArguments()[0], level, parts);
      return;
    }
    var raw = (Class<?>) type;
    if (Level.of(raw) > level) {
      return;
    }
    if (raw.isRecord()) {
      parts.add(nameOf(raw));
      for (RecordComponent part : raw.getRecordComponents()) {
        if (Level.of(part) <= level && parts.add(nameOf(raw) + '.' + part.getName())) {
          visit(part.getGenericType(), level, parts);
        }
      }
    } else if (raw.isEnum()) {
      for (Field constant : raw.getDeclaredFields()) {
        if (constant.isEnumConstant() && Level.of(constant) <= level) {
          parts.add(nameOf(raw) + '.' + constant.getName());
        }
      }
    } else if (raw.isSealed()) {
      List.of(raw.getPermittedSubclasses()).forEach(each -> visit(each, level, parts));
    }
  }

  private void noteValue(Object value) {
    switch (value) {
      case List<?> items -> items.forEach(this::noteValue);
      case Optional<?> maybe -> maybe.ifPresent(this::noteValue);
      case Enum<?> it -> held.add(nameOf(it.getDeclaringClass()) + '.' + it.name());
      case Record record -> noteRecord(record);
      default -> {}
    }
  }

  private void noteRecord(Record record) {
    held.add(nameOf(record.getClass()));
    COMPONENTS
        .get(record.getClass())
        .forEach(
            (part, accessor) -> {
              Object value = read(accessor, record);
              if (!isZero(value)) {
                held.add(part);
                noteValue(value);
              }
            });
  }

  private static boolean isZero(Object value) {
    return switch (value) {
      case Number number -> number.longValue() == 0;
      case Boolean flag -> !flag;
      case String text -> text.isEmpty();
      case long[] numbers -> numbers.length == 0;
      case Bytes bytes -> bytes.array().length == 0;
      case List<?> items -> items.isEmpty();
      case Optional<?> maybe -> maybe.isEmpty();
      default -> false;
    };
  }

  private static Object read(Method accessor, Record record) {
    try {
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + accessor, e);
    }
  }

  private static String nameOf(Class<?> type) {
    return type.getName().substring(type.getName().indexOf('.') + 1).replace('$', '.');
  }
}
