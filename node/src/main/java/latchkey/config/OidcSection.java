package latchkey.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import latchkey.server.oidc.OidcOptions;

/** The {@code oidc} key of a server's options. */
final class OidcSection {
  private static final int MAX_AGE_S = 30 * 86_400;
  private static final String VOUCHED = "provider_requires_second_factor";

  private OidcSection() {}

  static OidcOptions read(Yaml yaml, Function<Yaml, Path> paths) {
    yaml.allowing(
        "issuer",
        "client_id",
        "client_secret_file",
        "ca",
        "scopes",
        "subject_claim",
        "require_acr",
        "require_amr",
        VOUCHED,
        "max_age_s",
        "redirect_uris");
    return new OidcOptions(
        yaml.get("issuer").as(OidcSection::https),
        yaml.get("client_id").text(),
        yaml.find("client_secret_file").map(paths),
        yaml.find("ca").map(paths),
        words(yaml, "scopes"),
        yaml.find("subject_claim").map(Yaml::text).orElse("sub"),
        words(yaml, "require_acr"),
        words(yaml, "require_amr"),
        yaml.find(VOUCHED).map(it -> it.as(OidcSection::isTrue)).orElse(false),
        yaml.find("max_age_s").map(it -> it.integer(1, MAX_AGE_S)),
        yaml.itemsOf("redirect_uris").stream().map(it -> it.as(OidcSection::https)).toList());
  }

  /** A sign-in by password takes a code too, so a weaker way in must never be a default. */
  static void requireSecondFactor(Yaml yaml, OidcOptions options) {
    if (options.mayLackASecondFactor()) {
      throw yaml.error(
          "demand a second factor with require_acr or require_amr. If the provider always asks for one but shows it in neither, write "
              + VOUCHED
              + ": true");
    }
  }

  static Map<String, Object> document(OidcOptions options) {
    var document = new LinkedHashMap<String, Object>();
    document.put("issuer", options.issuer());
    document.put("client_id", options.clientId());
    options
        .clientSecretFile()
        .ifPresent(file -> document.put("client_secret_file", file.toString()));
    options.ca().ifPresent(file -> document.put("ca", file.toString()));
    document.put("scopes", options.scopes());
    document.put("subject_claim", options.subjectClaim());
    document.put("require_acr", options.requireAcr());
    document.put("require_amr", options.requireAmr());
    if (options.providerRequiresSecondFactor()) {
      document.put(VOUCHED, true);
    }
    options.maxAgeS().ifPresent(age -> document.put("max_age_s", age));
    document.put("redirect_uris", options.redirectUris());
    document.values().removeIf(List.of()::equals);
    return document;
  }

  static String https(String text) {
    URI url = URI.create(text);
    if (!"https".equals(url.getScheme())
        || url.getHost() == null
        || url.getRawQuery() != null
        || url.getRawFragment() != null) {
      throw new IllegalArgumentException("this must be an https URL, with no ? or #");
    }
    return text;
  }

  private static boolean isTrue(String text) {
    if (!text.matches("true|false")) {
      throw new IllegalArgumentException("write true or false");
    }
    return text.equals("true");
  }

  private static List<String> words(Yaml yaml, String key) {
    return yaml.itemsOf(key).stream().map(Yaml::text).toList();
  }
}
