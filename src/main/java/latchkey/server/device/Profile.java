package latchkey.server.device;

import java.util.Set;
import java.util.function.Predicate;
import latchkey.model.Platform;
import org.jspecify.annotations.Nullable;

/**
 * How one platform words its requests, and wants its replies worded.
 *
 * @param execService its own name for a shell; null if the device's owner may choose any
 * @param startCommand the command in a shell's start record, where most platforms send none
 * @param stopCommand the same in its stop record
 * @param terminalInRecords whether a record's remote address may be {@code ADDRESS@pts/N}
 */
record Profile(
    boolean passwordInStart,
    @Nullable String execService,
    Predicate<String> startCommand,
    Predicate<String> stopCommand,
    boolean terminalInRecords,
    Dialect dialect) {
  private static final String SHELL = "shell";
  private static final Predicate<String> NONE = String::isEmpty;

  /**
   * These start and stop on a user's port while the shell goes on (RFC 8907 §8.2, and its draft).
   */
  private static final Set<String> OTHER_SERVICES =
      Set.of("connection", "system", "tty-server", "tty-daemon", "firewall", "ppp", "slip", "arap");

  private static final Profile IOS = new Profile(false, SHELL, NONE, NONE, false, Dialect.CISCO);
  private static final Profile IOSXR = new Profile(true, SHELL, NONE, NONE, false, Dialect.CISCO);
  private static final Profile NXOS =
      new Profile(false, SHELL, NONE, Profile::isNexusLogout, true, Dialect.NEXUS);
  private static final Profile EOS = new Profile(false, SHELL, NONE, NONE, false, Dialect.ARISTA);
  private static final Profile JUNOS =
      new Profile(false, "junos-exec", "login"::equals, "logout"::equals, false, Dialect.JUNIPER);
  private static final Profile LINUX =
      new Profile(false, null, NONE, NONE, false, Dialect.STANDARD);

  static Profile of(Platform platform) {
    return switch (platform) {
      case IOS -> IOS;
      case IOSXR -> IOSXR;
      case NXOS -> NXOS;
      case EOS -> EOS;
      case JUNOS -> JUNOS;
      case LINUX -> LINUX;
    };
  }

  private static boolean isNexusLogout(String command) {
    return command.startsWith("shell terminated") && command.matches("[a-z ]*");
  }

  /** The remote address of an accounting record, as the login had it. */
  String addressInRecord(String remoteAddress) {
    int at = terminalInRecords ? remoteAddress.indexOf('@') : -1;
    return at < 0 ? remoteAddress : remoteAddress.substring(0, at);
  }

  /** Whether an authorization of this service is about a shell. Nothing else is permitted. */
  boolean authorizes(String service) {
    return execService == null || service.equals(SHELL) || service.equals(execService);
  }

  /** Whether a record can be a shell's. Devices name that service in many ways, or not at all. */
  boolean mayBeShellRecord(String service) {
    return execService == null || !OTHER_SERVICES.contains(service);
  }
}
