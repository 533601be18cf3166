package latchkey.formats;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import latchkey.wire.Codec;
import org.junit.jupiter.api.Test;

/**
 * {@link Codec} writes no names: a record is its components in order, and a case or a constant is
 * its place in the source. So an innocent edit can change what stored bytes mean.
 */
class StoredFormatsTest {
  private static final Path PINNED = Path.of("src/test/resources/stored/shapes.txt");
  private static final Path FOUND = Path.of("target/shapes.txt");

  /** Every other type that has a codec counts as stored, so that none is forgotten. */
  private static final Set<String> ONLY_SENT =
      Set.of(
          "consensus.Call",
          "consensus.Reply",
          "consensus.floor.Answer",
          "consensus.raft.Rpc",
          "directory.DirectoryRequest",
          "store.StoreRequest");

  private final Map<String, String> shapes = new TreeMap<>();

  @Test
  void everyStoredTypeKeepsItsShape() throws IOException {
    new ClassFileImporter()
        .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("latchkey").stream()
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
            .map(StoredFormatsTest::encodedType)
            .filter(type -> type instanceof Class<?> known && !ONLY_SENT.contains(name(known)))
            .forEach(this::visit);
    Files.write(FOUND, shapes.values());

    assertThat(FOUND)
        .as(
            "A rename, a new type, or a case or constant added last is safe: copy %s to %s. For anything else, see docs/formats.md.",
            FOUND, PINNED)
        .hasSameTextualContentAs(PINNED);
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
    String name = name(raw);
    if (shapes.putIfAbsent(name, "") == null) {
      shapes.put(name, name + shapeOf(raw));
    }
    return name;
  }

  private String shapeOf(Class<?> type) {
    if (type.isRecord()) {
      return list(
          " holds",
          type.getRecordComponents(),
          part -> visit(part.getGenericType()) + " " + part.getName());
    }
    return type.isEnum()
        ? list(" is one of", type.getEnumConstants(), constant -> ((Enum<?>) constant).name())
        : list(" is one of", type.getPermittedSubclasses(), this::visit);
  }

  private static <T> String list(String verb, T[] items, Function<T, String> text) {
    return Arrays.stream(items).map(text).collect(joining(", ", verb + " (", ")"));
  }

  private static String name(Class<?> type) {
    return type.getCanonicalName().substring("latchkey.".length());
  }
}
