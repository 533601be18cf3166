package latchkey.model;

/**
 * Makes a grant one that a principal has asked for.
 *
 * @param under the grant that lets the principal ask
 * @param decidedBy who last approved or denied it, or nothing
 */
public record AccessRequest(
    String under,
    String reason,
    long durationMs,
    long requestedAtMs,
    State state,
    String decidedBy) {
  public enum State {
    PENDING,
    APPROVED,
    DENIED
  }
}
