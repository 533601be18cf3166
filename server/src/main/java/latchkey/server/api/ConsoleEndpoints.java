package latchkey.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.server.api.http.Browsers;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;

/** The web console's files, which are read from the jar once. Its scripts use the public API. */
record ConsoleEndpoints(boolean hasSso) {
  private static final List<String> FILES =
      List.of(
          "console.css",
          "icon.svg",
          "main.js",
          "api.js",
          "dom.js",
          "sign-in.js",
          "connect.js",
          "search.js",
          "account.js",
          "logins.js",
          "marks.js",
          "regions.js",
          "requests.js",
          "audit.js");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  /** With no trusted type allowed, the browser refuses to parse any string as markup. */
  private static final Map<String, String> GUARDS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'; trusted-types 'none'",
          "X-Content-Type-Options",
          "nosniff",
          "Referrer-Policy",
          "no-referrer");

  List<Endpoint> all() throws IOException {
    var endpoints = new ArrayList<Endpoint>();
    endpoints.add(fixed("/", file("index.html")));
    for (String name : FILES) {
      endpoints.add(fixed("/console/" + name, file(name)));
    }
    endpoints.add(
        fixed(
            "/console/options",
            Reply.json(StreamedJson.object(json -> json.writeBooleanProperty("sso", hasSso)))));
    Reply forgotten = Browsers.forgetting(Reply.json(StreamedJson.object(_ -> {})));
    endpoints.add(
        Endpoint.post("/console/forget", _ -> Bodies.SMALL_BYTES, _ -> completedFuture(forgotten)));
    return endpoints;
  }

  private static Endpoint fixed(String path, Reply reply) {
    return Endpoint.get(path, _ -> completedFuture(reply));
  }

  private static Reply file(String name) throws IOException {
    String type = requireNonNull(TYPES.get(name.substring(name.lastIndexOf('.') + 1)));
    try (InputStream in = ConsoleEndpoints.class.getResourceAsStream("/console/" + name)) {
      return new Reply(200, type, requireNonNull(in, name).readAllBytes(), 0, GUARDS);
    }
  }
}
