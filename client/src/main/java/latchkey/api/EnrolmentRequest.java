package latchkey.api;

/**
 * {@code POST /v1/enrolments}: what an invited engineer will sign in with.
 *
 * @param totpSecret base32
 * @param code a present code of that secret, which this spends
 */
public record EnrolmentRequest(String requestId, String password, String totpSecret, String code) {
  @Override
  public String toString() {
    return "EnrolmentRequest";
  }
}
