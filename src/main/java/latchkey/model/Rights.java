package latchkey.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What some roles allow together: a command is permitted if one role permits every part of it. */
public final class Rights {
  /** The rule that settled a command. {@code rule} counts from 1, and is 0 if none matched. */
  public record Ruling(boolean permit, String role, int rule, String part) {}

  /**
   * A role with its patterns ready to match, in one pass over a command.
   *
   * <p>A pattern that cannot be tried fails closed: its deny rule applies, and its permit rule does
   * not. That is so for all of them when a command has used up its budget, and for a pattern that
   * is stored though {@link #check} would now refuse it.
   *
   * @param firstDeny the index of the first deny rule, or {@link PatternSet#NONE}
   * @param firstFlawedDeny the same among the rules whose patterns cannot be tried
   * @param firstSignedDeny the same among those that name a sign
   */
  record Compiled(
      Role role, PatternSet patterns, int firstDeny, int firstFlawedDeny, int firstSignedDeny) {
    static Compiled of(Role role) {
      SortedMap<Integer, CommandPattern> patterns = patternsOf(role, _ -> {});
      return new Compiled(
          role,
          new PatternSet(patterns),
          firstDeny(role, _ -> true),
          firstDeny(role, index -> !patterns.containsKey(index)),
          firstDeny(role, index -> namesASign(role.rules().get(index))));
    }

    private static int firstDeny(Role role, IntPredicate among) {
      return IntStream.range(0, role.rules().size())
          .filter(index -> !role.rules().get(index).permit() && among.test(index))
          .findFirst()
          .orElse(PatternSet.NONE);
    }

    private static boolean namesASign(Role.Rule rule) {
      return SIGN.matcher(rule.patternToMatch()).find();
    }

    /** The ruling on the first part that is denied, or else on the last. */
    private Ruling rule(String line, List<Commands.Part> parts, PatternSet.Budget budget) {
      Ruling ruling = ruling(PatternSet.NONE, "");
      int lastPermit = 0;
      for (Commands.Part part : parts) {
        ruling = rule(part, budget);
        if (!ruling.permit()) {
          return ruling;
        }
        lastPermit = Math.max(lastPermit, ruling.rule() - 1);
      }
      if (firstSignedDeny < lastPermit) {
        for (String spelling : Commands.spellings(line, parts)) {
          int index = firstMatch(spelling, budget);
          if (index < lastPermit && denies(index) && namesASign(role.rules().get(index))) {
            return ruling(index, spelling);
          }
        }
      }
      return ruling;
    }

    /** The first rule that applies to the part's text or to an alias. */
    private Ruling rule(Commands.Part part, PatternSet.Budget budget) {
      int first = firstMatch(part.text(), budget);
      String text = part.text();
      for (Commands.Alias alias : part.aliases()) {
        int index = firstFor(alias, budget);
        if (index < first) {
          first = index;
          text = alias.kind() == Commands.Alias.Kind.START ? alias.text() + "..." : alias.text();
        }
      }
      return ruling(first, text);
    }

    private int firstFor(Commands.Alias alias, PatternSet.Budget budget) {
      if (alias.kind() == Commands.Alias.Kind.START) {
        return closed(patterns.firstThatMayMatch(alias.text(), this::denies, budget));
      }
      int index = firstMatch(alias.text(), budget);
      boolean applies =
          switch (alias.kind()) {
            case SAME -> true;
            case PATH -> denies(index) && role.rules().get(index).pattern().contains("/");
            default -> denies(index);
          };
      return applies ? index : PatternSet.NONE;
    }

    private int firstMatch(String text, PatternSet.Budget budget) {
      return closed(patterns.firstMatch(text, budget));
    }

    private int closed(int match) {
      return match == PatternSet.TOO_COSTLY ? firstDeny : Math.min(match, firstFlawedDeny);
    }

    private boolean denies(int index) {
      return index != PatternSet.NONE && !role.rules().get(index).permit();
    }

    private Ruling ruling(int index, String part) {
      return index == PatternSet.NONE
          ? new Ruling(false, role.name(), 0, part)
          : new Ruling(!denies(index), role.name(), index + 1, part);
    }
  }

  private static final Pattern SIGN = Pattern.compile("(?i)\\\\\\||\\[\\|]|[;&>]|^[(^]*do[ -]");

  /** Room for the most rules, each of the greatest length. */
  private static final int MAX_ROLE_STEPS = 1_000_000;

  /** For one command, over all of its parts and roles. */
  private static final long MAX_COMMAND_WORK = 50_000_000;

  /** What a role gets however much the roles before it took. */
  private static final long MIN_ROLE_WORK = 1_000_000;

  private static final int MAX_REMEMBERED = 4096;
  private static final int MAX_REMEMBERED_LENGTH = 256;

  private final List<Compiled> roles;
  private final PlatformProfile profile;
  private final Map<String, Boolean> remembered = new ConcurrentHashMap<>();

  Rights(List<Compiled> roles, PlatformProfile profile) {
    this.roles = roles;
    this.profile = profile;
  }

  /** What one role allows by itself. */
  public static Rights of(Role role, PlatformProfile profile) {
    return new Rights(List.of(Compiled.of(role)), profile);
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
        patterns.put(index, CommandPattern.of(rule.patternToMatch()));
      } catch (Refused flaw) {
        onFlaw.accept(
            "Role %s has a bad pattern in rule %d. %s"
                .formatted(role.name(), index + 1, flaw.getMessage()));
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
    return roles.stream().map(Compiled::role).toList();
  }

  /** That of the devices which these rights are for. */
  public PlatformProfile profile() {
    return profile;
  }

  public int privilege() {
    return roles.getFirst().role().privilege();
  }

  /** What is added to the platform's replies: that of the first highest role that adds any. */
  public ReplyAttributes addition() {
    for (Compiled held : roles) {
      for (Role.Addition addition : held.role().additions()) {
        if (held.role().privilege() == privilege() && addition.platform().equals(profile.name())) {
          return addition.attributes();
        }
      }
    }
    return ReplyAttributes.NONE;
  }

  public boolean permits(String command) {
    Boolean known = remembered.get(command);
    if (known != null) {
      return known;
    }
    boolean permit = explain(command).permit();
    if (command.length() <= MAX_REMEMBERED_LENGTH) {
      if (remembered.size() >= MAX_REMEMBERED) {
        remembered.clear();
      }
      remembered.put(command, permit);
    }
    return permit;
  }

  /** The permit of the first role that gives one, or else the first role's denial. */
  public Ruling explain(String command) {
    List<Commands.Part> parts = Commands.parts(command, profile.grammar());
    Ruling first = null;
    var budget = new PatternSet.Budget(MAX_COMMAND_WORK);
    for (Compiled role : roles) {
      budget.raiseTo(MIN_ROLE_WORK);
      Ruling ruling = role.rule(command, parts, budget);
      if (ruling.permit()) {
        return ruling;
      }
      first = first == null ? ruling : first;
    }
    return requireNonNull(first);
  }
}
