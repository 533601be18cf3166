package latchkey.model;

import java.util.List;

/** A privilege level and ordered command rules. A command that no rule matches is denied. */
public record Role(String name, int privilege, List<Rule> rules) {
  public static final int FULL_PRIVILEGE = 15;
  public static final int MAX_RULES = 500;
  public static final int MAX_PATTERN_LENGTH = 500;

  /** An RE2 pattern, matched against a whole command without regard to case. */
  public record Rule(boolean permit, String pattern) {
    public Rule {
      if (pattern.length() > MAX_PATTERN_LENGTH) {
        throw Refused.invalid("A pattern is at most " + MAX_PATTERN_LENGTH + " characters.");
      }
    }
  }

  public Role {
    name = Names.label("role", name);
    rules = List.copyOf(rules);
    if (privilege < 0 || privilege > FULL_PRIVILEGE) {
      throw Refused.invalid("A privilege level is 0 to 15.");
    }
    if (rules.size() > MAX_RULES) {
      throw Refused.invalid("A role has at most " + MAX_RULES + " rules.");
    }
  }
}
