package latchkey.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.lab.InLab;
import org.jspecify.annotations.Nullable;

/** The entry point of every command. */
public final class Main {
  private static final int BAD_USAGE = 2;
  private static final int FILE_TYPE = 0xF000;
  private static final int PIPE = 0x1000;

  /** Outside a UTF-8 locale, every letter beyond ASCII has become this one. */
  private static final String UNREADABLE = "\uFFFD";

  /** Their exit status says whether the change was saved, which lost output does not alter. */
  private static final Set<String> CHANGES =
      Set.of("revoke", "lock", "unlock", "apply", "revert", "reseal", "logout", "enrol");

  private Main() {}

  public static void main(String[] args) {
    Terminal.guard();
    for (int at = 0; at < args.length; at++) {
      // A reason is only a note, and must not stand in the way of a revocation.
      boolean reason =
          (at > 0 && args[at - 1].equals("--reason")) || args[at].startsWith("--reason=");
      if (reason && args[at].contains(UNREADABLE)) {
        args[at] = asUtf8(args, at);
      }
      if (args[at].contains(UNREADABLE)) {
        System.err.println("latchkey: " + Secrets.NOT_UTF_8);
        if (!reason) {
          System.exit(BAD_USAGE);
        }
      }
    }
    int status = run(args);
    if (status == 0 && System.out.checkError() && !printsToAPipe()) {
      System.err.println("latchkey: the output could not be written in full");
      boolean dry = Stream.of(args).anyMatch(it -> it.matches("--dry-run(=true)?"));
      status = args.length > 0 && CHANGES.contains(args[0]) && !dry ? 0 : 1;
    }
    System.exit(status);
  }

  /** Reads an argument again from the bytes that this process was given, if it can. */
  private static String asUtf8(String[] args, int at) {
    try {
      String[] all = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1).split("\0", -1);
      int place = all.length - 1 - args.length + at;
      byte[] bytes = place < 0 ? new byte[0] : all[place].getBytes(ISO_8859_1);
      return new String(bytes, US_ASCII).equals(args[at]) ? new String(bytes, UTF_8) : args[at];
    } catch (IOException _) {
      return args[at];
    }
  }

  /** A pipe fails only once its reader, such as {@code head}, has had enough. */
  private static boolean printsToAPipe() {
    try {
      return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE) == PIPE;
    } catch (IOException _) {
      return false;
    }
  }

  static int run(String... args) {
    Callable<Integer> command = usualForm(args);
    if (command == null) {
      return Commands.parserFor(args).execute(args);
    }
    try {
      return command.call();
    } catch (Exception failure) {
      return Commands.report(failure);
    }
  }

  /**
   * Loading the parser costs more than all the rest of a start. Hundreds of processes may start at
   * once, and an engineer waits for each token and each list of access, so their usual forms do
   * without it.
   */
  private static @Nullable Callable<Integer> usualForm(String[] args) {
    if (args.length == 2 && args[0].equals("token") && !args[1].startsWith("-")) {
      return () -> TokenCommand.printFor(args[1]);
    }
    if (args.length == 1 && args[0].equals("access")) {
      return new AccessCommand();
    }
    if (args.length == 2 && args[0].equals("access") && !args[1].startsWith("-")) {
      return AccessCommand.about(args[1]);
    }
    if (args.length == 3
        && args[1].equals("--config")
        && Commands.named(args[0]) instanceof ProcessCommands.Run process) {
      if (System.getProperty(InLab.FOLDER) != null) {
        InLab.obeyHandicaps();
      }
      process.config = Path.of(args[2]);
      return process;
    }
    return null;
  }
}
