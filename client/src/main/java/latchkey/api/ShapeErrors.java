package latchkey.api;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Says why JSON does not fit a record, without Java's names and without any value. */
public final class ShapeErrors {
  private ShapeErrors() {}

  public static String describe(JacksonException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException unknown -> unknownField(unknown);
      case StreamConstraintsException _ -> "This is too large, or nested too deeply. Split it up.";
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "%s must be %s.".formatted(place(mismatch), expected(mismatch.getTargetType()));
      default -> "This is not valid JSON, or it gives a field twice.";
    };
  }

  private static String unknownField(UnrecognizedPropertyException unknown) {
    List<String> fields =
        unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    String name = Quotes.ifLike(unknown.getPropertyName(), fields, "");
    String flaw =
        name.isEmpty()
            ? "A field here is unknown, or lacks ': ' after its name, or is part of a value that needs quotes."
            : "There is no field " + name + " here.";
    return flaw + " The fields are " + String.join(", ", fields) + ".";
  }

  /** The steps to what does not fit, with a slash between them. It may hold a mistyped value. */
  public static String pathOf(JacksonException failure) {
    return failure.getPath().stream()
        .map(step -> requireNonNullElse(step.getPropertyName(), Integer.toString(step.getIndex())))
        .collect(Collectors.joining("/"));
  }

  private static String place(JacksonException failure) {
    String path = pathOf(failure);
    return path.isEmpty() ? "This" : "'" + path + "'";
  }

  private static String expected(Class<?> type) {
    if (type == String.class) {
      return "text";
    } else if (type == Boolean.class || type == boolean.class) {
      return "true or false";
    } else if (Number.class.isAssignableFrom(type)) {
      return "a whole number";
    }
    return Collection.class.isAssignableFrom(type) ? "a list" : "a set of named fields";
  }
}
