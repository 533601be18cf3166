package latchkey.model.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import latchkey.model.Refused;
import latchkey.model.commands.CommandPattern;
import latchkey.model.commands.Commands;
import latchkey.model.commands.Commands.Part;
import latchkey.model.commands.PatternCost;
import latchkey.model.commands.PatternSet;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.platforms.ReplyAttributes;
import org.jspecify.annotations.Nullable;

/**
 * What some roles allow together: a command is permitted if one role permits every part of it, and
 * none has a veto against any part.
 */
public final class Rights {
  /** The rule that settled a command. {@code rule} counts from 1, and is 0 if none matched. */
  public record Ruling(boolean permit, String role, int rule, String part) {}

  /** Room for the most rules, each of the greatest length. */
  private static final int MAX_ROLE_STEPS = 1_000_000;

  /** For one command, over all of its parts and roles. */
  private static final long MAX_COMMAND_WORK = 50_000_000;

  /** What a role gets however much the roles before it took. */
  private static final long MIN_ROLE_WORK = 1_000_000;

  private static final CompiledRole[] NO_ROLES = {};

  // Arrays, since each further object on a command's way is another miss in the CPU's caches.
  private final CompiledRole[] roles;
  private final CompiledRole[] vetoes;
  private final PlatformProfile profile;

  Rights(List<CompiledRole> roles, List<CompiledRole> vetoes, PlatformProfile profile) {
    this.roles = roles.toArray(NO_ROLES);
    this.vetoes = vetoes.toArray(NO_ROLES);
    this.profile = profile;
  }

  /** What one role allows by itself. */
  public static Rights of(Role role, PlatformProfile profile) {
    return new Rights(List.of(compile(role)), List.of(), profile);
  }

  static CompiledRole compile(Role role) {
    return new CompiledRole(role, patternsOf(role, _ -> {}));
  }

  /**
   * Roles of the same name that permit all but what this one vetoes. A verbatim veto holds for the
   * parts of a line too, which is how another role may permit it.
   */
  static List<CompiledRole> compileVetoes(Role role) {
    var rules = new ArrayList<>(role.vetoes());
    rules.add(new Role.Rule(true, ".*"));
    return Stream.of(false, role.verbatim())
        .distinct()
        .map(verbatim -> compile(new Role(role.name(), 0, rules, List.of(), verbatim)))
        .toList();
  }

  /** Refuses a role that has a pattern which is not valid RE2, or is not safe to run. */
  public static void check(Role role) {
    patternsOf(
        role,
        flaw -> {
          throw Refused.invalid(flaw);
        });
  }

  /** Why some of a stored role's rules fail closed. Empty for a role that {@link #check} takes. */
  public static List<String> flaws(Role role) {
    var flaws = new ArrayList<String>();
    patternsOf(role, flaws::add);
    return flaws;
  }

  /** Whether this deny is also tried on a whole line, with its filters. */
  public static boolean isForWholeLines(Role.Rule deny) {
    var alone = new Role("alone", 0, List.of(deny));
    return CompiledRole.isForWholeLines(deny, patternsOf(alone, _ -> {}).get(0));
  }

  /** The patterns that are safe to run, by the index of their rules. */
  private static SortedMap<Integer, CommandPattern> patternsOf(Role role, Consumer<String> onFlaw) {
    var patterns = new TreeMap<Integer, CommandPattern>();
    long steps = 0;
    for (int index = 0; index < role.rules().size(); index++) {
      Role.Rule rule = role.rules().get(index);
      try {
        steps += stepsOf(rule);
        if (steps > MAX_ROLE_STEPS) {
          throw Refused.invalid("With the rules before it, it is too large. Use smaller counts.");
        }
        patterns.put(
            index,
            CommandPattern.of(role.verbatim() ? "(?-i)" + rule.pattern() : rule.patternToMatch()));
      } catch (Refused flaw) {
        onFlaw.accept(
            "Role %s has a bad pattern in rule %d%s. %s"
                .formatted(
                    role.name(),
                    index + 1,
                    role.hasVetoes() ? ", counting deny_always first" : "",
                    flaw.getMessage()));
      }
    }
    return patterns;
  }

