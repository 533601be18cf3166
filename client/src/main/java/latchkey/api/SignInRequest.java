package latchkey.api;

import org.jspecify.annotations.Nullable;

/** {@code POST /v1/sign-ins}: an engineer's password and code, or a job's key. */
public record SignInRequest(
    @Nullable String user,
    @Nullable String password,
    @Nullable String code,
    @Nullable String requestId,
    @Nullable String key) {

  /** A retry with the same request id gets the same sign-in, though the code is spent. */
  public static SignInRequest withCode(
      String user, String password, String code, String requestId) {
    return new SignInRequest(user, password, code, requestId, null);
  }

  public static SignInRequest withKey(String key) {
    return new SignInRequest(null, null, null, null, key);
  }

  @Override
  public String toString() {
    return "SignInRequest[" + (key == null ? user : "a key") + "]";
  }
}
