package latchkey.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import latchkey.api.TokenReply;
import latchkey.client.ProblemException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code latchkey tokens}. */
@Command(
    description = {
      "Print a line for each device: its name, the name to log in under, and a token.",
      "It exits 1 if any device got none. Tokens expire, so ask for those that you can use at once."
    })
final class TokensCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;

  @Parameters(
      paramLabel = "DEVICE",
      arity = "1..*",
      description = "Their names. With --lab, the tokens are the first job's.")
  private List<String> devices = new ArrayList<>();

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  private volatile boolean hasGivenUp;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var asked = new LinkedHashMap<String, Future<TokenReply>>();
    var given = new LinkedHashMap<String, TokenReply>();
    try (Connection connection = cluster.connect(TokenCommand::firstJobKey);
        var threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (String device : new LinkedHashSet<>(devices)) {
        asked.put(device, threads.submit(() -> mint(connection, device)));
      }
      for (var each : asked.entrySet()) {
        try {
          TokenReply token = each.getValue().get();
          given.put(each.getKey(), token);
          if (!output.isJson()) {
            System.out.println(each.getKey() + " " + token.user() + " " + token.token());
          }
        } catch (ExecutionException e) {
          String why = Commands.describe(e.getCause() instanceof Exception cause ? cause : e);
          output.warn("latchkey: " + Terminal.oneLine(each.getKey()) + ": " + why);
        }
      }
    }
    if (output.isJson()) {
      output.report(given, "");
    }
    return given.size() == asked.size() ? 0 : 1;
  }

  /** Without a sign-in or a server, each further device would only wait for the same failure. */
  private TokenReply mint(Connection connection, String device) throws IOException {
    if (hasGivenUp) {
      throw new IOException("not asked for, after the failure above");
    }
    try {
      return connection.mint(device);
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof ProblemException told) || told.problem().status() == 401) {
        hasGivenUp = true;
      }
      throw e;
    }
  }
}
