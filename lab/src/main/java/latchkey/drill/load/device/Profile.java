package latchkey.drill.load.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.drill.history.Session.Protocol;
import latchkey.tacacs.Arguments;

/**
 * How each platform speaks TACACS+. This is written from the devices' side, apart from the broker's
 * own profiles, so that a mistake in those shows.
 */
enum Profile {
  IOS(Protocol.TACACS_ASCII, 0.55, "tty%d", "service=shell cmd*"),
  IOSXR(Protocol.TACACS_ASCII, 0.15, "/dev/vty%d", "service=shell cmd*"),
  EOS(Protocol.TACACS_ASCII, 0.20, "vty%d", "service=shell cmd*"),
  JUNOS(Protocol.TACACS_ASCII, 0.10, "", "service=junos-exec"),
  NXOS(Protocol.TACACS_PAP, 0.90, "0", "service=shell cmd= shell:roles*"),
  LINUX(Protocol.TACACS_PAP, 0.10, "pts/%d", "service=shell cmd=");

  private static final int MOST_ARGUMENT_BYTES = 255;
  private static final Pattern SHELL_WORD =
      Pattern.compile("\\G *+((?:\"[^\"]*+\"|'[^']*+'|(?!\\$\\()[^ ;&|`<>])++)");

  final Protocol protocol;

  /** Of the sessions that use its protocol. */
  final double share;

  private final String portForm;
  private final String exec;

  Profile(Protocol protocol, double share, String portForm, String exec) {
    this.protocol = protocol;
    this.share = share;
    this.portForm = portForm;
    this.exec = exec;
  }

  static Profile of(String platform) {
    return Stream.of(values())
        .filter(profile -> profile.label().equals(platform))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("a drill knows no platform " + platform));
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether it asks about commands, and cannot say which of a user's shells is asking. */
  boolean sharesLines() {
    return this != IOS && this != JUNOS;
  }

  /** The port of everything after the login, on the terminal with this number. */
  String port(int terminal) {
    return portForm.replace("%d", Integer.toString(terminal));
  }

  String loginPort(int terminal) {
    return switch (this) {
      case EOS -> "ssh";
      case LINUX -> "UNK";
      default -> port(terminal);
    };
  }

  Arguments exec() {
    return Arguments.of(exec.split(" ", -1));
  }

  /** Whether the device would open a shell of this privilege on an exec reply with these. */
  boolean accepts(Arguments reply, int privilege) {
    boolean level = Integer.toString(privilege).equals(reply.first("priv-lvl"));
    return switch (this) {
      case IOS -> level && !has(reply, "shell:roles");
      case EOS -> level && reply.all().stream().noneMatch(it -> it.startsWith("shell:roles="));
      case IOSXR -> level || has(reply, "task");
      case NXOS -> has(reply, "shell:roles");
      case JUNOS -> has(reply, "local-user-name");
      case LINUX -> level;
    };
  }

  private static boolean has(Arguments arguments, String name) {
    return arguments.all().stream()
        .anyMatch(it -> it.startsWith(name + "=") || it.startsWith(name + "*"));
  }

  /** The arguments with which the device asks about a command line. */
  Arguments command(String line) {
    String typed = line.replaceFirst("(?i)(?<=\\S) +<cr> *$", "");
    return command(
        this == LINUX
            ? firstProgramOf(typed)
            : Stream.of(typed.split(" ", -1)).filter(word -> !word.isEmpty()).toList());
  }

  /** A shell keeps signs and quotes to itself. The drill leaves out a line's further programs. */
  private static List<String> firstProgramOf(String line) {
    var words = new ArrayList<String>();
    for (Matcher word = SHELL_WORD.matcher(line); word.find(); ) {
      words.add(word.group(1).replaceAll("\"([^\"]*)\"|'([^']*)'", "$1$2"));
    }
    return words.isEmpty() ? List.of("true") : words;
  }

  private Arguments command(List<String> words) {
    if (this == LINUX && words.size() > 1 && words.getFirst().matches("(?i)do(-exec)?")) {
      // A shell has no configuration mode to step out of, and /usr/bin/do would be another program.
      return command(words.subList(1, words.size()));
    }
    String program = words.getFirst();
    if (this == IOS && program.equals("do")) {
      program = "do-exec";
    } else if (this == LINUX && !program.startsWith("/")) {
      program = "/usr/bin/" + program;
    }
    var arguments =
        new ArrayList<>(List.of("service=shell", cutTo(MOST_ARGUMENT_BYTES, "cmd=" + program)));
    words.stream()
        .skip(1)
        .forEach(word -> arguments.add(cutTo(MOST_ARGUMENT_BYTES, "cmd-arg=" + word)));
    if (this != LINUX) {
      arguments.add(this == IOSXR ? "cmd-arg=" : "cmd-arg=<cr>");
    }
    return new Arguments(List.copyOf(arguments));
  }

  /** The argument that names a command line in its accounting record, cut to fit. */
  static String recorded(String line) {
    String end = " <cr>";
    return cutTo(MOST_ARGUMENT_BYTES - end.length(), "cmd=" + line) + end;
  }

  private static String cutTo(int bytes, String text) {
    var kept = CharBuffer.wrap(text);
    UTF_8.newEncoder().encode(kept, ByteBuffer.allocate(bytes), true);
    return text.substring(0, kept.position());
  }
}
