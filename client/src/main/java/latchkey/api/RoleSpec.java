package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A privilege level and ordered command rules. The first rule that matches decides. */
public record RoleSpec(
    String name,
    Integer privilege,
    List<Rule> rules,
    @Nullable List<Attributes> attributes,
    @Nullable Boolean verbatim) {
  /** With no attributes. */
  public RoleSpec(String name, Integer privilege, List<Rule> rules) {
    this(name, privilege, rules, null, null);
  }

  /** What the role adds to the replies of one platform. */
  public record Attributes(
      String platform, @Nullable List<String> tacacs, @Nullable List<PlatformSpec.Radius> radius) {}

  /** An RE2 pattern for a whole command, under exactly one of the three fields. */
  public record Rule(@Nullable String permit, @Nullable String deny, @Nullable String denyAlways) {
    public static Rule permitting(String pattern) {
      return new Rule(pattern, null, null);
    }

    public static Rule denying(String pattern) {
      return new Rule(null, pattern, null);
    }

    public static Rule denyingAlways(String pattern) {
      return new Rule(null, null, pattern);
    }
  }
}
