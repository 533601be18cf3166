package latchkey.drill.history;

/**
 * One TACACS+ or RADIUS exchange of a session.
 *
 * @param detail for a redemption, the number of the request: copies with one number are the same
 *     request, and 0 is the session's own. For a command, a probe or a command record, the position
 *     of the command. Otherwise 0.
 * @param attempt 0, or how many times the device had already tried this and got no verdict. Such a
 *     retry keeps the due time of the first try.
 */
public record Exchange(
    Kind kind,
    int detail,
    int attempt,
    int server,
    long dueUs,
    int heldUs,
    int tookUs,
    Answer answer,
    String reason)
    implements Timed {

  /** The reason of a {@link Answer#BROKEN} exchange on the one connection that its device keeps. */
  public static final String KEPT_CONNECTION = "kept connection";

  /** What the device asked. */
  public enum Kind {
    /** The exec authorization with which Linux looks a user up before the login. */
    LOOK_UP,
    /** The session's own redemption. */
    REDEEM,
    /** A deliberate copy of an earlier redemption request. */
    RESEND,
    /**
     * The token in a new request. One that races the session's own is on the same line, so the
     * session goes on whichever of them wins.
     */
    REUSE,
    EXEC,
    COMMAND,
    /**
     * A command that every role permits, sent to one chosen server to learn what it enforces. It is
     * not part of the offered load, and is also sent on lines whose redemption was refused.
     */
    PROBE,
    START_RECORD,
    COMMAND_RECORD,
    STOP_RECORD
  }
}
