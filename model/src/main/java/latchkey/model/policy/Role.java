package latchkey.model.policy;

import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.Refused;
import latchkey.model.commands.DeadSpaces;
import latchkey.model.platforms.ReplyAttributes;
import latchkey.wire.Since;

/**
 * A privilege level and ordered command rules. A command that no rule matches is denied. Its vetoes
 * come first, whatever the order that they were given in.
 *
 * @param verbatim its rules see the whole line as it was sent, as those of tac_plus and ISE do, and
 *     tell capitals apart
 */
public record Role(
    String name,
    int privilege,
    List<Rule> rules,
    @Since(3) List<Addition> additions,
    @Since(7) boolean verbatim) {
  public static final int FULL_PRIVILEGE = 15;
  public static final int MAX_RULES = 500;
  public static final int MAX_PATTERN_LENGTH = 500;
  private static final int MAX_ADDITIONS = 32;

  /** At the end of a pattern or of an alternative. Inside a class a line break is harmless. */
  private static final Pattern LINE_END =
      Pattern.compile(
          "(?i)(?<![\\\\^])(?:[\\r\\n]|\\\\[rn])++(?=\\$?+$|[|)][^]]*+$)|(?<=\\|)[\\r\\n]++| ?\\\\?<cr\\\\?>");

  /**
   * An RE2 pattern, matched against a whole command without regard to case.
   *
   * @param isVeto it is a {@code deny_always}, which no other role's permit overrides
   */
  public record Rule(boolean permit, String pattern, @Since(7) boolean isVeto) {
    public Rule(boolean permit, String pattern) {
      this(permit, pattern, false);
    }

    public static Rule veto(String pattern) {
      return new Rule(false, pattern, true);
    }

    /** As a file has it. */
    public String word() {
      return permit ? "permit" : isVeto ? "deny_always" : "deny";
    }

    public Rule {
      if (permit && isVeto) {
        throw Refused.invalid("A rule cannot both permit and deny.");
      }
      if (pattern.length() > MAX_PATTERN_LENGTH) {
        throw Refused.invalid("A pattern is at most " + MAX_PATTERN_LENGTH + " characters.");
      }
    }

    /**
     * No command has a line break, its {@code <cr>} or a loose space, so a deny does without them.
     */
    public String patternToMatch() {
      return permit ? pattern : DeadSpaces.without(LINE_END.matcher(pattern).replaceAll(""));
    }
  }

  /** What the role adds to the replies of one platform. */
  public record Addition(String platform, ReplyAttributes attributes) {
    public Addition {
      platform = Names.label("platform", platform);
    }
  }

  public Role {
    additions = additions.stream().sorted(Comparator.comparing(Addition::platform)).toList();
    if (additions.size() > MAX_ADDITIONS
        || additions.stream().map(Addition::platform).distinct().count() < additions.size()) {
      throw Refused.invalid(
          "A role has attributes for at most " + MAX_ADDITIONS + " platforms, and for each once.");
    }
    name = Names.label("role", name);
    rules = rules.stream().sorted(Comparator.comparing(rule -> !rule.isVeto())).toList();
    if (privilege < 0 || privilege > FULL_PRIVILEGE) {
      throw Refused.invalid("A privilege level is 0 to 15.");
    }
    if (rules.size() > MAX_RULES) {
      throw Refused.invalid("A role has at most " + MAX_RULES + " rules.");
    }
    // They are judged as a role of their own, with one more rule that permits the rest.
    if (rules.size() == MAX_RULES && rules.getLast().isVeto()) {
      throw Refused.invalid("A role has at most " + (MAX_RULES - 1) + " deny_always rules.");
    }
  }

  public boolean hasVetoes() {
    return !rules.isEmpty() && rules.getFirst().isVeto();
  }

  public List<Rule> vetoes() {
    return rules.stream().takeWhile(Rule::isVeto).toList();
  }

  /** With these before its own rules. Those that then find no room are lost, which permits less. */
  Role under(List<Rule> vetoes) {
    Stream<Rule> denies = vetoes.stream().map(it -> new Rule(false, it.pattern()));
    Stream<Rule> own = rules.stream().dropWhile(Rule::isVeto);
    return new Role(
        name, privilege, Stream.concat(denies, own).limit(MAX_RULES).toList(), additions, verbatim);
  }

  /**
   * Whether it was written to take commands away. Such a role gives nothing, not even a login. One
   * with no rules, or with attributes, is for a device that never asks about commands.
   */
  public boolean onlyDenies() {
    return !rules.isEmpty() && additions.isEmpty() && rules.stream().noneMatch(Rule::permit);
  }

  public Role(String name, int privilege, List<Rule> rules, List<Addition> additions) {
    this(name, privilege, rules, additions, false);
  }

  /** Whether it has anything that came with {@link latchkey.wire.Feature#DENY_ALWAYS}. */
  public boolean hasVetoesOrIsVerbatim() {
    return hasVetoes() || verbatim;
  }

  /** With no additions. */
  public Role(String name, int privilege, List<Rule> rules) {
    this(name, privilege, rules, List.of());
  }
}
