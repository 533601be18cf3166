package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import latchkey.api.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the printing that it decides. */
final class Output {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  boolean isJson() {
    return json;
  }

  void report(Object value, String text) {
    requireNonNull(command).commandLine().getOut().println(json ? Json.pretty(value) : text);
  }

  /**
   * For output that comes in parts. Returns false once nobody reads it, or it cannot be written.
   */
  boolean print(CharSequence part) {
    PrintWriter out = requireNonNull(command).commandLine().getOut();
    out.append(part);
    return !out.checkError() && !System.out.checkError();
  }

  void warn(String text) {
    requireNonNull(command).commandLine().getErr().println(text);
  }
}
