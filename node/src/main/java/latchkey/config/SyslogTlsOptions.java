package latchkey.config;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * A syslog collector that takes a server's audit records over TLS. The files are PEM.
 *
 * @param ca who signs the collector's certificate, if not an authority that Java trusts
 * @param certificate the server's own, which is given exactly if its {@code key} is
 * @param maxMessageBytes a record that would make a longer message is sent in pieces
 */
public record SyslogTlsOptions(
    Endpoint collector,
    Optional<Path> ca,
    Optional<Path> certificate,
    Optional<Path> key,
    int maxMessageBytes) {
  /** What syslog-ng takes unless it is told otherwise. */
  public static final int USUAL_MESSAGE_BYTES = 65_536;

  /** Every collector must take this much (RFC 5425 §4.3.1). */
  private static final int LEAST_MESSAGE_BYTES = 2048;

  static SyslogTlsOptions read(Yaml yaml, Function<Yaml, Path> paths) {
    yaml.allowing("collector", "ca", "certificate", "key", "max_message_bytes");
    if (yaml.find("certificate").isPresent() != yaml.find("key").isPresent()) {
      throw yaml.error("give both 'certificate' and 'key', or neither");
    }
    return new SyslogTlsOptions(
        yaml.get("collector").as(Endpoint::parse),
        yaml.find("ca").map(paths),
        yaml.find("certificate").map(paths),
        yaml.find("key").map(paths),
        yaml.find("max_message_bytes")
            .map(it -> it.integer(LEAST_MESSAGE_BYTES, 1 << 24))
            .orElse(USUAL_MESSAGE_BYTES));
  }

  Map<String, Object> document() {
    var document = new LinkedHashMap<String, Object>();
    document.put("collector", collector.toString());
    ca.ifPresent(file -> document.put("ca", file.toString()));
    certificate.ifPresent(file -> document.put("certificate", file.toString()));
    key.ifPresent(file -> document.put("key", file.toString()));
    if (maxMessageBytes != USUAL_MESSAGE_BYTES) {
      document.put("max_message_bytes", maxMessageBytes);
    }
    return document;
  }
}
