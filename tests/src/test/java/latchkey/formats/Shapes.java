package latchkey.formats;

import static java.util.stream.Collectors.joining;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.Product;
import latchkey.wire.Codec;
import latchkey.wire.Enumerated;
import latchkey.wire.Level;

/** Describes every type that is stored or sent, as it is at one feature level. */
final class Shapes {
  private static final JavaClasses PRODUCT = Product.CLASSES;

  /** Where the bodies of replies are declared. */
  private static final Pattern MEMBERS =
      Pattern.compile("latchkey\\.(audit|consensus|directory|feed|store)\\b.*");

  private final int level;
  private final Map<String, String> lines = new TreeMap<>();

  private Shapes(int level) {
    this.level = level;
  }

  /** One line for each type, in order of name. */
  static List<String> at(int level) {
    var shapes = new Shapes(level);
    Stream.concat(typesWithCodecs(), replies()).forEach(shapes::visit);
    return List.copyOf(shapes.lines.values());
  }

  private static Stream<Type> typesWithCodecs() {
    return PRODUCT.stream()
        .flatMap(type -> type.getFields().stream())
        .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
        .map(Shapes::encodedType)
        .filter(type -> type instanceof Class<?>);
  }

  /** A reply has no codec of its own: whoever asks for it names its class. */
  private static Stream<Type> replies() {
    return PRODUCT.stream()
        .flatMap(type -> type.getReferencedClassObjects().stream())
        .map(reference -> reference.getValue())
        .filter(type -> MEMBERS.matcher(type.getPackageName()).matches())
        .filter(type -> type.isRecord())
        .map(type -> type.reflect());
  }

  private static Type encodedType(JavaField codec) {
    return ((ParameterizedType) codec.reflect().getGenericType()).getActualTypeArguments()[0];
  }

  /** Notes the shapes of the type and of all that it holds, and gives its name. */
  private String visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      return visit(generic.getRawType()) + "<" + visit(generic.getActualTypeArguments()[0]) + ">";
    }
    var raw = (Class<?>) type;
    if (!raw.getName().startsWith("latchkey.")) {
      return raw.getSimpleName();
    }
    String name = raw.getCanonicalName().substring("latchkey.".length());
    if (lines.putIfAbsent(name, "") == null) {
      lines.put(name, name + shapeOf(raw));
    }
    return name;
  }

  /** A new case that is not last would renumber those after it, so a list ends at the first. */
  private String shapeOf(Class<?> type) {
    Enumerated enumerated = type.getAnnotation(Enumerated.class);
    if (enumerated != null) {
      String constants = " is one of (" + String.join(", ", enumerated.constants()) + ")";
      return enumerated.othersSince() <= level ? constants + " or" + partsOf(type) : constants;
    }
    if (type.isRecord()) {
      return partsOf(type);
    }
    Stream<String> cases =
        type.isEnum()
            ? Stream.of(type.getDeclaredFields())
                .filter(Field::isEnumConstant)
                .takeWhile(this::exists)
                .map(Field::getName)
            : Stream.of(type.getPermittedSubclasses()).takeWhile(this::exists).map(this::visit);
    return cases.collect(joining(", ", " is one of (", ")"));
  }

  private String partsOf(Class<?> record) {
    return Stream.of(record.getRecordComponents())
        .filter(this::exists)
        .map(part -> visit(part.getGenericType()) + " " + part.getName())
        .collect(joining(", ", " holds (", ")"));
  }

  private boolean exists(AnnotatedElement element) {
    return Level.of(element) <= level;
  }
}
