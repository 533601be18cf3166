package latchkey.drill.history;

/**
 * What an audit record is about, as far as both the record and the one who asked can tell.
 *
 * @param subject an id or an index, or for an accounting record whose it is and who took it
 */
public record Trace(Kind kind, String subject) {
  /** What succeeded. */
  public enum Kind {
    SIGN_IN,
    MINT,
    REDEEM,
    CHANGE,
    MARK,
    ACCOUNT
  }

  /** Accounting records that are alike in all of these are only counted. */
  public static Trace account(String record, String user, String device, String server) {
    return new Trace(Kind.ACCOUNT, record + " of " + user + " on " + device + " at " + server);
  }
}
