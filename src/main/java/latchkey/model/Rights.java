package latchkey.model;

import static java.util.Objects.requireNonNull;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What some roles allow together: a command is permitted if one role permits every part of it. */
public final class Rights {
  /** The rule that settled a command. {@code rule} counts from 1, and is 0 if none matched. */
  public record Ruling(boolean permit, String role, int rule, String part) {}

  /** A role with its patterns ready to match, which takes time linear in the command. */
  record Compiled(Role role, List<Pattern> patterns) {
    static Compiled of(Role role) {
      return new Compiled(role, role.rules().stream().map(rule -> compile(role, rule)).toList());
    }

    Ruling rule(String part) {
      for (int i = 0; i < patterns.size(); i++) {
        if (patterns.get(i).matches(part)) {
          return new Ruling(role.rules().get(i).permit(), role.name(), i + 1, part);
        }
      }
      return new Ruling(false, role.name(), 0, part);
    }
  }

  private static final int MAX_REMEMBERED = 4096;
  private static final int MAX_REMEMBERED_LENGTH = 256;

  private final List<Compiled> roles;
  private final boolean hasPaths;
  private final Map<String, Boolean> remembered = new ConcurrentHashMap<>();

  Rights(List<Compiled> roles, boolean hasPaths) {
    this.roles = roles;
    this.hasPaths = hasPaths;
  }

  /** Refuses a role that has a pattern which is not valid RE2. */
  public static void check(Role role) {
    Compiled.of(role);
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
    for (Compiled role : roles) {
      Ruling ruling = new Ruling(false, role.role().name(), 0, "");
      for (String part : parts) {
        ruling = role.rule(part);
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

  private static Pattern compile(Role role, Role.Rule rule) {
    try {
      return Pattern.compile(rule.pattern(), Pattern.CASE_INSENSITIVE);
    } catch (PatternSyntaxException e) {
      throw Refused.invalid("Role " + role.name() + " has a bad pattern: " + e.getMessage());
    }
  }
}
