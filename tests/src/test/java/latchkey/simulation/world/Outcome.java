package latchkey.simulation.world;

import java.util.EnumSet;
import java.util.Set;
import latchkey.model.Refusal;

/** What a client is told: a yes, one of the refusals that the simulation can earn, or nothing. */
public enum Outcome {
  SIGNED_IN,
  MINTED,
  ACCEPTED,
  PERMITTED,
  SAVED,
  DONE,

  BAD_CREDENTIALS,
  BAD_INVITATION,
  CODE_LOCKED,
  SIGN_IN_EXPIRED,
  REVOKED,
  LOCKED,
  DEVICE_LOCKED,
  NO_ROLE,
  NOT_ADMIN,
  UNKNOWN_SUBJECT,
  CONFLICT,
  INVALID,
  THROTTLED,
  UNKNOWN_TOKEN,
  ALREADY_USED,
  NO_LOGIN,
  BARRED,
  RULE,
  STALE,
  NOT_CUT,
  OTHER_REGION,
  KEY_EXPIRED,
  WRONG_ADDRESS,

  NO_LEASE,
  NO_STORE,
  NO_AUDIT,
  UPGRADE_DUE,
  OVERLOADED,
  NO_MAJORITY,
  UNKNOWN_OUTCOME,

  /** The server has no record for the box, and so no secret with which to answer it. */
  UNKNOWN_BOX,

  /** The server is down, died before it answered, or has not answered yet. */
  NO_ANSWER;

  private static final Set<Outcome> YES = EnumSet.range(SIGNED_IN, DONE);
  private static final Set<Outcome> UNDECIDED = EnumSet.range(NO_LEASE, NO_ANSWER);

  /** Throws for any other refusal, such as an internal error. */
  static Outcome of(Refusal refusal) {
    return valueOf(refusal.name());
  }

  public boolean isYes() {
    return YES.contains(this);
  }

  public boolean isDecided() {
    return !UNDECIDED.contains(this);
  }
}
