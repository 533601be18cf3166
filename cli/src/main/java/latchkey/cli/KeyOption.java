package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The job's key that a command was given. One that cannot be had never counts as none. */
final class KeyOption {
  /** Where {@code latchkey ssh} offers its key to the runs that ssh starts for jump hosts. */
  static final String PIPE_VARIABLE = "LATCHKEY_KEY_PIPE";

  private static final int PIPE_WAIT_S = 10;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description =
          "Act as the job whose key is in this file (default: the key in LATCHKEY_KEY, if set).")
  private @Nullable Path file;

  private @Nullable String key;

  /** It is read once, since its file may be a pipe. */
  Optional<String> get() throws IOException {
    if (key == null) {
      key = read();
    }
    return Optional.ofNullable(key);
  }

  private @Nullable String read() throws IOException {
    if (file != null) {
      return Secrets.inFile(file);
    }
    String given = System.getenv("LATCHKEY_KEY");
    if (given == null) {
      String pipe = System.getenv(PIPE_VARIABLE);
      return pipe == null ? null : offeredAt(Path.of(pipe));
    }
    if (given.isBlank()) {
      throw new IllegalArgumentException(
          "LATCHKEY_KEY is blank. Set it to a job's key, or unset it to use the last login");
    }
    return given.strip();
  }

  private static String offeredAt(Path pipe) throws IOException {
    var line = new FutureTask<>(() -> lineOf(pipe));
    Thread.ofPlatform().daemon().start(line);
    try {
      return line.get(PIPE_WAIT_S, TimeUnit.SECONDS);
    } catch (ExecutionException | InterruptedException | TimeoutException e) {
      throw new IOException("the `latchkey ssh` that started this run no longer offers its key", e);
    }
  }

  /** Takes no byte of the next reader's line. */
  private static String lineOf(Path pipe) throws IOException {
    var line = new ByteArrayOutputStream();
    try (var in = new DataInputStream(Files.newInputStream(pipe))) {
      for (byte next = in.readByte(); next != '\n'; next = in.readByte()) {
        line.write(next);
      }
    }
    return line.toString(UTF_8);
  }
}
