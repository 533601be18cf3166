package latchkey.cli;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which servers a command talks to. */
final class ServerOptions {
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

  Connection connect(@Nullable String key) throws IOException {
    return new Connection(servers(Optional.empty()), ca(Optional.empty()), key);
  }

  /** The variables that tell another run what these options told this one. */
  Map<String, String> asVariables() {
    var variables = new HashMap<String, String>();
    if (servers != null) {
      variables.put("LATCHKEY_SERVERS", String.join(",", servers));
    }
    if (ca != null) {
      variables.put("LATCHKEY_CA", ca.toAbsolutePath().toString());
    }
    return variables;
  }

  /** With these servers and this authority, unless the options name others. */
  Connection connectOr(List<URI> usual, Path usualCa, String key) throws IOException {
    return new Connection(
        servers == null ? usual : servers(Optional.empty()), ca == null ? usualCa : ca, key);
  }

  /** By default, to the servers that gave this sign-in. */
  Connection connectFor(SavedSignIn signIn) throws IOException {
    return new Connection(servers(Optional.of(signIn)), ca(Optional.of(signIn)), null);
  }

  private List<URI> servers(Optional<SavedSignIn> signIn) throws IOException {
    Optional<String> listed =
        servers != null ? Optional.of(String.join(",", servers)) : variable("LATCHKEY_SERVERS");
    return listed.isPresent()
        ? Stream.of(listed.get().split("[,\\s]+")).map(ServerOptions::url).toList()
        : lastLogin(signIn).servers();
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

  private Path ca(Optional<SavedSignIn> signIn) throws IOException {
    if (ca != null) {
      return ca;
    }
    Optional<String> named = variable("LATCHKEY_CA");
    return Path.of(named.isPresent() ? named.get() : lastLogin(signIn).ca());
  }

  static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name))
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  private static SavedSignIn lastLogin(Optional<SavedSignIn> signIn) throws IOException {
    return (signIn.isPresent() ? signIn : SavedSignIn.load())
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "not signed in, so no cluster is known. Give --server URL and --ca FILE, to this command or to: latchkey login USER"));
  }
}
