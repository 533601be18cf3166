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
 */
public record SyslogTlsOptions(
    Endpoint collector, Optional<Path> ca, Optional<Path> certificate, Optional<Path> key) {
  static SyslogTlsOptions read(Yaml yaml, Function<Yaml, Path> paths) {
    yaml.allowing("collector", "ca", "certificate", "key");
    if (yaml.find("certificate").isPresent() != yaml.find("key").isPresent()) {
      throw yaml.error("give both 'certificate' and 'key', or neither");
    }
    return new SyslogTlsOptions(
        yaml.get("collector").as(Endpoint::parse),
        yaml.find("ca").map(paths),
        yaml.find("certificate").map(paths),
        yaml.find("key").map(paths));
  }

  Map<String, Object> document() {
    var document = new LinkedHashMap<String, Object>();
    document.put("collector", collector.toString());
    ca.ifPresent(file -> document.put("ca", file.toString()));
    certificate.ifPresent(file -> document.put("certificate", file.toString()));
    key.ifPresent(file -> document.put("key", file.toString()));
    return document;
  }
}
