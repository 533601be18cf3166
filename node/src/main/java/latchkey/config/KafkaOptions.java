package latchkey.config;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Where in Kafka a server's audit records go.
 *
 * @param properties a producer's settings, which name the brokers and may hold secrets
 */
public record KafkaOptions(String topic, Path properties) {
  static KafkaOptions read(Yaml yaml, Function<Yaml, Path> paths) {
    yaml.allowing("topic", "properties");
    Yaml topic = yaml.get("topic");
    if (!topic.text().matches("(?!\\.\\.?$)[A-Za-z0-9._-]{1,249}")) {
      throw topic.error(
          "a topic's name is up to 249 letters, digits, dots, dashes and underscores");
    }
    return new KafkaOptions(topic.text(), paths.apply(yaml.get("properties")));
  }

  Map<String, Object> document() {
    var document = new LinkedHashMap<String, Object>();
    document.put("topic", topic);
    document.put("properties", properties.toString());
    return document;
  }
}
