package latchkey.model.policy;

import latchkey.model.Names;
import latchkey.wire.Since;

/** A part of what an admin may do. {@link Authority} has the limits of each. */
public enum AdminRight {
  /** Read the estate, locks, logins and the audit log. */
  READ,
  /** Revoke and lock. */
  REVOKE,
  UNLOCK,
  INVITE,
  /** Add, change and remove devices. */
  INVENTORY,
  /** Add, change and remove the engineers that it keeps in step with the company's directory. */
  @Since(5)
  SYNC,
  /** Together with a second person, keep emergency grants working past the ceiling. */
  @Since(7)
  EXTEND;

  public String word() {
    return Names.fold(name());
  }
}
