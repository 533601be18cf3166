package latchkey.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import latchkey.lab.InLab;
import org.jspecify.annotations.Nullable;

/** The entry point of every command. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Terminal.guard();
    System.exit(run(args));
  }

  private static int run(String... args) {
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
      InLab.obeyHandicaps();
      process.config = Path.of(args[2]);
      return process;
    }
    return null;
  }
}
