package latchkey.model;

import java.util.Locale;

/** A family of devices, and how its logins and commands are to be understood. */
public enum Platform {
  IOS(LineKind.OWN_PORT, true, Grammar.IOS),
  IOSXR(LineKind.SHARED, false, Grammar.IOSXR),
  NXOS(LineKind.SHARED, false, Grammar.NXOS),
  EOS(LineKind.SHARED, false, Grammar.EOS),
  JUNOS(LineKind.UNASKED, false, Grammar.JUNOS),
  LINUX(LineKind.SHARED, false, Grammar.LINUX);

  private final LineKind lineKind;
  private final boolean enforcesSessionTime;

  @SuppressWarnings("ImmutableEnumChecker") // its lists and patterns never change
  private final Grammar grammar;

  private final String label = name().toLowerCase(Locale.ROOT);

  Platform(LineKind lineKind, boolean enforcesSessionTime, Grammar grammar) {
    this.lineKind = lineKind;
    this.enforcesSessionTime = enforcesSessionTime;
    this.grammar = grammar;
  }

  public static Platform parse(String text) {
    for (Platform platform : values()) {
      if (platform.label.equals(Names.fold(text))) {
        return platform;
      }
    }
    throw Refused.invalid("A platform is one of ios, iosxr, nxos, eos, junos and linux.");
  }

  public String label() {
    return label;
  }

  /** The kind of line that a login over TACACS+ opens. */
  public LineKind lineKind() {
    return lineKind;
  }

  /** The most characters that a user name may have there, as far as is known. */
  public int longestUserName() {
    return switch (this) {
      case NXOS -> 28;
      case LINUX -> 32;
      case IOS, IOSXR, EOS, JUNOS -> Integer.MAX_VALUE;
    };
  }

  /** Whether the device ends a shell at the time-out in a TACACS+ exec reply. */
  public boolean enforcesSessionTime() {
    return enforcesSessionTime;
  }

  /** Whether the exec request comes before the login, to look the user up. */
  public boolean looksUpBeforeLogin() {
    return this == LINUX;
  }

  /**
   * Whether it is the user's own shell that asks about commands. It can name any remote address, or
   * not ask at all.
   */
  public boolean checksAreAdvice() {
    return this == LINUX;
  }

  /** Whether a semicolon starts another command. Elsewhere it may be part of a password. */
  public boolean chainsCommands() {
    return grammar.has(Grammar.Trait.CHAINS);
  }

  /** Whether signs need no spaces around them, as in a Unix shell. */
  public boolean hasUnixSigns() {
    return grammar.has(Grammar.Trait.UNIX_PIPES);
  }

  /** Whether a command that starts with a path is one program, whose arguments hold no signs. */
  public boolean sendsArgumentLists() {
    return grammar.has(Grammar.Trait.ARGUMENT_LISTS);
  }

  Grammar grammar() {
    return grammar;
  }
}
