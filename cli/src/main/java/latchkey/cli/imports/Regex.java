package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A regular expression as a tree. The factories simplify, so that what is written stays short. */
@SuppressWarnings("ClassInitializationDeadlock") // An import has one thread.
sealed interface Regex {
  int ASCII = 128;
  int UNBOUNDED = Integer.MAX_VALUE;

  /** No rule has room for more, and rewriting a larger one could take very long. */
  int MOST_NODES = 2000;

  Regex NEVER = new Either(List.of());
  Regex EMPTY = new Sequence(List.of());
  Regex ANY_LETTER = new Letter(new BitSet(), true);
  Regex ANY_TEXT = new Repeat(ANY_LETTER, 0, UNBOUNDED);

  /** One of these ASCII letters, or if it is negated, any other letter. */
  record Letter(BitSet listed, boolean negated) implements Regex {
    boolean takes(char letter) {
      return listed.get(letter) != negated;
    }
  }

  record Sequence(List<Regex> parts) implements Regex {}

  record Either(List<Regex> choices) implements Regex {}

  record Repeat(Regex body, int least, int most) implements Regex {}

  enum Anchor implements Regex {
    START,
    END
  }

  static Regex literal(String text) {
    var letters = new ArrayList<Regex>();
    for (int at = 0; at < text.length(); at++) {
      var one = new BitSet();
      one.set(checked(text.charAt(at)));
      letters.add(new Letter(one, false));
    }
    return sequence(letters);
  }

  static char checked(char letter) {
    if (letter >= ASCII) {
      throw new UntranslatableException("it has a character outside ASCII");
    }
    return letter;
  }

  static Regex sequence(Regex... parts) {
    return sequence(List.of(parts));
  }

  static Regex sequence(List<Regex> given) {
    var parts = new ArrayList<Regex>();
    for (Regex each : given) {
      for (Regex part : each instanceof Sequence(List<Regex> inner) ? inner : List.of(each)) {
        if (part.equals(NEVER)) {
          return NEVER;
        }
        while (part.equals(ANY_TEXT) && !parts.isEmpty() && parts.getLast().isOptional()) {
          parts.removeLast();
        }
        if (parts.isEmpty() || !parts.getLast().equals(ANY_TEXT) || !part.isOptional()) {
          parts.add(part);
        }
      }
    }
    return parts.size() == 1 ? parts.getFirst() : bounded(new Sequence(List.copyOf(parts)));
  }

  static Regex either(Regex... choices) {
    return either(List.of(choices));
  }

  static Regex either(List<Regex> given) {
    var choices = new LinkedHashSet<Regex>();
    given.forEach(it -> choices.addAll(it.alternatives()));
    if (choices.contains(ANY_TEXT) && !new Either(given).hasAnAnchor()) {
      return ANY_TEXT;
    }
    return choices.size() == 1 ? choices.getFirst() : bounded(new Either(List.copyOf(choices)));
  }

  static Regex repeat(Regex body, int least, int most) {
    if (most == 0 || body.equals(EMPTY) || (body.equals(NEVER) && least == 0)) {
      return EMPTY;
    }
    if (body.equals(NEVER) || body.equals(ANY_TEXT) || (least == 1 && most == 1)) {
      return body;
    }
    if (!body.hasAnAnchor()) {
      return new Repeat(body, least, most);
    }
    if (most > 1) {
      throw new UntranslatableException("it repeats an anchor");
    }
    return either(body, EMPTY);
  }

  private static Regex bounded(Regex regex) {
    if (regex.size() > MOST_NODES) {
      throw new UntranslatableException("it is too long");
    }
    return regex;
  }

  default List<Regex> alternatives() {
    return this instanceof Either(List<Regex> choices) ? choices : List.of(this);
  }

  default List<Regex> children() {
    return switch (this) {
      case Sequence(List<Regex> parts) -> parts;
      case Either(List<Regex> choices) -> choices;
      case Repeat repeat -> List.of(repeat.body());
      case Letter _, Anchor _ -> List.of();
    };
  }

  private int size() {
    int size = 1;
    for (Regex child : children()) {
      size += child.size();
    }
    return size;
  }

  default boolean has(Anchor anchor) {
    return equals(anchor) || children().stream().anyMatch(it -> it.has(anchor));
  }

  default boolean hasAnAnchor() {
    return Stream.of(Anchor.values()).anyMatch(this::has);
  }

  /** Whether it matches the empty text wherever that stands. */
  default boolean isOptional() {
    return switch (this) {
      case Sequence(List<Regex> parts) -> parts.stream().allMatch(Regex::isOptional);
      case Either(List<Regex> choices) -> choices.stream().anyMatch(Regex::isOptional);
      case Repeat repeat -> repeat.least() == 0 || repeat.body().isOptional();
      case Letter _, Anchor _ -> false;
    };
  }

  /** With each letter and anchor replaced. */
  default Regex withLeaves(UnaryOperator<Regex> change) {
    List<Regex> changed = children().stream().map(it -> it.withLeaves(change)).toList();
    return switch (this) {
      case Sequence _ -> sequence(changed);
      case Either _ -> either(changed);
      case Repeat repeat -> repeat(changed.getFirst(), repeat.least(), repeat.most());
      case Letter _, Anchor _ -> change.apply(this);
    };
  }
}
