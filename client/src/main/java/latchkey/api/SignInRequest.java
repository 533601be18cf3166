package latchkey.api;

import org.jspecify.annotations.Nullable;

/** {@code POST /v1/sign-ins}: an engineer's password and code or proof, or a job's key. */
public record SignInRequest(
    @Nullable String user,
    @Nullable String password,
    @Nullable String code,
    @Nullable String requestId,
    @Nullable String key,
    @Nullable String proof) {

  /** A retry with the same request id gets the same sign-in, though the code is spent. */
  public static SignInRequest withCode(
      String user, String password, String code, String requestId) {
    return new SignInRequest(user, password, code, requestId, null, null);
  }

  public static SignInRequest withKey(String key) {
    return new SignInRequest(null, null, null, null, key, null);
  }

  /** The last step of a single sign-on, which may be repeated in the same way. */
  public static SignInRequest withProof(String proof, String requestId) {
    return new SignInRequest(null, null, null, requestId, null, proof);
  }

  @Override
  public String toString() {
    return "SignInRequest[" + (key == null ? user : "a key") + "]";
  }
}
