package latchkey.config;

import java.util.LinkedHashMap;
import java.util.Map;
import latchkey.model.Settings;

/** Reads the {@code settings} key, which the topology and each process's file share. */
final class SettingsText {
  private SettingsText() {}

  /** The settings as written. Each is checked by itself, so that an error names its line. */
  static Map<String, String> in(Yaml document) {
    var settings = new LinkedHashMap<String, String>();
    document
        .entriesOf("settings")
        .forEach(
            (key, value) -> {
              value.as(text -> Settings.parse(Map.of(key, text)));
              settings.put(key, value.text());
            });
    return settings;
  }
}
