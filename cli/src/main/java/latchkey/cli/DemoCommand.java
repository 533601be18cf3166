package latchkey.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.Json;
import latchkey.lab.Folders;
import latchkey.lab.demo.Demo;
import latchkey.lab.demo.Narrator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code latchkey demo}. */
@Command(
    description = "Start three regions, show the main promises with checked answers, and stop.")
final class DemoCommand implements Callable<Integer> {
  @Option(names = "--json", description = "Report the steps as JSON.")
  private boolean json;

  record Report(boolean passed, List<Narrator.Step> steps) {}

  @Override
  public Integer call() throws IOException {
    var out = json ? new PrintStream(OutputStream.nullOutputStream()) : System.out;
    var narrator = new Narrator(out);
    Path dir = Files.createTempDirectory("latchkey-demo-");
    boolean passed = false;
    try {
      Demo.run(dir, narrator);
      passed = true;
      Folders.delete(dir);
      out.printf("%nEvery answer was right. To try it by hand: latchkey lab up --dir D%n");
      return 0;
    } finally {
      if (json) {
        System.out.println(Json.pretty(new Report(passed, narrator.steps())));
      }
      if (!passed) {
        System.err.println(
            "latchkey: the demo stopped early; its logs are in " + dir.resolve("logs"));
      }
    }
  }
}
