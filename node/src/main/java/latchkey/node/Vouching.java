package latchkey.node;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import latchkey.linux.DurableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries an operator's word that a disk was not restored to the member that runs on it.
 *
 * <p>It goes through the data directory, since nobody can sign in with a code while the directory
 * has no majority. It holds for the present run alone: unlike an option, it cannot be left behind
 * until the day when the disk really is restored.
 */
public record Vouching(Path dataDir) {
  private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);
  private static final int MAX_REASON_CHARACTERS = 1000;
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** The operator's side. Returns once the member has taken the word, and else throws. */
  public void give(String operator, String reason) throws IOException, InterruptedException {
    if (reason.isBlank() || reason.length() > MAX_REASON_CHARACTERS) {
      throw new IllegalArgumentException(
          "give a reason of 1 to " + MAX_REASON_CHARACTERS + " characters, for the audit log");
    }
    clear();
    try {
      hand(word(), operator + "\n" + reason);
      for (long left = PATIENCE.dividedBy(PERIOD); left > 0 && !Files.exists(answer()); left--) {
        Thread.sleep(PERIOD);
      }
      String refusal =
          Files.exists(answer())
              ? Files.readString(answer())
              : "no member that waits for a floor answered in " + dataDir + ". See its log";
      if (!refusal.isEmpty()) {
        throw new IllegalStateException(refusal);
      }
    } finally {
      clear();
    }
  }

  /** A member calls this as it starts, so that no word from a backup counts. */
  void clear() throws IOException {
    Files.deleteIfExists(word());
    Files.deleteIfExists(answer());
  }

  /** The member's side. If a word has come, {@code take} gets its operator and reason. */
  void look(BiFunction<String, String, CompletableFuture<Void>> take) {
    try {
      if (Files.exists(word())) {
        String[] parts = Files.readString(word()).split("\n", 2);
        Files.delete(word());
        if (parts.length == 2) {
          take.apply(parts[0], parts[1])
              .thenApply(_ -> "")
              .exceptionally(
                  failure ->
                      String.valueOf(requireNonNullElse(failure.getCause(), failure).getMessage()))
              .thenAccept(this::reply);
        }
      }
    } catch (IOException e) {
      LOG.warn("An operator's word could not be read: {}", e.toString());
    }
  }

  private void reply(String refusal) {
    try {
      hand(answer(), refusal);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The two sides may be different users. The data directory itself keeps all others out. */
  private static void hand(Path file, String text) throws IOException {
    Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".draft"), text);
    Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
    DurableFile.rename(draft, file);
  }

  private Path word() {
    return dataDir.resolve("vouch");
  }

  private Path answer() {
    return dataDir.resolve("vouch-answer");
  }
}
