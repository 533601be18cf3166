package latchkey.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import latchkey.api.TokenReply;
import latchkey.client.ProblemException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code latchkey ssh}. */
@Command(
    description = "Run OpenSSH, and answer the device's password prompt with a fresh token.",
    customSynopsis = "latchkey ssh [OPTION...] [USER@]DEVICE [COMMAND...]",
    footer = {
      "%nIt also takes the options of ssh, such as -p, -t, -L and -J.",
      "Exits as ssh does, or with 1 if there is no token to be had."
    },
    preprocessor = OpenSshCommand.Splitter.class)
final class SshCommand extends OpenSshCommand {
  static final String AS_JUMP_HOST = "--as-jump-host";

  /** With these, a mint says that the caller has some other way into a jump host, if any. */
  private static final Set<String> NOT_BY_TOKEN = Set.of("invalid", "no_role");

  /** After this long, say at a question about a host key, the first token may be near its end. */
  private static final Duration FRESH = Duration.ofSeconds(5);

  /** One login for one token: no shared connection, and no keys to use up the device's tries. */
  private static final List<String> DEFAULTS =
      List.of(
          "PreferredAuthentications=keyboard-interactive,password",
          "KbdInteractiveAuthentication=yes",
          "PasswordAuthentication=yes",
          "NumberOfPasswordPrompts=1",
          "ControlPath=none");

  private static final int MOST_CONNECTIONS = 3;

  @Option(names = AS_JUMP_HOST, hidden = true)
  private boolean isJumpHost;

  SshCommand() {
    super(SshWords.Program.SSH);
  }

  /** The name to log in under is no longer the one that ssh has given the device. */
  private static final class Renamed extends Exception {}

  @Override
  public Integer call() throws Exception {
    try (Connection connection = cluster.connect(TokenCommand::firstJobKey)) {
      for (int connections = 1; ; connections++) {
        try {
          return logIn(connection);
        } catch (Renamed _) {
          if (connections == MOST_CONNECTIONS) {
            throw new IllegalStateException(
                "your login name there keeps changing. Try again later");
          }
          System.err.println("latchkey: your login name there has changed. Connecting again.");
        }
      }
    }
  }

  private int logIn(Connection connection) throws Exception {
    SshTarget target = SshTarget.of(words());
    String device = target.device();
    if (isJumpHost && !target.user().isEmpty() && !target.canName(connection.minter())) {
      return withoutAToken();
    }
    TokenReply first;
    try {
      // Minted before ssh starts, so that a refusal is told plainly and troubles no device.
      first = connection.mint(device);
    } catch (ProblemException refusal) {
      if (isJumpHost && NOT_BY_TOKEN.contains(refusal.problem().code())) {
        return withoutAToken();
      }
      throw refusal;
    }
    if (!target.allows(first.user())) {
      if (isJumpHost) {
        return withoutAToken();
      }
      throw new IllegalArgumentException(
          "your tokens log in as %s, not as %s".formatted(first.user(), target.user()));
    }
    long mintedAt = System.nanoTime();
    return OpenSsh.run(
        // In batch mode ssh would not ask for the token, so the script keeps that mode for it.
        arguments(List.of("-l", first.user(), "-o", "BatchMode=no"), DEFAULTS),
        words().asksForBatchMode(),
        jump(),
        () -> {
          TokenReply fresh =
              System.nanoTime() - mintedAt < FRESH.toNanos() ? first : connection.mint(device);
          if (!fresh.user().equals(first.user())) {
            throw new Renamed();
          }
          return fresh.token();
        });
  }

  private int withoutAToken() throws Exception {
    return OpenSsh.run(arguments(List.of(), List.of()), false, jump(), null);
  }

  private OpenSsh.Jump jump() throws IOException {
    var options = new ArrayList<>(clusterOptionsButTheKey());
    options.add(AS_JUMP_HOST);
    return new OpenSsh.Jump(options, cluster.serversAsVariables(), cluster.key().orElse(""));
  }

  /** Where an option is given twice, ssh takes the first. */
  private List<String> arguments(List<String> overrides, List<String> defaults) {
    var arguments = new ArrayList<>(overrides);
    arguments.addAll(words().options());
    defaults.forEach(option -> arguments.addAll(List.of("-o", option)));
    arguments.add("--");
    arguments.addAll(words().operands());
    return arguments;
  }
}
