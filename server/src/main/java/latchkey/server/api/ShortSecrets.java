package latchkey.server.api;

import java.util.stream.Stream;
import latchkey.model.credentials.Keyring;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.tables.Tally;

/** Counts the devices that have a short secret. Only the first count reads every record. */
final class ShortSecrets {
  private Tally<Device, Boolean> byShortness;

  ShortSecrets(int shortest) {
    byShortness =
        Tally.by(
            device ->
                Stream.of(
                    device.sealedSecrets().stream()
                        .anyMatch(it -> Keyring.plainLength(it) < shortest)));
  }

  synchronized int in(Estate estate) {
    byShortness = byShortness.of(estate.devices());
    return byShortness.count(true);
  }
}
