package latchkey.model;

/** A part of what an admin may do. {@link Authority} has the limits of each. */
public enum AdminRight {
  /** Read the estate, locks, logins and the audit log. */
  READ,
  /** Revoke and lock. */
  REVOKE,
  UNLOCK,
  INVITE,
  /** Add, change and remove devices. */
  INVENTORY;

  public String word() {
    return Names.fold(name());
  }
}
