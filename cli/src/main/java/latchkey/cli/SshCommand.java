package latchkey.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.TokenReply;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey ssh}. */
@Command(
    description = "Run OpenSSH, and answer the device's password prompt with a fresh token.",
    footer = "%nExits as ssh does, or with 1 if there is no token to be had.")
final class SshCommand implements Callable<Integer> {
  /** After this long, say at a question about a host key, the first token may be near its end. */
  private static final Duration FRESH = Duration.ofSeconds(5);

  /** One login for one token: no shared connection, and no keys to use up the device's tries. */
  private static final List<String> DEFAULTS =
      List.of(
          "PreferredAuthentications=keyboard-interactive,password",
          "KbdInteractiveAuthentication=yes",
          "PasswordAuthentication=yes",
          "NumberOfPasswordPrompts=1",
          "BatchMode=no",
          "ControlPath=none");

  @Parameters(
      index = "0",
      paramLabel = "DEVICE",
      description = "The device's name, which ssh looks up in its configuration and in DNS.")
  private String device = "";

  @Parameters(index = "1..*", paramLabel = "COMMAND", description = "After --, what to run there.")
  private List<String> command = new ArrayList<>();

  @Option(
      names = "-o",
      paramLabel = "OPTION",
      description = "An option for ssh, such as HostName=192.0.2.7, Port=2222 or ProxyJump=HOST.")
  private List<String> options = new ArrayList<>();

  @Option(names = "-F", paramLabel = "FILE", description = "Another configuration file for ssh.")
  private @Nullable String configFile;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  /** The name to log in under is no longer the one that ssh has given the device. */
  private static final class Renamed extends Exception {}

  @Override
  public Integer call() throws Exception {
    try (Connection connection = cluster.connect(TokenCommand::firstJobKey)) {
      while (true) {
        try {
          return logIn(connection);
        } catch (Renamed _) {
          System.err.println("latchkey: your login name there has changed. Connecting again.");
        }
      }
    }
  }

  private int logIn(Connection connection) throws Exception {
    // Minted before ssh starts, so that a refusal is told plainly and troubles no device.
    TokenReply first = connection.mint(device);
    long mintedAt = System.nanoTime();
    return OpenSsh.run(
        arguments(first.user()),
        () -> {
          TokenReply fresh =
              System.nanoTime() - mintedAt < FRESH.toNanos() ? first : connection.mint(device);
          if (!fresh.user().equals(first.user())) {
            throw new Renamed();
          }
          return fresh.token();
        });
  }

  /** Where an option is given twice, ssh takes the first. */
  private List<String> arguments(String user) {
    var arguments = new ArrayList<>(List.of("-l", user));
    if (configFile != null) {
      arguments.addAll(List.of("-F", configFile));
    }
    options.forEach(option -> arguments.addAll(List.of("-o", option)));
    DEFAULTS.forEach(option -> arguments.addAll(List.of("-o", option)));
    arguments.addAll(List.of("--", device));
    arguments.addAll(command);
    return arguments;
  }
}
