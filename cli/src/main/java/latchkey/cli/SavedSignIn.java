package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import latchkey.api.Json;
import latchkey.api.SignInReply;
import latchkey.config.SecretFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * What {@code latchkey login} leaves on disk, readable by its owner alone.
 *
 * @param job whether it was traded for a key. Earlier releases did not say
 * @param region the one that an emergency sign-in is for, and null for any other
 */
record SavedSignIn(
    int version,
    List<URI> servers,
    String ca,
    SignInReply signIn,
    @Nullable Boolean job,
    @Nullable String region) {
  private static final int VERSION = 1;

  static SavedSignIn of(
      List<URI> servers, Path ca, SignInReply signIn, boolean job, @Nullable String region) {
    return new SavedSignIn(VERSION, servers, ca.toAbsolutePath().toString(), signIn, job, region);
  }

  static Path file() {
    return folder().resolve("sign-in.json");
  }

  static Path folder() {
    String home = System.getenv("LATCHKEY_HOME");
    String userHome = requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    Path folder =
        home != null && !home.isEmpty() ? Path.of(home) : Path.of(userHome, ".config", "latchkey");
    return folder.toAbsolutePath();
  }

  /** Where a sign-in goes at its logout. All that it can still do is revoke itself. */
  static Path loggedOutFile() {
    return file().resolveSibling("logged-out.json");
  }

  static Optional<SavedSignIn> load() throws IOException {
    return load(file());
  }

  static Optional<SavedSignIn> load(Path file) throws IOException {
    try {
      SavedSignIn saved = Json.readReply(Files.readAllBytes(file), SavedSignIn.class);
      if (saved == null || saved.version() != VERSION) {
        throw new IOException(file + " is from another release. Delete it, and sign in again.");
      }
      return Optional.of(saved);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged. Delete it, and sign in again.", e);
    }
  }

  void save() throws IOException {
    Files.createDirectories(folder());
    SecretFile.write(file(), Json.pretty(this));
  }
}
