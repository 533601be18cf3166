package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import latchkey.api.Json;
import latchkey.config.SecretFile;
import latchkey.model.Digest;
import tools.jackson.core.JacksonException;

/** Keeps what this admin was last shown of one cluster, beside the sign-in. */
record SeenFile(String what, String cluster) {
  /** A cluster is known by the certificate that signs its servers'. */
  static SeenFile ofCluster(String what, Path ca) throws IOException {
    return new SeenFile(what, Long.toHexString(Digest.of(Files.readAllBytes(ca)).high()));
  }

  /** Empty if nothing has been listed. */
  <S, T> Optional<T> read(Class<S> type, Function<S, T> content) throws IOException {
    try {
      S saved = Json.readReply(Files.readAllBytes(file()), type);
      return Optional.of(
          Optional.ofNullable(saved).map(content).orElseThrow(() -> new IOException(damaged())));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (JacksonException e) {
      throw new IOException(damaged(), e);
    }
  }

  void write(Object saved) throws IOException {
    Files.createDirectories(requireNonNull(file().getParent()));
    SecretFile.write(file(), Json.pretty(saved));
  }

  private Path file() {
    return SavedSignIn.file().resolveSibling("seen-" + what + "-" + cluster + ".json");
  }

  private String damaged() {
    return file() + " is damaged. Delete it, and list the lines again.";
  }
}
