package latchkey.api;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Says why JSON does not fit a record, without Java's names and without any value. */
public final class ShapeErrors {
  private ShapeErrors() {}

  public static String describe(JacksonException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException unknown ->
          "There is no field '%s' here. The fields are %s."
              .formatted(
                  unknown.getPropertyName(),
                  unknown.getKnownPropertyIds().stream()
                      .map(String::valueOf)
                      .sorted()
                      .collect(Collectors.joining(", ")));
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "%s must be %s.".formatted(place(mismatch), expected(mismatch.getTargetType()));
      default -> "This is not valid JSON, or it gives a field twice.";
    };
  }

  private static String place(JacksonException failure) {
    String path =
        failure.getPath().stream()
            .map(
                step ->
                    requireNonNullElse(step.getPropertyName(), Integer.toString(step.getIndex())))
            .collect(Collectors.joining("/"));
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
