package latchkey.cli;

import latchkey.api.Json;
import latchkey.server.audit.Redaction;
import picocli.CommandLine.Option;

/** The {@code --json} option, and the printing that it decides. */
final class Output {
  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  boolean isJson() {
    return json;
  }

  void report(Object value, String text) {
    System.out.println(json ? Json.pretty(value) : text);
  }

  /**
   * For output that comes in parts. Returns false once nobody reads it, or it cannot be written.
   */
  boolean print(CharSequence part) {
    return !System.out.append(part).checkError();
  }

  /** A warning may quote an argument, and that may be a key that was given in error. */
  void warn(String text) {
    System.err.println(Redaction.apply(text));
  }
}
