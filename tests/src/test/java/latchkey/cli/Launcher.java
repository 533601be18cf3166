package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs the packaged {@code latchkey} command in a process of its own, as a user would. */
public final class Launcher {
  public record Result(int status, String output) {}

  private Launcher() {}

  /** It goes round {@code ./latchkey}, which might rebuild the jar under the running tests. */
  public static ProcessBuilder command(Path temporaryDir, Object... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + absolute("src/main/resources/jvm/common.options"));
    command.add("@" + absolute("src/main/resources/jvm/command.options"));
    command.addAll(
        List.of("-Djava.io.tmpdir=" + temporaryDir, "-jar", absolute("target/latchkey.jar")));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("LATCHKEY_HOME", temporaryDir.resolve("latchkey-home").toString());
    return builder;
  }

  /** The same as words for a shell, to which arguments may be added. */
  public static String inShell(Path temporaryDir) {
    return command(temporaryDir).command().stream().collect(joining("' '", "'", "'"));
  }

  public static Result run(Path temporaryDir, Object... arguments)
      throws IOException, InterruptedException {
    return resultOf(command(temporaryDir, arguments).start());
  }

  public static Result resultOf(Process process) throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output);
  }

  /** The processes whose arguments name something in this folder. */
  static List<ProcessHandle> processesIn(Path dir) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(dir + "/"))
        .toList();
  }

  private static String absolute(String path) {
    return Path.of(path).toAbsolutePath().toString();
  }
}
