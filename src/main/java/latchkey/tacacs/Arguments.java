package latchkey.tacacs;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arguments in their order, each {@code name=value} or, if optional, {@code name*value} (§6.1). */
public record Arguments(List<String> all) {
  public static final Arguments NONE = new Arguments(List.of());

  public static Arguments of(String... all) {
    return new Arguments(List.of(all));
  }

  /** The value of the first argument with this name. */
  public @Nullable String first(String name) {
    List<String> values = values(name);
    return values.isEmpty() ? null : values.getFirst();
  }

  /** The values of every argument with this name. */
  public List<String> values(String name) {
    int end = name.length();
    var values = new ArrayList<String>();
    for (String argument : all) {
      if (argument.startsWith(name)
          && (argument.startsWith("=", end) || argument.startsWith("*", end))) {
        values.add(argument.substring(end + 1));
      }
    }
    return values;
  }
}
