package latchkey.model.commands;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Pattern;
import latchkey.model.Names;

/** Reduces a command line to the commands that it would run, in the form that rules match. */
public final class Commands {
  public static final int MAX_LENGTH = 8192;

  private static final Pattern SIGN_AND_WORD = Pattern.compile(" ?+(>>?+|[|;]) ?+([\\w-]*+)");

  /** A command that needs a permit of its own. */
  public record Part(CharSequence text, List<Alias> aliases) {
    static Part of(CharSequence text) {
      return new Part(text, List.of());
    }
  }

  /** Other words for a part, which a deny rule applies to as well. */
  public record Alias(String text, Kind kind) {
    public enum Kind {
      /** They mean just what the part does, so a permit rule applies too. */
      SAME,
      /** A command that the part would run. */
      RUN,
      /** The start of such a command, whose rest is not known. */
      START,
      /** Such a command with its program's directory, for a rule that has a slash. */
      PATH
    }
  }

  private Commands() {}

  /** As {@link TidyLine#parts}, but they stay as they are. */
  public static List<Part> parts(String line, Grammar grammar) {
    return new TidyLine().parts(line, grammar);
  }

  /** The line as one part, or as none if it can never be permitted. */
  public static List<Part> whole(CharSequence line) {
    String sent = line.length() > MAX_LENGTH ? "" : asSent(line);
    return sent.isEmpty() || sent.chars().anyMatch(Commands::isControl)
        ? List.of()
        : List.of(Part.of(sent));
  }

  private static boolean isControl(int letter) {
    return Character.isISOControl(letter) || letter == 0x2028 || letter == 0x2029;
  }

  /** With single spaces and without its {@code <cr>}, but otherwise as the device sent it. */
  private static String asSent(CharSequence line) {
    return TidyLine.tidied(ArgumentLists.plain(line.toString()));
  }

  static List<Part> partsBetweenSigns(String tidy, Grammar grammar) {
    var parts = new ArrayList<Part>(2);
    for (String command : CommandLine.split(tidy, grammar)) {
      parts.add(Part.of(Names.fold(command)));
    }
    return parts;
  }

  /**
   * For a rule that names a sign or a {@code do}, which no part holds: the line as it was sent,
   * then with spaced signs and its filters' full names, and a pipeline's parts with their full
   * names and without its filters. So too for each command of a chain, and without its {@code do}.
   */
  public static List<String> spellings(String line, List<Part> parts, Grammar grammar) {
    String sent = Names.fold(asSent(line));
    var all = new LinkedHashSet<>(spellingsOf(sent, parts, grammar));
    if (!grammar.has(Grammar.Trait.ARGUMENT_LISTS)) {
      for (String whole : CommandLine.links(sent, grammar)) {
        String bare = whole.substring(CommandLine.pastDo(whole, 0));
        boolean done = !bare.equals(whole);
        if (done || (CommandLine.hasSigns(bare) && !bare.equals(sent))) {
          List<Part> own = parts(bare, grammar);
          List<String> spelt = spellingsOf(bare, own, grammar);
          if (CommandLine.hasSigns(bare)) {
            all.addAll(spelt);
          }
          if (done) {
            all.add(whole);
            spelt.forEach(it -> all.add(("do " + it).strip()));
          }
        }
      }
    }
    return List.copyOf(all);
  }

  private static List<String> spellingsOf(String sent, List<Part> parts, Grammar grammar) {
    boolean redirects = parts.stream().anyMatch(part -> part.text().toString().contains(">"));
    BitSet ends = CommandLine.ends(sent, grammar);
    String inFull =
        SIGN_AND_WORD
            .matcher(sent)
            .replaceAll(
                it -> {
                  boolean bar = it.group(1).equals("|");
                  Filter filter = bar ? grammar.filter(it.group(2)) : null;
                  if ((it.group(1).startsWith(">") && !redirects)
                      || (bar && !grammar.sendsArgumentLists() && !ends.get(it.start(1)))) {
                    return "$0";
                  }
                  return " $1 " + (filter == null ? "$2" : filter.name());
                });
    return parts.size() > 1 && sent.contains("|")
        ? List.of(sent, inFull, parts.stream().map(Part::text).collect(joining(" | ")))
        : List.of(sent, inFull);
  }
}
