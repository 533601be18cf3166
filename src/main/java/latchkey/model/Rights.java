package latchkey.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** What some roles allow together: a command is permitted if one role permits every part of it. */
public final class Rights {
  /** The rule that settled a command. {@code rule} counts from 1, and is 0 if none matched. */
  public record Ruling(boolean permit, String role, int rule, String part) {}

  /**
   * A role with its patterns ready to match, which takes time linear in the command.
   *
   * <p>A pattern that cannot be tried fails closed: its deny rule applies, and its permit rule does
   * not. That is so when a command has used up its budget, and for a pattern that is stored though
   * {@link #check} would now refuse it, which is empty here.
   */
  record Compiled(Role role, List<Optional<CommandPattern>> patterns) {
    static Compiled of(Role role) {
      return of(role, _ -> {});
    }

    private static Compiled of(Role role, Consumer<String> onFlaw) {
      var patterns = new ArrayList<Optional<CommandPattern>>();
      long steps = 0;
      for (Role.Rule rule : role.rules()) {
        try {
          steps += stepsOf(rule);
          if (steps > MAX_ROLE_STEPS) {
            throw Refused.invalid("With the rules before it, it is too large. Use smaller counts.");
          }
          patterns.add(Optional.of(CommandPattern.of(rule.pattern())));
        } catch (Refused flaw) {
          patterns.add(Optional.empty());
          onFlaw.accept(
              "Role %s has a bad pattern in rule %d. %s"
                  .formatted(role.name(), patterns.size(), flaw.getMessage()));
        }
      }
      return new Compiled(role, List.copyOf(patterns));
    }

    private Ruling rule(String part, Budget budget) {
      for (int i = 0; i < patterns.size(); i++) {
        CommandPattern pattern = patterns.get(i).orElse(null);
        boolean permit = role.rules().get(i).permit();
        boolean applies = !permit;
        if (pattern != null && budget.spend(pattern.work(part))) {
          applies = pattern.matches(part);
        }
        if (applies) {
          return new Ruling(permit, role.name(), i + 1, part);
        }
      }
      return new Ruling(false, role.name(), 0, part);
    }
  }

  /** The work that is left for one command, over all of its parts and roles. */
  private static final class Budget {
    private long left = MAX_COMMAND_WORK;

    boolean spend(long work) {
      boolean enough = work <= left;
      left -= enough ? work : 0;
      return enough;
    }
  }

  /** Room for the most rules, each of the greatest length. */
  private static final int MAX_ROLE_STEPS = 1_000_000;

  private static final long MAX_COMMAND_WORK = 50_000_000;
  private static final int MAX_REMEMBERED = 4096;
  private static final int MAX_REMEMBERED_LENGTH = 256;

  private final List<Compiled> roles;
  private final boolean hasPaths;
  private final Map<String, Boolean> remembered = new ConcurrentHashMap<>();

  Rights(List<Compiled> roles, boolean hasPaths) {
    this.roles = roles;
    this.hasPaths = hasPaths;
  }

  /** Refuses a role that has a pattern which is not valid RE2, or is not safe to run. */
  public static void check(Role role) {
    Compiled.of(
        role,
        flaw -> {
          throw Refused.invalid(flaw);
        });
  }

  /** Why some of a stored role's rules fail closed. Empty for a role that {@link #check} takes. */
  public static List<String> flaws(Role role) {
    var flaws = new ArrayList<String>();
    Compiled.of(role, flaws::add);
    return flaws;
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

  public int privilege() {
    return roles.getFirst().role().privilege();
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
    List<String> parts = Commands.parts(command, hasPaths);
    Ruling first = null;
    var budget = new Budget();
    for (Compiled role : roles) {
      Ruling ruling = new Ruling(false, role.role().name(), 0, "");
      for (String part : parts) {
        ruling = role.rule(part, budget);
        if (!ruling.permit()) {
          break;
        }
      }
      if (ruling.permit()) {
        return ruling;
      }
      first = first == null ? ruling : first;
    }
    return requireNonNull(first);
  }
}
