package latchkey.model;

import java.util.Locale;
import latchkey.wire.Since;

/** Why the answer was no. {@link #code} is stable, and appears in the API and the audit log. */
public enum Refusal {
  INVALID(400, "The request is not valid."),
  BAD_CREDENTIALS(
      401,
      "The user, password, code or key is wrong, or the code was used already. Check them; each try needs a new code."),
  CODE_LOCKED(401, "Too many wrong codes. Wait, or ask an admin for an unlock."),
  BAD_SIGN_IN(401, "This is not a sign-in of this cluster. Sign in again."),
  SIGN_IN_EXPIRED(401, "The sign-in has expired. Sign in again with: latchkey login USER"),
  REVOKED(401, "Access was revoked. Sign in again."),
  LOCKED(401, "The principal or key is locked. Ask an admin."),
  DEVICE_LOCKED(403, "The device is locked. Ask an admin."),
  NO_ROLE(
      403,
      "There is no such device, or no grant gives you a role on it. Check the name, or ask an admin."),
  NOT_ADMIN(403, "Only an admin may do this."),
  UNKNOWN_SUBJECT(404, "There is no such principal or device."),
  CONFLICT(409, "The request does not fit the directory as it stands."),
  THROTTLED(429, "Too many failed sign-ins. Wait and try again."),
  NOT_A_TOKEN(401, "The password is not a token. Get one with: latchkey token DEVICE"),
  UNKNOWN_TOKEN(401, "The token has expired, or is not for this user and device. Get another."),
  ALREADY_USED(401, "The token was used already. Get another."),
  NO_LOGIN(403, "There is no live login on this line. Log in again."),
  BARRED(403, "A revoked login shares this line. Get a new token, and use the name that it gives."),
  RULE(403, "Your role does not permit this command."),
  STALE(503, "This region has been cut off for too long. It serves again once it has caught up."),
  NO_LEASE(503, "This server cannot confirm that its marks are current. Try again."),
  NO_STORE(503, "The device's home region did not answer. Try again."),
  NO_MAJORITY(503, "This region cannot reach a directory majority. Nothing was changed."),
  UNKNOWN_OUTCOME(504, "The directory may or may not have this. Ask again with the same id."),
  OVERLOADED(503, "The server is busy. Try again."),
  INTERNAL(500, "The server failed. Its log says why."),
  BAD_INVITATION(401, "This is not an invitation of this cluster. Check that you have all of it."),
  @Since(value = 2, standIn = "OVERLOADED")
  NO_AUDIT(
      503,
      "This region cannot keep audit records, because its disks are full or failing. Ask an admin."),
  /** Only a server says this, of its own view. No member stores it. */
  @Since(value = 7, standIn = "NO_LEASE")
  UPGRADE_DUE(
      503,
      "This cluster has the data of an older release, and serves nothing until an admin has run: latchkey upgrade"),

  @Since(value = 7, standIn = "NO_ROLE")
  NOT_CUT(
      401,
      "Emergency access works only in a region that is cut off, and ends at the heal. Sign in as usual: latchkey login USER"),

  @Since(value = 7, standIn = "NO_ROLE")
  OTHER_REGION(
      403,
      "An emergency sign-in works only in the region that gave it, for that region's devices."),

  @Since(value = 7, standIn = "BAD_CREDENTIALS")
  KEY_EXPIRED(401, "This key or password has expired. Ask an admin for a new one."),

  @Since(value = 7, standIn = "BAD_CREDENTIALS")
  WRONG_ADDRESS(
      401, "This key or password does not work from this address. See its from_addresses.");

  private final int httpStatus;
  private final String message;
  private final String code = name().toLowerCase(Locale.ROOT);

  Refusal(int httpStatus, String message) {
    this.httpStatus = httpStatus;
    this.message = message;
  }

  public String code() {
    return code;
  }

  public int httpStatus() {
    return httpStatus;
  }

  public String message() {
    return message;
  }

  /** Whether nothing was decided, so that the same request may yet succeed. */
  public boolean undecided() {
    return httpStatus >= 500 && this != STALE;
  }
}
