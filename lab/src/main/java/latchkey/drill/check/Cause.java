package latchkey.drill.check;

/** What explains a denial. */
public enum Cause {
  /** The principal's role does not permit the command. */
  RULE,
  /** A mark or lock that may have been in force. */
  MARK,
  /** The revocation of another credential may have retired the login's name, or barred its line. */
  BAR,
  /** Another request may have spent the token or the code. */
  SPENT,
  /** The session's login never opened, or the store may have dropped it after its stop record. */
  NO_LOGIN,
  /** A lifetime may have run out. */
  EXPIRY,
  /** The region may have been past the ceiling. */
  CEILING,
  /** A fault kept the server from a lease or from the line. */
  FAULT
}
