package latchkey.server.device.junos;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the statements of configuration mode from commands. */
final class Statements {
  /** The commands that enter configuration mode. */
  static final List<String> CONFIGURE =
      Stream.of("configure", "edit")
          .flatMap(
              verb ->
                  Stream.of("", " private", " exclusive", " batch", " dynamic").map(verb::concat))
          .toList();

  static final String SHOW = "show configuration";

  /** These leave the CLI for the XML protocols, which no pattern for commands binds. */
  static final List<String> PROTOCOLS = List.of("junoscript", "netconf", "xml-mode");

  /** A rule against all of one of these is a rule against any change. */
  private static final List<String> MAIN_VERBS = List.of("set ", "delete ");

  private static final List<String> OTHER_VERBS =
      List.of("edit ", "activate ", "deactivate ", "insert ", "rename ", "annotate ");

  private static final List<String> OPERATIONAL = List.of("set cli ", "set date ");

  private Statements() {}

  static boolean isOperational(String command) {
    return OPERATIONAL.stream().anyMatch(command::startsWith);
  }

  static boolean mayStartConfiguring(Branch permit) {
    return CONFIGURE.stream().anyMatch(it -> permit.mayOverlap(new Branch(it, List.of())));
  }

  static boolean mayStartAProtocol(Branch permit) {
    return PROTOCOLS.stream()
        .anyMatch(it -> permit.mayOverlap(new Branch(it, List.of(Branch.ANYTHING))));
  }

  /** At least the paths of the statements that this matches; null if it matches none. */
  static @Nullable Branch pathIn(Branch branch) {
    String start = branch.start();
    String verb = start.substring(0, start.indexOf(' ') + 1);
    if (isOperational(start)) {
      return null;
    }
    if (MAIN_VERBS.contains(verb) || (OTHER_VERBS.contains(verb) && !verb.equals(start))) {
      return branch.after(verb.length());
    }
    if (branch.isPlain() || MAIN_VERBS.stream().noneMatch(it -> it.startsWith(start))) {
      return null;
    }
    return start.isEmpty() && branch.rest().getFirst().equals(Branch.ANYTHING)
        ? anywhere(branch.rest())
        : new Branch("", List.of(Branch.ANYTHING));
  }

  /** For a pattern such as {@code .*password.*}: any path that holds its plain text. */
  private static Branch anywhere(List<Term> terms) {
    var choices = new ArrayList<Term>();
    for (Branch each : Branch.allOf(new Term.Sequence(terms.subList(1, terms.size())))) {
      String text = withoutVerb(each.start()).strip();
      if (text.isEmpty()) {
        return new Branch("", List.of(Branch.ANYTHING));
      }
      choices.add(
          new Term.Sequence(
              text.chars()
                  .<Term>mapToObj(c -> new Term.Letter(Character.toString(c), false))
                  .toList()));
    }
    return new Branch("", List.of(Branch.ANYTHING, new Term.Choice(choices)));
  }

  /** The text may begin within a verb. */
  private static String withoutVerb(String text) {
    int space = text.indexOf(' ');
    String word = space < 0 ? text : text.substring(0, space + 1);
    return MAIN_VERBS.stream().anyMatch(verb -> verb.contains(word))
        ? text.substring(word.length())
        : text;
  }
}
