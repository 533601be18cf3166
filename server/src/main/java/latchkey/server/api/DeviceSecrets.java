package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.api.DeviceSpec;
import latchkey.model.Refused;
import latchkey.model.credentials.Keyring;
import latchkey.model.credentials.Keyring.Purpose;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Decides which secrets a device's record has, and seals them. */
final class DeviceSecrets {
  /** Begins the random secret that a restore gives a device whose own is lost. */
  static final String STAND_IN = "lost-in-a-restore-";

  private static final int MAX_BYTES = 255;

  private final Keyring keyring;
  private final int shortest;
  private final Map<String, Bytes> sealed = new HashMap<>();

  DeviceSecrets(Keyring keyring, int shortest) {
    this.keyring = keyring;
    this.shortest = shortest;
  }

  /**
   * Secrets that are left out stay, except that a {@code secret} alone ends a rotation.
   *
   * @param stored the device's secrets so far; empty for a new one
   * @param forNew what a new device gets if it is given none, and one that has only a stand-in
   */
  List<Bytes> of(DeviceSpec spec, List<Bytes> stored, @Nullable String forNew) {
    boolean isNew = stored.isEmpty() || (forNew != null && isAStandIn(keyring, stored.getFirst()));
    String first = spec.secret() == null && isNew ? forNew : spec.secret();
    if (first == null && stored.isEmpty()) {
      throw Refused.invalid(
          "A new device needs a 'secret'. Give it one, or use --device-secret-file.");
    }
    if (first == null && spec.secondSecret() == null) {
      return stored;
    }
    int least = Boolean.TRUE.equals(spec.keepShortSecret()) ? 1 : shortest;
    var secrets = new ArrayList<Bytes>();
    secrets.add(first == null ? stored.getFirst() : seal(first, stored, least));
    if (spec.secondSecret() != null) {
      secrets.add(seal(spec.secondSecret(), stored, least));
    }
    return secrets;
  }

  static boolean isAStandIn(Keyring keyring, Bytes sealed) {
    return keyring
        .open(Purpose.DEVICE_SECRET, sealed)
        .filter(secret -> new String(secret, UTF_8).startsWith(STAND_IN))
        .isPresent();
  }

  Bytes seal(String secret, List<Bytes> stored) {
    return seal(secret, stored, shortest);
  }

  private Bytes seal(String secret, List<Bytes> stored, int least) {
    byte[] bytes = secret.getBytes(UTF_8);
    if (bytes.length == 0 || bytes.length > MAX_BYTES) {
      throw Refused.invalid("A secret has 1 to " + MAX_BYTES + " bytes.");
    }
    if (secret.codePointCount(0, secret.length()) < least && !isAmong(stored, bytes)) {
      throw Refused.invalid(
          "A new or changed secret has at least %d characters. For a device that has a shorter one already, set keep_short_secret."
              .formatted(shortest));
    }
    if ((secret.contains("\n") || secret.contains("\r")) && !isAmong(stored, bytes)) {
      throw Refused.invalid(
          "A secret holds a line break, which no device's does. In YAML, write it on one line, and not as a block after > or |.");
    }
    return sealed.computeIfAbsent(secret, _ -> keyring.seal(Purpose.DEVICE_SECRET, bytes));
  }

  /** They may be sealed with an older key. */
  private boolean isAmong(List<Bytes> stored, byte[] secret) {
    return stored.stream()
        .flatMap(each -> keyring.open(Purpose.DEVICE_SECRET, each).stream())
        .anyMatch(each -> MessageDigest.isEqual(each, secret));
  }
}
