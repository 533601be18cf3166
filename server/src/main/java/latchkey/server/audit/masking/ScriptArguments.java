package latchkey.server.audit.masking;

import static latchkey.server.audit.masking.MaskedCommand.setOf;

import java.util.Set;
import latchkey.model.commands.FixedPattern;

/**
 * Hides the arguments of a script, or of a program that no rule knows, that are {@link
 * PasswordShape spelt like passwords}. Nothing says which of them such a program takes for one.
 */
final class ScriptArguments {
  static final String EXTENSIONS = "sh|bash|py|pl|rb|exp|expect|tcl|slax|js|php|ps1";

  /** A text without this runs no program. */
  static final FixedPattern CLUE =
      FixedPattern.of(
          "(?is)(?:.*[^a-z0-9])?/|.*(?:\\.(?:%s)|(?:sh|sudo)[^a-z0-9])".formatted(EXTENSIONS));

  private static final FixedPattern SCRIPT =
      FixedPattern.of(".+\\.(?:%s)|[.~]/.+".formatted(EXTENSIONS));

  /** With one slash it is a command of SR OS or RouterOS. */
  private static final FixedPattern PATH = FixedPattern.of("/[^/]+/.+");

  /** Of the one-letter options, only the usual one for a password is taken to have a value. */
  private static final FixedPattern OPTION_WITH_A_VALUE =
      FixedPattern.of("(?:-[pP]|--[\\w-]+=|/\\w+:).+");

  private static final Set<String> RUNNING_ANOTHER = setOf("sh bash dash zsh sudo");

  /** Their arguments are the names of things, and no secret by its place alone. */
  private static final Set<String> TAKING_NAMES =
      setOf(
          """
          apt apt-get arp arping awk bridge cd chgrp cut date dd df diff dig dmesg docker dpkg du \
          ethtool file git gzip host hostname id ifconfig ip iptables ip6tables journalctl kill \
          killall kubectl ln md5sum mkdir more mount nano nc nft nslookup ping ping6 openssl pkill ps rmdir \
          route rpm rsync sed service sftp sha256sum sonic-clear sonic-installer sort stat \
          supervisorctl sysctl systemctl tar tc tcpdump tee telnet touch traceroute umount userdel \
          wc which yum\
          """);

  private ScriptArguments() {}

  /** {@code inAShell} says that even a bare name is a program's. */
  static void hideIn(MaskedCommand command, boolean inAShell) {
    for (int at = firstUnknownProgram(command, inAShell) + 1; at < command.size(); at++) {
      if (!command.isRedirect(at)
          && !command.word(at - 1).endsWith(">")
          && !command.startsALine(at)
          && !command.isHidden(at)
          && !command.hidden().get(command.words().get(at).start())
          && !command.word(at).contains(MaskedCommand.MASK)) {
        hideIfSpeltSo(command, at);
      }
    }
  }

  private static void hideIfSpeltSo(MaskedCommand command, int at) {
    String typed = command.asTyped(at);
    if (PasswordShape.fits(typed)) {
      command.hide(at);
    } else if (OPTION_WITH_A_VALUE.matches(typed)) {
      int valueAt =
          typed.startsWith("--")
              ? typed.indexOf('=') + 1
              : typed.startsWith("/") ? typed.indexOf(':') + 1 : 2;
      if (PasswordShape.fits(typed.substring(valueAt))) {
        command.hideFrom(at, valueAt);
      }
    }
  }

  /** Its place, or the command's end. */
  private static int firstUnknownProgram(MaskedCommand command, boolean inAShell) {
    int at = 0;
    boolean isRun = inAShell;
    while (RUNNING_ANOTHER.contains(command.name(at))
        || ProgramSecrets.WRAPPERS.contains(command.name(at))
        || (at == 0 && command.word(0).equals("run"))
        || (isRun && ProgramSecrets.isForAWrapper(command.word(at)))) {
      isRun |= RUNNING_ANOTHER.contains(command.name(at)) || PATH.matches(command.word(at));
      at += command.word(at).equals("-u") ? 2 : 1;
    }
    String program = command.name(at);
    if ((isRun || PATH.matches(command.word(at)))
        && !TAKING_NAMES.contains(program)
        && !ProgramSecrets.knows(program)) {
      return at;
    }
    boolean takesFiles = ProgramSecrets.takesOnlyNames(program);
    while (at < command.size() && (takesFiles || !SCRIPT.matches(command.word(at)))) {
      at++;
    }
    return at;
  }
}
