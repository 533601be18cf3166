package latchkey.server.device.junos;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One way to match a pattern: plain text, and then the rest. */
record Branch(String start, List<Term> rest) {
  static final Term ANY = new Term.Letter("", true);
  static final Term ANYTHING = new Term.Repeat(ANY, "*");
  static final int MAX_FORKS = 64;

  private static final Term SPACE = new Term.Letter(" ", false);
  private static final Term NOTHING = new Term.Sequence(List.of());

  /** Together they match the commands that the term does. */
  static List<Branch> allOf(Term term) {
    var done = new ArrayList<Branch>();
    var open = new ArrayList<>(List.of(new Branch("", List.of(term))));
    while (!open.isEmpty()) {
      Branch branch = open.removeFirst();
      List<Branch> next = branch.step();
      if (next.isEmpty() || (next.size() > 1 && done.size() + open.size() >= MAX_FORKS)) {
        done.add(branch);
      } else {
        open.addAll(0, next);
      }
    }
    return done;
  }

  /** Whether it matches its start and nothing else. */
  boolean isPlain() {
    return rest.isEmpty();
  }

  /** Whether it matches every command with its start. None is empty, or ends in a space. */
  boolean isOpen() {
    return rest.equals(List.of(ANYTHING))
        || ((start.isEmpty() || start.endsWith(" "))
            && rest.equals(List.of(new Term.Repeat(ANY, "+"))));
  }

  /** False only if no command matches both. */
  boolean mayOverlap(Branch other) {
    return start.equals(other.start)
        || (mayGoOnInWords() && other.start.startsWith(start))
        || (other.mayGoOnInWords() && start.startsWith(other.start));
  }

  private boolean mayGoOnInWords() {
    return !isPlain() && !Bars.isABar(rest.getFirst());
  }

  boolean isExact() {
    return new Term.Sequence(rest).isExact();
  }

  String posix(String except) {
    return Term.quoted(start) + new Term.Sequence(rest).posix(except);
  }

  Term term() {
    return new Term.Sequence(
        Stream.concat(
                start.chars().<Term>mapToObj(c -> new Term.Letter(Character.toString(c), false)),
                rest.stream())
            .toList());
  }

  Branch after(int characters) {
    return new Branch(start.substring(characters), rest);
  }

  /** Commands have single spaces, so a run of them is one. */
  private List<Branch> step() {
    return switch (rest.isEmpty() ? new Term.Unknown() : rest.getFirst()) {
      case Term.Letter letter when !textOf(letter).isEmpty() -> List.of(pastPlainText());
      case Term.End _ when rest.stream().skip(1).allMatch(Branch::isOptional) ->
          List.of(new Branch(start, List.of()));
      case Term.Sequence(List<Term> terms) -> List.of(with(terms));
      case Term.Choice(List<Term> terms) -> terms.stream().map(it -> with(List.of(it))).toList();
      case Term.Repeat(Term term, String count) when count.equals("+") && term.equals(SPACE) ->
          List.of(with(List.of(term)));
      case Term.Repeat(Term term, String count)
          when count.equals("?") || (count.equals("*") && term.equals(SPACE)) ->
          List.of(with(List.of(NOTHING)), with(List.of(term)));
      default -> List.of();
    };
  }

  private static boolean isOptional(Term term) {
    return term instanceof Term.Repeat(Term _, String count) && count.matches("[*?]");
  }

  private Branch pastPlainText() {
    List<String> text = rest.stream().map(Branch::textOf).takeWhile(it -> !it.isEmpty()).toList();
    return new Branch(start + String.join("", text), rest.subList(text.size(), rest.size()));
  }

  /** Empty unless the term is one plain character. */
  private static String textOf(Term term) {
    return term instanceof Term.Letter(String one, boolean not)
            && !not
            && one.length() == 1
            && !Term.SIGNS.contains(one)
        ? one
        : "";
  }

  private Branch with(List<Term> first) {
    return new Branch(start, Stream.concat(first.stream(), rest.stream().skip(1)).toList());
  }
}
