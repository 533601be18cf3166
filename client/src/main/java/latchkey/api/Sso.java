package latchkey.api;

import java.time.Instant;

/** The bodies of a single sign-on. Those that hold a secret print no field. */
public interface Sso {
  /** {@code POST /v1/sso/attempts}. */
  record AttemptRequest(String redirectUri) {}

  /**
   * The caller keeps {@code attempt}, and sends a browser to the URL. It returns with {@code
   * state}.
   */
  record AttemptReply(String authorizationUrl, String state, String attempt, Instant expiresAt) {
    @Override
    public String toString() {
      return "AttemptReply";
    }
  }

  /** {@code POST /v1/sso/proofs}. {@code response} is the query that the browser returned with. */
  record ProofRequest(String attempt, String response) {
    @Override
    public String toString() {
      return "ProofRequest";
    }
  }

  record ProofReply(String proof) {
    @Override
    public String toString() {
      return "ProofReply";
    }
  }
}
