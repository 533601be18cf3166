package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  /**
   * The shell becomes ssh, and so can tell the script which process is the device's. To reach a
   * jump host, ssh runs the program that it believes itself to be, so it is told that it is ours.
   */
  private static final String NOTE_PID_AND_RUN =
      "export LATCHKEY_SSH_PID=$$; exec -a \"$1\" ssh \"${@:2}\"";

  /** The status with which ssh says that it could not log in. */
  private static final int FAILED = 255;

  /** How {@code latchkey ssh} is run for a jump host. With no job's key, that is empty. */
  record Jump(List<String> options, Map<String, String> variables, String key) {
    @Override
    public String toString() {
      return "Jump" + options;
    }
  }

  private OpenSsh() {}

  /**
   * Returns ssh's exit status. Calls for the token at most once, when the device asks for it. If
   * that throws, ssh is ended before it sends any password, and this throws the same. With no
   * token, the user is asked. In a batch, the user is asked nothing.
   */
  static int run(
      List<String> arguments, boolean isBatch, Jump jump, @Nullable Callable<String> token)
      throws Exception {
    var folder = new ScriptFolder();
    folder.reserve("asked");
    Path gaveUp = folder.reserve("gave-up");
    Path tokenPipe = token == null ? null : folder.pipe("token");
    Path askpass = folder.script("askpass", askpassScript());
    ProcessBuilder command = command(arguments, askpass, folder.latchkeySsh(jump.options()));
    command.environment().put("LATCHKEY_SSH_BATCH", isBatch ? "yes" : "");
    // A ProxyCommand has its own options, and would take the key to the last login's servers.
    command.environment().putAll(jump.variables());
    if (!jump.key().isEmpty()) {
      Path keyPipe = folder.pipe("key");
      command.environment().put(KeyOption.PIPE_VARIABLE, keyPipe.toString());
      Thread.ofPlatform().daemon().start(() -> offerToEachReader(jump.key(), keyPipe));
    }
    Process ssh = command.start();
    Runtime.getRuntime().addShutdownHook(new Thread(ssh::destroy));
    var failure = new AtomicReference<@Nullable Exception>();
    if (token != null && tokenPipe != null) {
      Thread.ofPlatform().daemon().start(() -> offer(token, tokenPipe, ssh, failure::set));
    }
    int status = ssh.waitFor();
    Exception noToken = failure.get();
    if (noToken != null) {
      throw noToken;
    }
    return Files.exists(gaveUp) ? FAILED : status;
  }

  private static String askpassScript() throws IOException {
    try (InputStream script = requireNonNull(OpenSsh.class.getResourceAsStream("/askpass.sh"))) {
      return new String(script.readAllBytes(), UTF_8);
    }
  }

  private static ProcessBuilder command(List<String> arguments, Path askpass, Path jump) {
    // ssh puts its own name in a shell command unquoted.
    String name = jump.toString().matches("[\\w/.+-]+") ? jump.toString() : "ssh";
    // Without --norc, bash reads ~/.bashrc when its input is a socket, as under scp.
    var command =
        new ArrayList<>(List.of("bash", "--norc", "-c", NOTE_PID_AND_RUN, "latchkey", name));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).inheritIO();
    Map<String, String> environment = builder.environment();
    environment.remove("LATCHKEY_KEY");
    String other = environment.getOrDefault("SSH_ASKPASS", "");
    // A jump host's run inherits the outer run's script, and with it the name of the user's own.
    if (!other.equals(environment.get("LATCHKEY_ASKPASS"))) {
      environment.put("LATCHKEY_OTHER_ASKPASS", other);
    }
    environment.put("LATCHKEY_ASKPASS", askpass.toString());
    environment.put("SSH_ASKPASS", askpass.toString());
    environment.put("SSH_ASKPASS_REQUIRE", "force");
    return builder;
  }

  /** Keeps the pipe full of whole lines. Holding both of its ends, it never loses its reader. */
  private static void offerToEachReader(String key, Path pipe) {
    try (var channel = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      while (channel.isOpen()) {
        channel.write(UTF_8.encode(key + "\n"));
      }
    } catch (IOException failure) {
      Commands.report(failure);
    }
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
