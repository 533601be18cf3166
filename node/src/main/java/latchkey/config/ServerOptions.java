package latchkey.config;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import latchkey.model.Prefix;
import latchkey.server.oidc.OidcOptions;

/**
 * How a server uses its machine. The topology gives these for all servers, and each server's own
 * file may differ.
 *
 * @param proxySenders load balancers, which may name the device that a request comes from
 * @param threads how many serve devices; 0 picks by the CPUs
 * @param auditFiles how many to keep beside the current one; 0 keeps all
 */
public record ServerOptions(
    List<Prefix> proxySenders,
    int threads,
    int auditFileMib,
    int auditFiles,
    Optional<Endpoint> syslog,
    Optional<KafkaOptions> kafka,
    Optional<SyslogTlsOptions> syslogTls,
    Optional<OidcOptions> oidc) {
  public static final ServerOptions DEFAULT =
      new ServerOptions(
          List.of(),
          0,
          128,
          0,
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty());

  /** Reads the document's {@code server_options} key, and each path in it with {@code paths}. */
  static ServerOptions in(Yaml document, Function<Yaml, Path> paths) {
    return document.section("server_options").map(yaml -> read(yaml, paths)).orElse(DEFAULT);
  }

  private static ServerOptions read(Yaml yaml, Function<Yaml, Path> paths) {
    yaml.allowing(
        "proxy_senders",
        "threads",
        "audit_file_mib",
        "audit_files",
        "syslog",
        "kafka",
        "syslog_tls",
        "oidc");
    return new ServerOptions(
        yaml.itemsOf("proxy_senders").stream().map(item -> item.as(Prefix::parse)).toList(),
        yaml.find("threads").map(value -> value.integer(0, 256)).orElse(DEFAULT.threads),
        yaml.find("audit_file_mib")
            .map(size -> size.integer(1, 65_536))
            .orElse(DEFAULT.auditFileMib),
        yaml.find("audit_files").map(count -> count.integer(0, 100_000)).orElse(DEFAULT.auditFiles),
        yaml.find("syslog").map(value -> value.as(Endpoint::parse)),
        yaml.find("kafka").map(value -> KafkaOptions.read(value, paths)),
        yaml.find("syslog_tls").map(value -> SyslogTlsOptions.read(value, paths)),
        yaml.find("oidc").map(value -> OidcSection.read(value, paths)));
  }

  Map<String, Object> document() {
    var document = new LinkedHashMap<String, Object>();
    document.put("proxy_senders", proxySenders.stream().map(Prefix::toString).toList());
    document.put("threads", threads);
    document.put("audit_file_mib", auditFileMib);
    document.put("audit_files", auditFiles);
    syslog.ifPresent(endpoint -> document.put("syslog", endpoint.toString()));
    kafka.ifPresent(options -> document.put("kafka", options.document()));
    syslogTls.ifPresent(options -> document.put("syslog_tls", options.document()));
    oidc.ifPresent(options -> document.put("oidc", OidcSection.document(options)));
    return document;
  }
}
