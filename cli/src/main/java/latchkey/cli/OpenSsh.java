package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the system's {@code ssh}, with {@code askpass.sh} to answer its questions.
 *
 * <p>The token goes through a named pipe in a private folder, so it is never in a file, a command
 * line or an environment, all of which a jump host's {@code ssh} would inherit.
 */
final class OpenSsh {
  /** The shell becomes ssh, and so can tell the script which process is the device's. */
  private static final String NOTE_PID_AND_RUN = "export LATCHKEY_SSH_PID=$$; exec ssh \"$@\"";

  private OpenSsh() {}

  /**
   * Returns ssh's exit status. Calls for the token at most once, when the device asks for it. If
   * that throws, ssh is ended before it sends any password, and this throws the same.
   */
  static int run(List<String> arguments, Callable<String> token) throws Exception {
    String temporary =
        requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir"));
    Path folder = Files.createTempDirectory(Path.of(temporary).toAbsolutePath(), "latchkey-ssh");
    Path askpass = folder.resolve("askpass");
    Path pipe = folder.resolve("token");
    for (Path path : List.of(folder, askpass, pipe, folder.resolve("asked"))) {
      path.toFile().deleteOnExit();
    }
    install(askpass);
    if (new ProcessBuilder("mkfifo", "-m", "600", pipe.toString()).inheritIO().start().waitFor()
        != 0) {
      throw new IOException("cannot make a pipe in " + temporary + ". Set TMPDIR to another place");
    }

    Process ssh = start(arguments, askpass);
    Runtime.getRuntime().addShutdownHook(new Thread(ssh::destroy));
    var failure = new AtomicReference<@Nullable Exception>();
    Thread.ofPlatform().daemon().start(() -> offer(token, pipe, ssh, failure::set));
    int status = ssh.waitFor();
    Exception noToken = failure.get();
    if (noToken != null) {
      throw noToken;
    }
    return status;
  }

  private static void install(Path askpass) throws IOException {
    try (InputStream script = requireNonNull(OpenSsh.class.getResourceAsStream("/askpass.sh"))) {
      Files.copy(script, askpass);
    }
    Files.setPosixFilePermissions(askpass, PosixFilePermissions.fromString("rwx------"));
    if (!Files.isExecutable(askpass)) {
      throw new IOException("cannot run " + askpass + ". Set TMPDIR to a place that allows it");
    }
  }

  private static Process start(List<String> arguments, Path askpass) throws IOException {
    var command = new ArrayList<>(List.of("/bin/sh", "-c", NOTE_PID_AND_RUN, "latchkey"));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).inheritIO();
    Map<String, String> environment = builder.environment();
    environment.remove("LATCHKEY_KEY");
    environment.put("LATCHKEY_OTHER_ASKPASS", environment.getOrDefault("SSH_ASKPASS", ""));
    environment.put("SSH_ASKPASS", askpass.toString());
    environment.put("SSH_ASKPASS_REQUIRE", "force");
    return builder.start();
  }

  /** Opening the pipe waits until the script reads it. */
  private static void offer(
      Callable<String> token, Path pipe, Process ssh, Consumer<Exception> onFailure) {
    try (OutputStream out = Files.newOutputStream(pipe, StandardOpenOption.WRITE)) {
      try {
        out.write((token.call() + "\n").getBytes(UTF_8));
      } catch (Exception failure) {
        onFailure.accept(failure);
        // Once the pipe closes, ssh would try an empty password.
        ssh.destroyForcibly();
        ssh.waitFor();
      }
    } catch (IOException | InterruptedException failure) {
      Commands.report(failure);
    }
  }
}
