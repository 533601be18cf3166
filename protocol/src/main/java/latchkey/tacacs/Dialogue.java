package latchkey.tacacs;

import latchkey.tacacs.AuthenticationReply.Status;
import org.jspecify.annotations.Nullable;

/** Where a login stands on its way to a user name and a password (RFC 8907 §5.4.2). */
sealed interface Dialogue {
  /** The login cannot work by the method that the device chose. */
  record Refused(Caller caller, String reason) implements Dialogue {}

  record Complete(Caller caller, String password) implements Dialogue {
    @Override
    public String toString() {
      return "Complete";
    }
  }

  /** Waits for the user name if the caller has none, and else for the password. */
  record Asking(Caller caller, int userPrompts) implements Dialogue {
    /** §5.4.2.1 recommends this limit. */
    private static final int MAX_USER_PROMPTS = 3;

    private static final int MAX_USER_LENGTH = 255;

    AuthenticationReply prompt() {
      return caller.user().isEmpty()
          ? new AuthenticationReply(Status.GET_USER, "Username: ")
          : new AuthenticationReply(Status.GET_PASSWORD, "Password: ");
    }

    Dialogue answer(String typed) {
      if (!caller.user().isEmpty()) {
        return new Complete(caller, typed);
      }
      if (typed.length() > MAX_USER_LENGTH
          || (typed.isEmpty() && userPrompts == MAX_USER_PROMPTS)) {
        return new Refused(caller, "A user name is needed.");
      }
      return new Asking(new Caller(typed, caller.port(), caller.remoteAddress()), userPrompts + 1);
    }
  }

  static Dialogue begin(AuthenticationStart start, boolean passwordInStart) {
    Caller caller = start.caller();
    Objection objection = objection(start);
    if (objection != null) {
      return new Refused(caller, objection.reason());
    }
    boolean hasBoth = passwordInStart && !caller.user().isEmpty() && !start.data().isEmpty();
    return hasBoth || start.type() == AuthenticationStart.PAP
        ? new Complete(caller, start.data())
        : new Asking(caller, 1);
  }

  /** Why no token can log in by this method. */
  record Objection(String method, String reason) {}

  static @Nullable Objection objection(AuthenticationStart start) {
    if (start.action() != AuthenticationStart.ACTION_LOGIN) {
      return new Objection(
          "password",
          "Only logins are supported: a token is not a password that can be changed or sent.");
    }
    if (start.service() == AuthenticationStart.SERVICE_ENABLE) {
      return new Objection(
          "enable", "Enable is not supported: your role sets the privilege level at login.");
    }
    return switch (start.type()) {
      case AuthenticationStart.ASCII, AuthenticationStart.PAP -> null;
      case AuthenticationStart.CHAP, AuthenticationStart.MSCHAP, AuthenticationStart.MSCHAPV2 ->
          new Objection(
              "chap",
              "CHAP cannot work, because only hashes of tokens are kept. Use ASCII or PAP.");
      default ->
          new Objection("other", "This authentication type is not supported. Use ASCII or PAP.");
    };
  }
}
