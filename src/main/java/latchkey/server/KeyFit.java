package latchkey.server;

import java.util.List;
import java.util.function.Supplier;
import latchkey.model.Estate;
import latchkey.model.Keyring;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.wire.Bytes;

/**
 * Tells whether a server has missed a rotation of the sealing key. It has if it opens none of a
 * sample of the devices' secrets: one spoilt secret must not take every server out of service. Any
 * thread may ask.
 */
public final class KeyFit {
  static final String TROUBLE =
      "keyring does not open the devices' secrets. Issue its folder again, and restart it";

  private static final int SAMPLE = 16;

  private record Finding(Estate estate, boolean fits) {}

  private final Keyring keyring;
  private final Supplier<Estate> estates;
  private volatile Finding last = new Finding(Estate.EMPTY, true);

  KeyFit(Keyring keyring, Supplier<Estate> estates) {
    this.keyring = keyring;
    this.estates = estates;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean fits() {
    Estate estate = estates.get();
    Finding found = last;
    if (found.estate().devices() != estate.devices()) {
      found = new Finding(estate, opensAny(estate));
      last = found;
    }
    return found.fits();
  }

  /** Comes before sealing a secret, which the other servers could not open. */
  public void require() {
    if (!fits()) {
      throw new Refused(Refusal.NO_LEASE, "This server's " + TROUBLE + ".");
    }
  }

  private boolean opensAny(Estate estate) {
    List<Bytes> sample =
        estate.devices().values().limit(SAMPLE).flatMap(it -> it.sealedSecrets().stream()).toList();
    return sample.isEmpty()
        || sample.stream()
            .anyMatch(box -> keyring.open(Keyring.Purpose.DEVICE_SECRET, box).isPresent());
  }
}
