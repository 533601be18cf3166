package latchkey.drill.check;

import java.util.Locale;
import latchkey.drill.history.Change;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/** The kinds of request that the report counts apart. */
public enum Operation {
  /** Exec and command authorizations. */
  AUTHORIZE,
  ACCOUNT,
  MINT,
  /** A mint asked of another region than the device's. */
  MINT_REMOTE,
  REDEEM,
  /** A deliberate resend or reuse of a token. */
  REDEEM_AGAIN,
  SIGN_IN,
  REVOKE,
  /** One batch of a mark flood. */
  REVOKE_FLOOD,
  /** A request outside the offered load. */
  PROBE;

  /** The operation of one of a session's exchanges. */
  public static Operation of(Session session, Exchange exchange) {
    if (session.probing()) {
      return PROBE;
    }
    return switch (exchange.kind()) {
      case LOOK_UP, EXEC, COMMAND -> AUTHORIZE;
      case START_RECORD, COMMAND_RECORD, STOP_RECORD -> ACCOUNT;
      case REDEEM -> REDEEM;
      case RESEND, REUSE -> REDEEM_AGAIN;
      case PROBE -> PROBE;
    };
  }

  /** The operation of a change's calls. */
  public static Operation of(Change change) {
    return switch (change.origin()) {
      case STEADY -> REVOKE;
      case FLOOD -> REVOKE_FLOOD;
      case STANDING -> PROBE;
    };
  }

  /** The operation of a session's mints. */
  public static Operation ofMint(Run run, Session session) {
    if (session.probing()) {
      return PROBE;
    }
    return session.clientRegion() == run.devices().get(session.device()).region()
        ? MINT
        : MINT_REMOTE;
  }

  /** Its name in the report. */
  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }
}
