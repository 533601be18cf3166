package latchkey.server.device.junos;

import java.util.List;
import latchkey.model.Names;
import latchkey.model.Rights;
import latchkey.model.Role;

/**
 * Roles as Junos takes them at a login. Junos never asks about a command, so these are all the
 * control there is. They never let through what the roles deny.
 *
 * @param unsentRules the numbers of the first role's rules that Junos cannot take as they are, so
 *     that it denies more than the role does
 */
public record JunosPatterns(
    List<String> allowCommands,
    List<String> denyCommands,
    List<String> allowConfiguration,
    List<String> denyConfiguration,
    List<Integer> unsentRules) {
  /** Juniper's enterprise number. */
  public static final int VENDOR = 2636;

  public static JunosPatterns of(Rights rights) {
    return of(rights.roles());
  }

  /** The role of highest privilege comes first. */
  public static JunosPatterns of(List<Role> roles) {
    return Translation.of(roles);
  }

  /** Whether the patterns let a command run. The template user's class may still refuse it. */
  public boolean lets(String command) {
    String text = Names.fold(command).strip().replaceAll(" +", " ");
    Branch path = Statements.pathIn(new Branch(text, List.of()));
    return lets(allowCommands, denyCommands, text)
        && (path == null || lets(allowConfiguration, denyConfiguration, path.start()));
  }

  JunosPatterns allowing(List<String> commands) {
    return new JunosPatterns(
        commands, denyCommands, allowConfiguration, denyConfiguration, unsentRules);
  }

  private static boolean lets(List<String> allow, List<String> deny, String text) {
    return Attributes.anyMatches(allow, text) || !Attributes.anyMatches(deny, text);
  }
}
