package latchkey.model;

/**
 * Proves whose an Acct-Session-Id is. The store only guesses which of a line's logins a record is
 * about. So the Access-Accept gives the token's id as its Class, the device's records repeat that
 * (RFC 2865 §5.25), and a shell's task holds both.
 */
public final class RadiusSession {
  private RadiusSession() {}

  /** Just the session's id, unless the record has the Class of a token. */
  public static String task(String echoedClass, String sessionId) {
    boolean ours = echoedClass.startsWith("token:") && echoedClass.indexOf(' ') < 0;
    return ours && !sessionId.isEmpty() ? echoedClass + ' ' + sessionId : sessionId;
  }

  /**
   * The Acct-Session-Id in a task. Empty unless it is this token's, and can be repeated exactly.
   */
  public static String idIn(String task, Minted token) {
    String start = token.subject().id() + ' ';
    return task.startsWith(start) && task.indexOf('\uFFFD') < 0
        ? task.substring(start.length())
        : "";
  }
}
