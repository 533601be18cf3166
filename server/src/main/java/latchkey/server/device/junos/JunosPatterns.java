package latchkey.server.device.junos;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import latchkey.model.Names;
import latchkey.model.platforms.ReplyAttributes;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;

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

  private static final Pattern NAMES = Pattern.compile("(allow|deny)-(commands|configuration)");
  private static final Set<Integer> TYPES = Set.of(2, 3, 4, 5);

  /** Less any such patterns. An allow among a role's own attributes would beat its denies. */
  public static ReplyAttributes without(ReplyAttributes attributes) {
    return new ReplyAttributes(
        attributes.tacacs().stream().filter(it -> !NAMES.matcher(it.name()).lookingAt()).toList(),
        attributes.radius().stream()
            .filter(it -> it.vendor() != VENDOR || !TYPES.contains(it.type()))
            .toList());
  }

  public static JunosPatterns of(Rights rights) {
    return of(rights.rolesUnderVetoes());
  }

  /** The role of highest privilege comes first. */
  public static JunosPatterns of(List<Role> roles) {
    return Translation.of(roles);
  }

  /** Whether the role may use NETCONF and see the configuration, though it may change nothing. */
  public static boolean wouldGainByNetconf(Role role) {
    return Translation.wouldGainByAProtocol(role);
  }

  /** A command that Junos lets the lower role run, but not a user who has the higher one too. */
  public static Optional<String> lostCommand(Role higher, Role lower) {
    return Translation.lostCommand(higher, lower);
  }

  /** Whether the patterns let a command run. The template user's class may still refuse it. */
  public boolean lets(String command) {
    return commands().test(command);
  }

  /** The same for many commands. */
  Predicate<String> commands() {
    Predicate<String> lines = letting(allowCommands, denyCommands);
    Predicate<String> paths = letting(allowConfiguration, denyConfiguration);
    return command -> {
      String text = Names.fold(command).strip().replaceAll(" +", " ");
      Branch path = Statements.pathIn(new Branch(text, List.of()));
      return lines.test(text) && (path == null || paths.test(path.start()));
    };
  }

  JunosPatterns withCommands(List<String> allowed, List<String> denied) {
    return new JunosPatterns(allowed, denied, allowConfiguration, denyConfiguration, unsentRules);
  }

  private static Predicate<String> letting(List<String> allow, List<String> deny) {
    return Attributes.anyOf(allow).or(Attributes.anyOf(deny).negate());
  }
}
