package latchkey.model.platforms;

import java.util.List;
import latchkey.model.Names;
import latchkey.model.Refused;
import latchkey.model.estate.Place;
import latchkey.model.names.LoginName;
import latchkey.wire.Enumerated;

/**
 * The part of a {@link PlatformProfile} that decides how shells are counted and named.
 *
 * <p>Each device and each {@link Place} holds it by value. So a shell is always judged by the rules
 * that it was opened under, and other rules under the same label are another platform, to which a
 * device comes only by a hand-over.
 *
 * @param lineKind the kind of line that a login over TACACS+ opens
 * @param looksUpBeforeLogin the exec request comes before the login, to look the user up
 * @param checksAreAdvice it is the user's own shell that asks about commands. It can name any
 *     remote address, or not ask at all
 * @param longestUserName the most characters that a user name may have there, as far as is known
 */
@Enumerated(
    constants = {"IOS", "IOSXR", "NXOS", "EOS", "JUNOS", "LINUX"},
    othersSince = 3)
public record Platform(
    String label,
    LineKind lineKind,
    boolean looksUpBeforeLogin,
    boolean checksAreAdvice,
    int longestUserName,
    LoginName.Spelling spelling) {
  /** All that TACACS+ can carry. */
  public static final int ANY_USER_NAME = 255;

  /** An abbreviated name with a number of two digits fits in this. */
  private static final int SHORTEST_USER_NAME_LIMIT = 16;

  public static final Platform IOS = plain("ios", LineKind.OWN_PORT, ANY_USER_NAME);
  public static final Platform IOSXR = plain("iosxr", LineKind.SHARED, ANY_USER_NAME);
  public static final Platform NXOS = plain("nxos", LineKind.SHARED, 28);
  public static final Platform EOS = plain("eos", LineKind.SHARED, ANY_USER_NAME);
  public static final Platform JUNOS = plain("junos", LineKind.UNASKED, ANY_USER_NAME);
  public static final Platform LINUX =
      new Platform("linux", LineKind.SHARED, true, true, 32, LoginName.Spelling.DOT);

  /** Those that every feature level has. */
  public static final List<Platform> FIRST_SIX = List.of(IOS, IOSXR, NXOS, EOS, JUNOS, LINUX);

  public Platform {
    label = Names.label("platform", label);
    if (longestUserName < SHORTEST_USER_NAME_LIMIT || longestUserName > ANY_USER_NAME) {
      throw Refused.invalid(
          "'longest_user_name' is %d to %d.".formatted(SHORTEST_USER_NAME_LIMIT, ANY_USER_NAME));
    }
    if ((checksAreAdvice || looksUpBeforeLogin) && lineKind == LineKind.OWN_PORT) {
      throw Refused.invalid(
          "'checks_are_advice' and 'looks_up_before_login' do not go with 'line: own_port'. Use 'shared'.");
    }
  }

  /** One that asks for a shell after the login, and takes a {@code +} in a name. */
  public static Platform plain(String label, LineKind lineKind, int longestUserName) {
    return new Platform(label, lineKind, false, false, longestUserName, LoginName.Spelling.PLUS);
  }

  /**
   * Whether the device ends a shell at the time-out in a TACACS+ exec reply. A profile with ports
   * of its own must send one, and on other lines nothing relies on it.
   */
  public boolean enforcesSessionTime() {
    return lineKind == LineKind.OWN_PORT;
  }

  /**
   * An unasked line has no bars, so if such a device does ask, a new login would revive a revoked
   * shell.
   */
  public boolean mayAskAboutCommands() {
    return lineKind != LineKind.UNASKED;
  }

  /** A stock {@code sshd} refuses every name with a tag. */
  public boolean takesOnlyItsOwnAccounts() {
    return label.equals(ShippedPlatforms.LINUX_RADIUS.name());
  }

  @Override
  public String toString() {
    return label;
  }
}
