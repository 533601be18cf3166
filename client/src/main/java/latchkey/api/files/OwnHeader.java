package latchkey.api.files;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the header of a table in our own format. Its names come without punctuation. */
final class OwnHeader {
  private static final List<String> FIELDS =
      List.of(
          "name",
          "address",
          "other_addresses",
          "platform",
          "region",
          "groups",
          "secret",
          "second_secret",
          "change_secret_by",
          "disconnect_port",
          "require_message_authenticator",
          "upstream",
          "no_fallback");

  private OwnHeader() {}

  private static List<String> unknownIn(List<String> names) {
    return names.stream().filter(name -> !name.isEmpty() && !isAField(name)).toList();
  }

  static boolean isAField(String name) {
    return FIELDS.stream().map(OwnHeader::column).anyMatch(name::equals);
  }

  /** An error for each unknown column that is nearly a field which the header lacks. */
  static Stream<String> slipsIn(List<String> names) {
    return FIELDS.stream()
        .filter(field -> !names.contains(column(field)))
        .flatMap(
            field ->
                unknownIn(names).stream()
                    .filter(name -> isNearly(column(field), name))
                    .map(name -> "There is no column '%s'. Is it '%s'?".formatted(name, field)));
  }

  private static String column(String field) {
    return field.replace("_", "");
  }

  /** The singular, or the same once each has lost at most one letter. */
  private static boolean isNearly(String column, String name) {
    return column.equals(name + "es") || !Collections.disjoint(shortened(column), shortened(name));
  }

  private static List<String> shortened(String word) {
    return IntStream.rangeClosed(0, word.length())
        .mapToObj(at -> new StringBuilder(word).delete(at, at + 1).toString())
        .toList();
  }
}
