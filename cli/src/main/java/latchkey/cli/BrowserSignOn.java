package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import latchkey.api.Sso;
import latchkey.client.Client;
import picocli.CommandLine.Option;

/**
 * A command's side of a single sign-on: the browser returns to a port on loopback (RFC 8252 §7.3).
 */
final class BrowserSignOn {
  private static final String PATH = "/callback";
  private static final long PATIENCE_MINUTES = 10;

  @Option(
      names = "--sso",
      required = true,
      description = "Sign in at the company's provider, in a browser.")
  boolean asked;

  @Option(names = "--no-browser", description = "With --sso: only print the address to open.")
  private boolean noBrowser;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "With --sso: the local port that the browser returns to (default: any).")
  private int port;

  String proofFrom(Client client) throws IOException {
    HttpServer listener =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0);
    // A browser may open a connection in advance, and send nothing on it.
    listener.setExecutor(Thread::startVirtualThread);
    listener.start();
    try {
      Sso.AttemptReply begun =
          Connection.await(
              client.beginSso("http://127.0.0.1:" + listener.getAddress().getPort() + PATH));
      var response = new CompletableFuture<String>();
      listener.createContext(PATH, exchange -> answer(exchange, begun.state(), response));
      System.err.println("Sign in at: " + begun.authorizationUrl());
      if (!noBrowser) {
        open(begun.authorizationUrl());
      }
      String query = response.completeOnTimeout("", PATIENCE_MINUTES, TimeUnit.MINUTES).join();
      if (query.isEmpty()) {
        throw new IOException(
            "the browser did not come back within " + PATIENCE_MINUTES + " minutes");
      }
      return Connection.await(client.proveSso(begun.attempt(), query)).proof();
    } finally {
      listener.stop(0);
    }
  }

  /** Any page or local user can reach the port, so a request without the state ends nothing. */
  private static void answer(
      HttpExchange exchange, String state, CompletableFuture<String> response) throws IOException {
    String query = requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    boolean isOurs = List.of(query.split("&", -1)).contains("state=" + state);
    byte[] page =
        (isOurs
                ? "Go back to your terminal. You can close this page.\n"
                : "This is not the sign-on that latchkey is waiting for.\n")
            .getBytes(UTF_8);
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(isOurs ? 200 : 400, page.length);
      exchange.getResponseBody().write(page);
    } finally {
      if (isOurs) {
        response.complete(query);
      }
    }
  }

  private static void open(String url) {
    String browser = ServerOptions.variable("BROWSER").orElse("xdg-open");
    try {
      new ProcessBuilder(browser, url)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException _) {
      System.err.println("Cannot run " + browser + ", so open that address yourself.");
    }
  }
}
