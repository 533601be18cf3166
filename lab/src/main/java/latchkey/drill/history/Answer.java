package latchkey.drill.history;

/** What came back for one request, in terms common to TACACS+, RADIUS and HTTPS. */
public enum Answer {
  /** PASS, SUCCESS, Access-Accept, Accounting-Response or 200. */
  YES,
  /** FAIL, Access-Reject or 4xx. */
  NO,
  /** TACACS+ ERROR or 503. For a change, this is the outcome "refused". */
  UNAVAILABLE,
  /** 504: the server does not know whether the request took effect. */
  UNKNOWN,
  /** Silence until the client gave up. The request may still take effect. */
  TIMEOUT,
  /** The connection ended with no reply. The request may have taken effect. */
  BROKEN,
  /** The server's port was closed, so nothing reached it. */
  UNREACHED,
  /** The load process had no socket or connection to spare, so nothing was sent. */
  NOT_SENT,
  /** A reply that cannot be read, or whose attributes do not suit the platform. Always wrong. */
  MALFORMED;

  /** Whether a client takes this as the end of the matter, and asks no other server. */
  public boolean isVerdict() {
    return this == YES || this == NO || this == MALFORMED;
  }

  /** Whether the request may yet take effect without the client hearing of it. */
  public boolean leavesDoubt() {
    return this == UNKNOWN || this == TIMEOUT || this == BROKEN;
  }
}
