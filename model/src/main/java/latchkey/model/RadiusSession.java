package latchkey.model;

import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Proves whose an Acct-Session-Id is. The store only guesses which of a line's logins a record is
 * about. So the Access-Accept gives the token's id as its Class, the device's records repeat that
 * (RFC 2865 §5.25), and a shell's task holds both.
 */
public final class RadiusSession {
  private static final Pattern TOKEN_ID = Pattern.compile("token:([0-9a-f]{16}):");

  private RadiusSession() {}

  /** Just the session's id, unless the record has the Class of a token. */
  public static String task(String echoedClass, String sessionId) {
    boolean ours = namesAToken(echoedClass) && echoedClass.indexOf(' ') < 0;
    return ours && !sessionId.isEmpty() ? echoedClass + ' ' + sessionId : sessionId;
  }

  /**
   * The Acct-Session-Id in a task. Empty unless it is this token's, and can be repeated exactly.
   */
  public static String idIn(String task, Minted token) {
    return isOf(task, token) ? idIn(task) : "";
  }

  /** The same, for a task that is known to be the right shell's. */
  public static String idIn(String task) {
    return task.indexOf('\uFFFD') < 0 ? sessionIn(task) : "";
  }

  public static boolean namesAToken(String task) {
    return task.startsWith("token:");
  }

  /** The id of the token that a task names, or empty. */
  public static String tokenIn(String task) {
    return namesAToken(task) ? task.substring(0, Math.max(0, task.indexOf(' '))) : "";
  }

  /** The serial of that token, if the id is well formed. */
  public static OptionalLong serialIn(String task) {
    Matcher id = TOKEN_ID.matcher(task);
    return id.lookingAt()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(id.group(1)))
        : OptionalLong.empty();
  }

  /** Whether the task is proven to be that of a shell of this token's. */
  public static boolean isOf(String task, Minted token) {
    return namesAToken(task) && task.startsWith(token.subject().id() + ' ');
  }

  /** Whether two tasks name one shell, though only one of the records may have had the Class. */
  public static boolean isSame(String task, String other) {
    return namesAToken(task) == namesAToken(other)
        ? task.equals(other)
        : sessionIn(task).equals(sessionIn(other));
  }

  private static String sessionIn(String task) {
    return namesAToken(task) ? task.substring(task.indexOf(' ') + 1) : task;
  }
}
