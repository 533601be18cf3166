package latchkey.server.device.junos;

import com.google.re2j.Pattern;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The values of one attribute, which Junos takes as alternatives. It searches for each. */
final class Attributes {
  /** What fits in a TACACS+ argument after "allow-configuration9=", and so in RADIUS. */
  static final int MAX_LENGTH = 234;

  private final String before;
  private final String after;
  private final int maxValues;
  private final List<String> choices = new ArrayList<>();
  private final Set<String> added = new HashSet<>();

  /** Each value is some alternatives between these two. */
  Attributes(String before, String after, int maxValues) {
    this.before = before;
    this.after = after;
    this.maxValues = maxValues;
  }

  /** False if there is no room for it. An empty command needs none. */
  boolean add(String choice) {
    int room = MAX_LENGTH - before.length() - "()".length() - after.length();
    if (choice.isEmpty() || added.contains(choice)) {
      return true;
    }
    if (!choices.isEmpty() && choices.getLast().length() + 1 + choice.length() <= room) {
      choices.add(choices.removeLast() + "|" + choice);
    } else if (choice.length() <= room && choices.size() < maxValues) {
      choices.add(choice);
    } else {
      return false;
    }
    return added.add(choice);
  }

  List<String> values() {
    return choices.stream().map(this::valueOf).toList();
  }

  Attributes copy() {
    var copy = new Attributes(before, after, maxValues);
    copy.choices.addAll(choices);
    copy.added.addAll(added);
    return copy;
  }

  private String valueOf(String choices) {
    return before + "(" + choices + ")" + after;
  }

  /** One value, if all of them fit in one. */
  static List<String> packed(List<String> values) {
    String all = String.join("|", values);
    return values.isEmpty() || all.length() > MAX_LENGTH ? values : List.of(all);
  }

  static Predicate<String> anyOf(List<String> values) {
    List<Pattern> patterns =
        values.stream().map(it -> Pattern.compile(it, Pattern.CASE_INSENSITIVE)).toList();
    return text -> patterns.stream().anyMatch(it -> it.matcher(text).find());
  }
}
