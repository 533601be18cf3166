package latchkey.server.device.junos;

import java.util.List;
import java.util.stream.Stream;

/**
 * Rewrites a permit so that the space before a filter's bar cannot pass for a part of the command.
 * Otherwise {@code clear bgp neighbor .*} would take {@code clear bgp neighbor | no-more}.
 */
final class Trimming {
  private static final Term SPACE = new Term.Letter(" ", false);
  private static final Term ANY_WORDS =
      new Term.Repeat(new Term.Sequence(List.of(SPACE, Branch.ANYTHING)), "?");

  /** It is written as no text, for which no allow is sent. */
  private static final Term NEVER = new Term.Choice(List.of());

  /** Each repeats a part of the pattern. One that needs more comes out inexact. */
  private int forksLeft = 8;

  private Trimming() {}

  /** It matches the same commands, and with a space after it only one of those. */
  static Term of(Term permit) {
    return new Trimming().filled(permit, true);
  }

  /** The same, but never empty. Spaces are single, so none follows another. */
  private Term filled(Term term, boolean afterSpace) {
    if (isSolid(term)) {
      return term;
    }
    return switch (term) {
      case Term.Letter(String among, boolean not) ->
          !not && among.chars().allMatch(c -> c == ' ' || Term.SIGNS.indexOf(c) >= 0)
              ? NEVER
              : new Term.Letter(not ? among + " " : among.replace(" ", ""), not);
      case Term.Choice(List<Term> terms) ->
          either(terms.stream().map(it -> filled(it, afterSpace)));
      case Term.Sequence(List<Term> terms) -> terms.isEmpty() ? NEVER : filled(terms, afterSpace);
      case Term.Repeat repeat -> filled(repeat, afterSpace);
      case Term.Unknown _, Term.End _ -> new Term.Unknown();
    };
  }

  private Term filled(List<Term> terms, boolean afterSpace) {
    Term last = terms.getLast();
    if (terms.size() == 1) {
      return filled(last, afterSpace);
    }
    var start = new Term.Sequence(terms.subList(0, terms.size() - 1));
    if (isSolid(start) && (last.equals(ANY_WORDS) || isAnyRunOfLetters(last))) {
      return new Term.Sequence(terms);
    }
    Term end = filled(last, start.terms().getLast().equals(SPACE));
    if (!mayBeEmpty(last)) {
      return then(start, end);
    }
    if (isSolid(start)) {
      return then(start, new Term.Repeat(end, "?"));
    }
    if (start.terms().getLast().equals(SPACE)) {
      return then(start, end);
    }
    return forksLeft-- > 0
        ? either(Stream.of(then(start, end), filled(start, afterSpace)))
        : new Term.Unknown();
  }

  private Term filled(Term.Repeat repeat, boolean afterSpace) {
    Term term = repeat.term();
    int least = repeat.least();
    int most = repeat.most();
    if (most <= 1) {
      return most == 0 ? NEVER : filled(term, afterSpace);
    }
    if (isSolid(term) || (afterSpace && least <= 1 && term instanceof Term.Letter)) {
      return Term.Repeat.of(term, Math.max(least, 1), most);
    }
    Term earlier =
        Term.Repeat.of(term, Math.max(least - 1, 0), most == Integer.MAX_VALUE ? most : most - 1);
    return forksLeft-- > 0 ? then(earlier, filled(term, false)) : new Term.Unknown();
  }

  private static Term then(Term start, Term end) {
    return end.equals(NEVER) ? NEVER : new Term.Sequence(List.of(start, end));
  }

  private static Term either(Stream<Term> all) {
    List<Term> some = all.filter(it -> !it.equals(NEVER)).toList();
    return some.size() == 1 ? some.getFirst() : new Term.Choice(some);
  }

  private static boolean isAnyRunOfLetters(Term term) {
    return term instanceof Term.Repeat(Term.Letter _, String count) && count.equals("*");
  }

  /** Whether all that it matches ends in something other than a space. */
  private static boolean isSolid(Term term) {
    return !mayBeEmpty(term) && !mayEndInASpace(term);
  }

  static boolean mayBeEmpty(Term term) {
    return switch (term) {
      case Term.Letter _ -> false;
      case Term.Choice(List<Term> terms) -> terms.stream().anyMatch(Trimming::mayBeEmpty);
      case Term.Sequence(List<Term> terms) -> terms.stream().allMatch(Trimming::mayBeEmpty);
      case Term.Repeat repeat -> repeat.least() == 0 || mayBeEmpty(repeat.term());
      case Term.Unknown _, Term.End _ -> true;
    };
  }

  private static boolean mayEndInASpace(Term term) {
    return switch (term) {
      case Term.Letter(String among, boolean not) -> among.contains(" ") != not;
      case Term.Choice(List<Term> terms) -> terms.stream().anyMatch(Trimming::mayEndInASpace);
      case Term.Sequence(List<Term> terms) -> {
        int at = terms.size() - 1;
        while (at > 0 && mayBeEmpty(terms.get(at))) {
          at--;
        }
        yield terms.stream().skip(Math.max(at, 0)).anyMatch(Trimming::mayEndInASpace);
      }
      case Term.Repeat repeat -> mayEndInASpace(repeat.term());
      case Term.Unknown _, Term.End _ -> true;
    };
  }
}
