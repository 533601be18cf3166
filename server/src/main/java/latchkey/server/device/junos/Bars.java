package latchkey.server.device.junos;

import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a deny so that it needs no space beside a bar. A role sees each bar between spaces, but
 * Junos sees the line as it was typed.
 */
final class Bars {
  private static final Term SPACE = new Term.Letter(" ", false);
  private static final Term SPACES = new Term.Repeat(SPACE, "+");

  private Bars() {}

  static Term loosened(Term deny) {
    return mirrored(looseBeforeBars(mirrored(looseBeforeBars(deny))));
  }

  /** Whether it is a bar, or a class of signs with one. */
  static boolean isABar(Term term) {
    return term instanceof Term.Letter(String among, boolean not)
        && !not
        && among.contains("|")
        && among.chars().allMatch(c -> (Term.SIGNS + "&<`").indexOf(c) >= 0);
  }

  private static Term looseBeforeBars(Term term) {
    return switch (term) {
      case Term.Sequence(List<Term> terms) -> {
        var done = new ArrayList<Term>();
        for (Term each : terms) {
          if (mayStartWithABar(each)) {
            loosenEnd(done);
          }
          done.add(looseBeforeBars(each));
        }
        yield new Term.Sequence(done);
      }
      case Term.Choice(List<Term> terms) ->
          new Term.Choice(terms.stream().map(Bars::looseBeforeBars).toList());
      case Term.Repeat repeat -> {
        Term turn = looseBeforeBars(repeat.term());
        boolean meetsItself = repeat.most() > 1 && mayStartWithABar(turn);
        yield new Term.Repeat(meetsItself ? withLooseEnd(turn) : turn, repeat.count());
      }
      default -> term;
    };
  }

  /** They then also match what they did, less a space at its end. */
  private static void loosenEnd(List<Term> terms) {
    for (int at = terms.size() - 1; at >= 0; at--) {
      Term term = terms.get(at);
      if (mayBeOneSpace(term)) {
        // Spaces are single, so a wildcard after one is no other.
        if (at == 0 || !isSpace(terms.get(at - 1))) {
          List<Term> end = terms.subList(at, terms.size());
          Term optional =
              end.size() == 1 && isSpace(term)
                  ? new Term.Repeat(SPACE, "*")
                  : new Term.Repeat(new Term.Sequence(List.copyOf(end)), "?");
          end.clear();
          terms.add(optional);
        }
        return;
      }
      terms.set(at, withLooseEnd(term));
      if (!Trimming.mayBeEmpty(term)) {
        return;
      }
    }
  }

  private static Term withLooseEnd(Term term) {
    return switch (term) {
      case Term.Sequence(List<Term> terms) -> {
        var loose = new ArrayList<>(terms);
        loosenEnd(loose);
        yield new Term.Sequence(loose);
      }
      case Term.Choice(List<Term> terms) ->
          new Term.Choice(terms.stream().map(Bars::withLooseEnd).toList());
      case Term.Repeat repeat when repeat.least() > 1 && mayBeOneSpace(repeat.term()) ->
          Term.Repeat.of(repeat.term(), repeat.least() - 1, repeat.most());
      case Term.Repeat(Term inner, String count) -> new Term.Repeat(withLooseEnd(inner), count);
      default -> term;
    };
  }

  private static boolean isSpace(Term term) {
    return term.equals(SPACE) || term.equals(SPACES);
  }

  private static boolean mayBeOneSpace(Term term) {
    Term one = term instanceof Term.Repeat repeat && repeat.least() == 1 ? repeat.term() : term;
    return one instanceof Term.Letter(String among, boolean not) && among.contains(" ") != not;
  }

  private static boolean mayStartWithABar(Term term) {
    return switch (term) {
      case Term.Sequence(List<Term> terms) -> {
        long optional = terms.stream().takeWhile(Trimming::mayBeEmpty).count();
        yield terms.stream().limit(optional + 1).anyMatch(Bars::mayStartWithABar);
      }
      case Term.Choice(List<Term> terms) -> terms.stream().anyMatch(Bars::mayStartWithABar);
      case Term.Repeat repeat -> mayStartWithABar(repeat.term());
      default -> isABar(term);
    };
  }

  private static Term mirrored(Term term) {
    return switch (term) {
      case Term.Sequence(List<Term> terms) ->
          new Term.Sequence(terms.reversed().stream().map(Bars::mirrored).toList());
      case Term.Choice(List<Term> terms) ->
          new Term.Choice(terms.stream().map(Bars::mirrored).toList());
      case Term.Repeat(Term inner, String count) -> new Term.Repeat(mirrored(inner), count);
      default -> term;
    };
  }
}
