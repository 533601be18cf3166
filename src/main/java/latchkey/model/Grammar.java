package latchkey.model;

import static latchkey.model.Filter.NEXUS_GREP;
import static latchkey.model.Filter.NOTHING;
import static latchkey.model.Filter.NUMBER;
import static latchkey.model.Filter.keyword;
import static latchkey.model.Filter.program;
import static latchkey.model.Filter.searching;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the signs in a command line mean on one platform.
 *
 * @param filters its own, besides the common ones
 * @param writers words after a pipe that write, or send, what is shown
 * @param programs words after a pipe that may run something or read a file
 */
record Grammar(
    Set<Trait> traits, List<Filter> filters, List<String> writers, Set<String> programs) {
  enum Trait {
    /** A filter's pattern runs to the end of the line, even past a bar between spaces. */
    ENDLESS_PATTERNS,
    /** A semicolon starts another command, even in a description. */
    CHAINS,
    /** {@code >} redirects, even straight after a pattern. */
    REDIRECTS,
    /** A pipe may lead to any program of a Unix shell. */
    UNIX_PIPES,
    /** A command that starts with a path is one program's arguments, split by a shell already. */
    ARGUMENT_LISTS
  }

  private static final Set<String> UNIX_PROGRAMS =
      Set.of(
          "sh", "bash", "vsh", "python", "python3", "perl", "tclsh", "xargs", "sudo", "awk", "sed",
          "cat", "dd", "cp", "nc", "curl", "less", "more", "grep", "egrep", "fgrep", "head", "tail",
          "sort", "uniq", "cut", "wc", "diff");

  static final Grammar IOS =
      new Grammar(
          Set.of(Trait.ENDLESS_PATTERNS),
          List.of(searching("count"), keyword("format", NOTHING)),
          List.of("redirect", "append", "tee"),
          Set.of("grep", "cat"));

  static final Grammar IOSXR =
      new Grammar(
          Set.of(),
          List.of(),
          List.of("file", "redirect", "append", "tee"),
          Set.of("utility", "grep"));

  static final Grammar NXOS =
      new Grammar(
          Set.of(Trait.CHAINS, Trait.REDIRECTS),
          List.of(
              searching("exclude"),
              searching("section"),
              keyword("grep", NEXUS_GREP),
              keyword("egrep", NEXUS_GREP),
              keyword("count", NOTHING),
              keyword("head", NUMBER),
              keyword("last", NUMBER),
              keyword("no-more", NOTHING),
              keyword("json-pretty", "( native)?"),
              keyword("xmlout", NOTHING),
              keyword("human", NOTHING),
              new Filter("end", false, null)),
          List.of("email", "sscp", "source", "redirect", "append", "tee"),
          UNIX_PROGRAMS);

  static final Grammar EOS =
      new Grammar(
          Set.of(Trait.CHAINS, Trait.REDIRECTS, Trait.UNIX_PIPES),
          List.of(searching("exclude"), program("nz", NOTHING), keyword("no-more", NOTHING)),
          List.of("redirect", "append", "tee", "email"),
          UNIX_PROGRAMS);

  static final Grammar JUNOS =
      new Grammar(
          Set.of(),
          List.of(
              searching("match"),
              searching("except"),
              searching("find"),
              keyword("count", NOTHING),
              keyword("last", NUMBER),
              keyword("trim", NUMBER),
              keyword("no-more", NOTHING),
              keyword("hold", NOTHING),
              keyword("resolve", "( full-names)?"),
              keyword("refresh", NUMBER),
              keyword("display", "( [a-z-]+)+"),
              keyword("compare", "( rollback \\d+)?")),
          List.of("save", "append", "tee", "request"),
          Set.of("compare"));

  static final Grammar LINUX =
      new Grammar(
          Set.of(Trait.CHAINS, Trait.REDIRECTS, Trait.UNIX_PIPES, Trait.ARGUMENT_LISTS),
          List.of(),
          EOS.writers,
          UNIX_PROGRAMS);

  boolean has(Trait trait) {
    return traits.contains(trait);
  }

  /** An abbreviation that fits a writer too is an error on the device, and so is harmless. */
  @Nullable Filter filter(String word) {
    Filter own = among(filters, word);
    return own != null || writer(word) != null ? own : among(Filter.COMMON, word);
  }

  private static @Nullable Filter among(List<Filter> filters, String word) {
    for (Filter filter : filters) {
      if (filter.shortens() ? isShortFor(filter.name(), word) : filter.name().equals(word)) {
        return filter;
      }
    }
    return null;
  }

  /** The full name of the writer that this word stands for. */
  @Nullable String writer(String word) {
    for (String writer : writers) {
      if (isShortFor(writer, word)) {
        return writer;
      }
    }
    return null;
  }

  /** IOS XR puts this word before the name of a program. */
  boolean isUtility(String word) {
    return programs.contains("utility") && isShortFor("utility", word);
  }

  private static boolean isShortFor(String name, String word) {
    return !word.isEmpty() && name.startsWith(word);
  }
}
