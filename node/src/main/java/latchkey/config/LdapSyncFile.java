package latchkey.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import latchkey.model.Names;

/**
 * What {@code latchkey sync ldap} reads, and for which job.
 *
 * @param url {@code ldaps}, or {@code ldap} for StartTLS
 * @param groups for each of Latchkey's groups, the DNs of the directory's groups that fill it
 * @param issuer the provider that knows each person by {@code subjectAttribute}
 */
public record LdapSyncFile(
    String job,
    URI url,
    Optional<Path> ca,
    String bindDn,
    Path passwordFile,
    boolean isActiveDirectory,
    String base,
    String filter,
    String nameAttribute,
    String idAttribute,
    Map<String, List<String>> groups,
    Optional<String> issuer,
    String subjectAttribute) {
  public static LdapSyncFile read(Path file) throws IOException {
    Yaml yaml =
        Yaml.read(file)
            .allowing(
                "job", "url", "ca", "bind_dn", "password_file", "kind", "people", "groups", "sso");
    boolean ad = yaml.get("kind").as(LdapSyncFile::isActiveDirectory);
    Yaml people = yaml.get("people").allowing("base", "filter", "name", "id");
    String id = people.find("id").map(Yaml::text).orElse(ad ? "objectGUID" : "entryUUID");
    Optional<Yaml> sso = yaml.section("sso").map(it -> it.allowing("issuer", "subject"));
    var groups = new TreeMap<String, List<String>>();
    yaml.get("groups")
        .entries()
        .forEach(
            (name, dns) ->
                groups.merge(
                    dns.checked(() -> Names.label("group", name)),
                    dns.items().stream().map(Yaml::text).toList(),
                    (some, more) -> Stream.concat(some.stream(), more.stream()).toList()));
    if (groups.isEmpty()) {
      throw yaml.get("groups").error("name at least one group");
    }
    return new LdapSyncFile(
        yaml.get("job").as(Names::principal),
        yaml.get("url").as(LdapSyncFile::url),
        yaml.find("ca").map(Yaml::path),
        yaml.get("bind_dn").text(),
        yaml.get("password_file").path(),
        ad,
        people.get("base").text(),
        people
            .find("filter")
            .map(Yaml::text)
            .orElse(ad ? "(&(objectCategory=person)(objectClass=user))" : "(objectClass=person)"),
        people.find("name").map(Yaml::text).orElse(ad ? "sAMAccountName" : "uid"),
        id,
        groups,
        sso.map(it -> it.get("issuer").as(OidcSection::https)),
        sso.flatMap(it -> it.find("subject")).map(Yaml::text).orElse(id));
  }

  private static boolean isActiveDirectory(String kind) {
    return switch (kind) {
      case "active_directory" -> true;
      case "openldap" -> false;
      default -> throw new IllegalArgumentException("'kind' is openldap or active_directory");
    };
  }

  private static URI url(String text) {
    URI url = URI.create(text);
    if (!text.matches("ldaps?://[^/@?#]+/?") || url.getHost() == null) {
      throw new IllegalArgumentException(
          "write ldaps://HOST[:PORT], or ldap://HOST[:PORT] for StartTLS");
    }
    return url;
  }
}
