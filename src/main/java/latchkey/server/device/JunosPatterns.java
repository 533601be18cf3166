package latchkey.server.device;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import latchkey.model.Role;

/**
 * A role's rules as Junos takes them: one pattern to allow and one to deny, either of which may be
 * empty. Junos never asks about a command, so these are all the control there is.
 *
 * <p>The two have no order, and on Junos an allow beats a deny. Where that cannot say what the
 * rules say, it says less: the patterns never let through what the role denies.
 */
record JunosPatterns(String allow, String deny) {
  /** What fits in a TACACS+ argument after "allow-commands=", and so in a RADIUS attribute. */
  private static final int MAX_LENGTH = 240;

  private static final String EVERYTHING = ".*";

  /** RE2 syntax that a POSIX extended expression lacks or reads otherwise. */
  private static final Pattern NOT_POSIX =
      Pattern.compile("[^ -~]|\\\\[0-9A-Za-z]|[(*+?}]\\?|\\[[^]]*\\\\");

  static JunosPatterns of(Role role) {
    var allowed = new ArrayList<String>();
    var denied = new ArrayList<String>();
    for (Role.Rule rule : role.rules()) {
      if (!rule.permit()) {
        denied.add(rule.pattern());
      } else if (rule.pattern().equals(EVERYTHING)) {
        String deny = anyOf(denied);
        return new JunosPatterns(anyOf(allowed), canSend(deny) ? deny : EVERYTHING);
      } else if (denied.isEmpty()) {
        allowed.add(rule.pattern());
        if (!canSend(anyOf(allowed))) {
          allowed.removeLast();
        }
      }
    }
    return new JunosPatterns(anyOf(allowed), EVERYTHING);
  }

  private static boolean canSend(String pattern) {
    return pattern.length() <= MAX_LENGTH && !NOT_POSIX.matcher(pattern).find();
  }

  private static String anyOf(List<String> patterns) {
    return patterns.isEmpty() ? "" : "^(" + String.join("|", patterns) + ")$";
  }
}
