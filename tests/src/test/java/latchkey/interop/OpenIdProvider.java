package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import latchkey.config.LabFile;
import latchkey.export.Certificates;
import latchkey.lab.Lab;
import latchkey.lab.demo.TestFleet;
import latchkey.link.Trust;

/** The certified provider of npm's {@code oidc-provider}, and a browser's visit to it. */
final class OpenIdProvider extends Daemon {
  static final String SECRET = "a secret+of:the/client";

  private final Certificates certificates;

  OpenIdProvider(Path dir, Certificates certificates) throws IOException {
    super(dir.resolve("provider"));
    this.certificates = certificates;
  }

  String issuer() {
    return "https://" + address();
  }

  @Override
  List<String> command() {
    return List.of(
        "node",
        "tests/src/test/resources/interop/oidc_provider.mjs",
        Path.of("target/oidc").toAbsolutePath().toString(),
        issuer(),
        certificates.sink().toString(),
        certificates.sinkKey().toString(),
        SECRET);
  }

  /** Restarts the lab's servers with this provider in their options. */
  void introduceTo(Lab lab, Path labDir) throws IOException {
    String oidc =
        "server_options:\n  oidc: {issuer: '%s', client_id: latchkey, client_secret_file: %s, ca: %s, require_acr: [mfa], redirect_uris: ['https://console.test/']}\n"
            .formatted(
                issuer(),
                Files.writeString(labDir.resolveSibling("client.secret"), SECRET),
                certificates.ca());
    List<String> servers = lab.file().servers().stream().map(LabFile.Server::id).toList();
    for (String server : servers) {
      Path config = labDir.resolve(server).resolve("config.yaml");
      Files.writeString(config, Files.readString(config).replace("server_options:\n", oidc));
    }
    lab.kill(servers, false);
    lab.start(servers);
    lab.awaitServing(servers, TestFleet.PATIENCE);
  }

  /** Logs in at this address, and gives the one that the browser is then sent back to. */
  URI visit(String address, String subject, String acr) throws Exception {
    var cookies = new CookieManager();
    URI at = URI.create(address);
    while (at.getPort() == port) {
      URI asked =
          at.getPath().startsWith("/interaction/")
              ? URI.create(at + "?subject=" + subject + "&acr=" + acr)
              : at;
      var page = (HttpsURLConnection) asked.toURL().openConnection();
      page.setSSLSocketFactory(Trust.socketsFor(Optional.of(certificates.ca())));
      page.setInstanceFollowRedirects(false);
      page.setRequestProperty(
          "Cookie", String.join("; ", cookies.get(at, Map.of()).getOrDefault("Cookie", List.of())));
      assertThat(page.getResponseCode()).as("%s", asked).isEqualTo(303);
      cookies.put(at, page.getHeaderFields());
      at = at.resolve(page.getHeaderField("Location"));
      page.disconnect();
    }
    return at;
  }
}
