package latchkey.model;

import static latchkey.model.Filter.NEXUS_GREP;
import static latchkey.model.Filter.NOTHING;
import static latchkey.model.Filter.NUMBER;
import static latchkey.model.Filter.exact;
import static latchkey.model.Filter.keyword;
import static latchkey.model.Filter.program;
import static latchkey.model.Filter.searching;
import static latchkey.model.Grammar.Trait.ARGUMENT_LISTS;
import static latchkey.model.Grammar.Trait.CHAINS;
import static latchkey.model.Grammar.Trait.ENDLESS_PATTERNS;
import static latchkey.model.Grammar.Trait.REDIRECTS;
import static latchkey.model.Grammar.Trait.UNIX_PIPES;

import java.util.List;

/** The grammars of the {@link ShippedPlatforms}. */
final class ShippedGrammars {
  private static final List<String> UNIX_PROGRAMS =
      List.of(
          "sh", "bash", "vsh", "python", "python3", "perl", "tclsh", "xargs", "sudo", "awk", "sed",
          "cat", "dd", "cp", "nc", "curl", "less", "more", "grep", "egrep", "fgrep", "head", "tail",
          "sort", "uniq", "cut", "wc", "diff");

  static final Grammar IOS =
      new Grammar(
          List.of(ENDLESS_PATTERNS),
          List.of(searching("count"), keyword("format", NOTHING)),
          List.of("redirect", "append", "tee"),
          List.of("grep", "cat"));

  static final Grammar IOSXR =
      new Grammar(
          List.of(),
          List.of(),
          List.of("file", "redirect", "append", "tee"),
          List.of("utility", "grep"));

  static final Grammar NXOS =
      new Grammar(
          List.of(CHAINS, REDIRECTS),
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
              exact("end")),
          List.of("email", "sscp", "source", "redirect", "append", "tee"),
          UNIX_PROGRAMS);

  static final Grammar EOS =
      new Grammar(
          List.of(CHAINS, REDIRECTS, UNIX_PIPES),
          List.of(searching("exclude"), program("nz", NOTHING), keyword("no-more", NOTHING)),
          List.of("redirect", "append", "tee", "email"),
          UNIX_PROGRAMS);

  static final Grammar JUNOS =
      new Grammar(
          List.of(),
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
          List.of("compare"));

  static final Grammar LINUX =
      new Grammar(
          List.of(CHAINS, REDIRECTS, UNIX_PIPES, ARGUMENT_LISTS),
          List.of(),
          EOS.writers(),
          UNIX_PROGRAMS);

  static final Grammar SROS =
      new Grammar(
          List.of(REDIRECTS),
          List.of(
              searching("match"),
              keyword("count", NOTHING),
              keyword("no-more", NOTHING),
              keyword("reverse-dns", NOTHING)),
          List.of("pyexec"),
          List.of());

  static final Grammar VRP =
      new Grammar(
          List.of(REDIRECTS),
          List.of(
              keyword("count", NOTHING), keyword("no-more", NOTHING), keyword("refresh", NUMBER)),
          List.of("redirect", "append", "tee"),
          List.of());

  static final Grammar ASA =
      new Grammar(
          List.of(ENDLESS_PATTERNS),
          List.of(searching("count"), searching("grep")),
          List.of("redirect", "append", "tee"),
          List.of());

  static final Grammar AOSCX =
      new Grammar(
          List.of(REDIRECTS),
          List.of(searching("count"), keyword("line-number", NOTHING)),
          List.of("redirect", "append", "tee"),
          List.of());

  /**
   * For a platform that never asks, where it serves only to explain a rule and to mask a record.
   */
  static final Grammar PLAIN =
      new Grammar(
          List.of(REDIRECTS), List.of(), List.of("redirect", "append", "tee"), UNIX_PROGRAMS);

  private ShippedGrammars() {}
}
