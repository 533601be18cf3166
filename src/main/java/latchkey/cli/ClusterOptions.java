package latchkey.cli;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.client.HttpsTransport;
import latchkey.lab.LabFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster a command talks to, and as whom. */
final class ClusterOptions {
  @Option(
      names = "--server",
      split = ",",
      paramLabel = "URL",
      description =
          "Servers to try, in order (default: LATCHKEY_SERVERS, or those of the last login).")
  private @Nullable List<String> servers;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description =
          "The PEM that signs their certificates (default: LATCHKEY_CA, or as at the last login).")
  private @Nullable Path ca;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description =
          "Sign in as a job, with the key in this file (default: the key in LATCHKEY_KEY, if set).")
  private @Nullable Path keyFile;

  @Option(
      names = "--lab",
      paramLabel = "DIR",
      description = "Use the servers and the keys of the lab in this folder.")
  private @Nullable Path labDir;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "With --lab: use only this region's servers.")
  private @Nullable String labRegion;

  Optional<LabFile> lab() {
    return Optional.ofNullable(labDir).map(dir -> LabFile.read(LabFile.in(dir)));
  }

  /** The job key that the caller gave, if any. */
  Optional<String> key() throws IOException {
    return keyFile != null ? Optional.of(Secrets.inFile(keyFile)) : variable("LATCHKEY_KEY");
  }

  /** Connects as the given key, or else as the lab's admin, or else as the last login. */
  Connection connect() throws IOException {
    return connect(LabFile::adminKey);
  }

  Connection connect(Function<LabFile, String> labKey) throws IOException {
    HttpsTransport.warmUp();
    Optional<LabFile> lab = lab();
    if (lab.isPresent()) {
      List<LabFile.Server> known =
          labRegion == null ? lab.get().servers() : lab.get().region(labRegion).servers();
      List<URI> urls = known.stream().map(server -> URI.create(server.api())).toList();
      return new Connection(
          urls, Path.of(lab.get().ca()), key().orElseGet(() -> labKey.apply(lab.get())));
    }
    if (labRegion != null) {
      throw new IllegalArgumentException("--region needs --lab");
    }
    return new Connection(servers(), ca(), key().orElse(null));
  }

  private List<URI> servers() throws IOException {
    Optional<String> listed =
        servers != null ? Optional.of(String.join(",", servers)) : variable("LATCHKEY_SERVERS");
    return listed.isPresent()
        ? Stream.of(listed.get().split("[,\\s]+")).map(ClusterOptions::url).toList()
        : lastLogin().servers();
  }

  private static URI url(String text) {
    try {
      var url = new URI(text);
      if ("https".equals(url.getScheme()) && url.getHost() != null) {
        return url;
      }
    } catch (URISyntaxException _) {
      // The message below helps more than the parser's.
    }
    throw new IllegalArgumentException("a server is written https://HOST:PORT, not " + text);
  }

  private Path ca() throws IOException {
    if (ca != null) {
      return ca;
    }
    Optional<String> named = variable("LATCHKEY_CA");
    return Path.of(named.isPresent() ? named.get() : lastLogin().ca());
  }

  private static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name))
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  private static SavedSignIn lastLogin() throws IOException {
    return SavedSignIn.load()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "not signed in, so no cluster is known. Give --server URL and --ca FILE, to this command or to: latchkey login USER"));
  }
}