  /** How large the role's patterns can be once compiled. This compiles none. */
  public static long steps(Role role) {
    return Math.min(role.rules().stream().mapToLong(Rights::stepsOf).sum(), MAX_ROLE_STEPS);
  }

  private static long stepsOf(Role.Rule rule) {
    return Math.min(PatternCost.of(rule.pattern()).steps(), CommandPattern.MAX_STEPS);
  }

  /** The roles, highest privilege first. Never empty. */
  public List<Role> roles() {
    return Stream.of(roles).map(CompiledRole::role).toList();
  }

  /** The same for a device that judges by itself: each begins with the vetoes of them all. */
  public List<Role> rolesUnderVetoes() {
    List<Role.Rule> all =
        Stream.of(vetoes).flatMap(it -> it.role().vetoes().stream()).distinct().toList();
    return all.isEmpty() ? roles() : roles().stream().map(it -> it.under(all)).toList();
  }

  /** That of the devices which these rights are for. */
  public PlatformProfile profile() {
    return profile;
  }

  public int privilege() {
    return roles[0].role().privilege();
  }

  /** What is added to the platform's replies: that of the first highest role that adds any. */
  public ReplyAttributes addition() {
    for (CompiledRole held : roles) {
      for (Role.Addition addition : held.role().additions()) {
        if (held.role().privilege() == privilege() && addition.platform().equals(profile.name())) {
          return addition.attributes();
        }
      }
    }
    return ReplyAttributes.NONE;
  }

  public boolean permits(CharSequence command) {
    Hearing hearing = Hearing.ofThread();
    List<Part> parts = partsOf(command, hearing);
    return vetoing(command, parts, hearing) == null && permitting(command, parts, hearing) != null;
  }

  /** A veto, or else the permit of the first role that gives one, or the first role's denial. */
  public Ruling explain(String command) {
    Hearing hearing = Hearing.ofThread();
    List<Part> parts = partsOf(command, hearing);
    CompiledRole vetoing = vetoing(command, parts, hearing);
    if (vetoing != null) {
      return ruling(false, vetoing, hearing);
    }
    CompiledRole permitting = permitting(command, parts, hearing);
    if (permitting == null && roles.length > 1) {
      return new Rights(List.of(roles[0]), List.of(), profile).explain(command);
    }
    return ruling(permitting != null, permitting != null ? permitting : roles[0], hearing);
  }

  private static Ruling ruling(boolean permit, CompiledRole by, Hearing hearing) {
    return new Ruling(
        permit,
        by.role().name(),
        hearing.rule == PatternSet.NONE ? 0 : hearing.rule + 1,
        hearing.part.toString());
  }

  /** For a verbatim role the line is its own only part, and has no other spellings. */
  private boolean lets(CompiledRole role, CharSequence line, List<Part> parts, Hearing hearing) {
    if (!role.isVerbatim()) {
      return role.permits(line, parts, profile.grammar(), hearing);
    }
    return role.permits("", Commands.whole(line), profile.grammar(), hearing);
  }

  private List<Part> partsOf(CharSequence command, Hearing hearing) {
    hearing.budget.setTo(MAX_COMMAND_WORK);
    return hearing.line.parts(command, profile.grammar());
  }

  private @Nullable CompiledRole vetoing(CharSequence command, List<Part> parts, Hearing hearing) {
    for (int i = 0; i < vetoes.length; i++) {
      hearing.budget.raiseTo(MIN_ROLE_WORK);
      if (!lets(vetoes[i], command, parts, hearing)) {
        return vetoes[i];
      }
    }
    return null;
  }

  /** The first role that permits the command. */
  private @Nullable CompiledRole permitting(
      CharSequence command, List<Part> parts, Hearing hearing) {
    for (int i = 0; i < roles.length; i++) {
      hearing.budget.raiseTo(MIN_ROLE_WORK);
      if (lets(roles[i], command, parts, hearing)) {
        return roles[i];
      }
    }
    return null;
  }
}
