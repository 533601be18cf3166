package latchkey.server.signin;

import java.util.concurrent.Executor;
import latchkey.server.Core;
import latchkey.server.admin.Changes;
import latchkey.server.admin.KeyFit;
import latchkey.server.admin.LastAdmin;

/** The ways in which a principal shows who it is, and gets the means to. */
public final class Identities {
  private final Core core;
  private final SignIns signIns;
  private final Changes changes;
  private final LastAdmin lastAdmin;
  private final Enrolments enrolments;
  private final Extensions extensions;
  private final EmergencySignIns emergencySignIns;

  public Identities(
      Core core,
      Bearers bearers,
      SignIns signIns,
      Changes changes,
      LastAdmin lastAdmin,
      KeyFit keyFit) {
    this.core = core;
    this.signIns = signIns;
    this.changes = changes;
    this.lastAdmin = lastAdmin;
    enrolments = new Enrolments(core, bearers, signIns, changes, keyFit);
    extensions = new Extensions(core, bearers);
    emergencySignIns = new EmergencySignIns(core, signIns);
  }

  public SignIns signIns() {
    return signIns;
  }

  public EmergencySignIns emergencySignIns() {
    return emergencySignIns;
  }

  public Extensions extensions() {
    return extensions;
  }

  public Enrolments enrolments() {
    return enrolments;
  }

  /** Call it once. The worker looks through the estate for an identity. */
  public SingleSignOn singleSignOn(IdentityProvider provider, Executor worker) {
    return new SingleSignOn(core, signIns, changes, lastAdmin, provider, worker);
  }
}
