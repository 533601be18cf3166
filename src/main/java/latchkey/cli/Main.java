package latchkey.cli;

import java.nio.file.Path;

/** The entry point of every command. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    // Hundreds of processes may start at once, so their usual form needs no parser to be loaded.
    if (args.length == 3
        && args[1].equals("--config")
        && Commands.named(args[0]) instanceof ProcessCommands.Run process) {
      process.config = Path.of(args[2]);
      try {
        System.exit(process.call());
      } catch (Exception failure) {
        System.exit(Commands.report(failure));
      }
    }
    System.exit(Commands.parserFor(args).execute(args));
  }
}
