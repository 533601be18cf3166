package latchkey.server.login;

import latchkey.feed.Knowledge;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.server.Core;

/** What a server itself asks of a mint with an emergency sign-in. Read the lease first. */
record EmergencyMint(Core core, SignIn signIn, String deviceName) {
  /** Throws {@link Refused}. */
  void check() {
    Refusal refusal = core.emergency.against(signIn);
    refusal = refusal != null ? refusal : core.againstAMint(signIn);
    if (refusal != null) {
      throw new Refused(refusal);
    }
    Knowledge known = core.knowledge();
    Device device = known.estate().devices().get(deviceName);
    var occasion = Occasion.at(core.lease.timeMs()).inAnEmergency(true);
    if (device == null
        || known.estate().privilege(signIn.principal(), deviceName, occasion) == Policy.NO_ROLE) {
      throw new Refused(
          Refusal.NO_ROLE,
          "There is no such device, or no emergency grant gives you a role on it. An emergency sign-in has no other grants.");
    }
    if (!core.emergency.isHere(core.around.layout().homeOf(device).region())) {
      throw new Refused(Refusal.OTHER_REGION);
    }
    Refusal lock = known.lockOn(signIn.principal(), deviceName);
    if (lock != null) {
      throw new Refused(lock);
    }
  }
}
