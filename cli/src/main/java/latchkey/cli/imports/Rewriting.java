package latchkey.cli.imports;

import static latchkey.cli.imports.Regex.ANY_TEXT;
import static latchkey.cli.imports.Regex.EMPTY;
import static latchkey.cli.imports.Regex.NEVER;
import static latchkey.cli.imports.Regex.either;
import static latchkey.cli.imports.Regex.repeat;
import static latchkey.cli.imports.Regex.sequence;

import java.util.ArrayList;
import java.util.List;
import latchkey.cli.imports.Regex.Anchor;
import latchkey.cli.imports.Regex.Either;
import latchkey.cli.imports.Regex.Letter;
import latchkey.cli.imports.Regex.Repeat;
import latchkey.cli.imports.Regex.Sequence;

/** Exact rewritings of a pattern that is searched for into one that must match a whole text. */
final class Rewriting {
  private Rewriting() {}

  /** Matches, with no anchors, the texts in which a search finds the pattern. */
  static Regex found(Regex pattern) {
    return found(pattern, ANY_TEXT);
  }

  /** The same where only such text may stand before and after what is found. */
  static Regex found(Regex pattern, Regex around) {
    Regex fromTheStart = padded(pattern, Anchor.START, around);
    return padded(fromTheStart, Anchor.END, around);
  }

  /** Matches, with no anchors, the texts that the pattern matches from end to end. */
  static Regex whole(Regex pattern) {
    return found(pattern, EMPTY);
  }

  private static Regex padded(Regex pattern, Anchor edge, Regex around) {
    var choices = new ArrayList<Regex>();
    for (Regex choice : pattern.alternatives()) {
      if (choice.has(edge)) {
        choices.add(atThe(edge, choice));
      }
      choices.add(joined(edge, around, awayFrom(edge, choice)));
    }
    return either(choices);
  }

  /** What the pattern means if it touches this edge of the text. */
  private static Regex atThe(Anchor edge, Regex pattern) {
    if (!pattern.has(edge)) {
      return pattern;
    }
    return switch (pattern) {
      case Either(List<Regex> choices) ->
          either(choices.stream().map(it -> atThe(edge, it)).toList());
      case Sequence(List<Regex> parts) -> {
        boolean start = edge == Anchor.START;
        Regex outer = start ? parts.getFirst() : parts.getLast();
        Regex rest = sequence(start ? parts.subList(1, parts.size()) : allButLast(parts));
        if (start && outer.has(Anchor.END) && rest.has(Anchor.START)) {
          throw new UntranslatableException("it has a $ before a ^");
        }
        Regex touching = atThe(edge, outer);
        yield either(
            joined(edge, touching, awayFrom(edge, rest)),
            touching.isOptional() && rest.has(edge) ? atThe(edge, rest) : NEVER);
      }
      case Anchor _ -> EMPTY;
      case Letter _, Repeat _ -> throw new AssertionError("neither holds an anchor");
    };
  }

  private static Regex awayFrom(Anchor edge, Regex pattern) {
    return pattern.withLeaves(leaf -> leaf.equals(edge) ? NEVER : leaf);
  }

  private static Regex joined(Anchor edge, Regex outer, Regex inner) {
    return edge == Anchor.START ? sequence(outer, inner) : sequence(inner, outer);
  }

  /** Matches each text that the pattern, which has no anchors, matches once this is added to it. */
  static Regex before(String ending, Regex pattern) {
    Regex rest = pattern;
    for (int at = ending.length() - 1; at >= 0; at--) {
      rest = before(ending.charAt(at), rest);
    }
    return rest;
  }

  static boolean matches(Regex pattern, String text) {
    return before(text, pattern).isOptional();
  }

  /** Brzozowski's derivative, taken from the right. */
  private static Regex before(char last, Regex pattern) {
    return switch (pattern) {
      case Letter letter -> letter.takes(last) ? EMPTY : NEVER;
      case Either(List<Regex> choices) ->
          either(choices.stream().map(it -> before(last, it)).toList());
      case Repeat(Regex body, int least, int most) ->
          sequence(
              repeat(body, Math.max(0, least - 1), most == Regex.UNBOUNDED ? most : most - 1),
              before(last, body));
      case Sequence(List<Regex> parts) -> {
        var choices = new ArrayList<Regex>();
        for (int at = parts.size() - 1; at >= 0; at--) {
          Regex head = sequence(parts.subList(0, at));
          before(last, parts.get(at)).alternatives().forEach(it -> choices.add(sequence(head, it)));
          if (!parts.get(at).isOptional()) {
            break;
          }
        }
        yield either(choices);
      }
      case Anchor _ -> throw new AssertionError("anchors were rewritten");
    };
  }

  private static List<Regex> allButLast(List<Regex> parts) {
    return parts.subList(0, parts.size() - 1);
  }
}
