package latchkey.drill.history;

/**
 * One HTTPS request.
 *
 * @param status the HTTP status, or 0 if none came
 * @param id the id of the sign-in or token that was issued, or empty
 * @param index the directory index of a saved change, or 0
 */
public record Call(
    int server,
    long dueUs,
    int heldUs,
    int tookUs,
    Answer answer,
    int status,
    String reason,
    String id,
    long index)
    implements Timed {

  /** Whether the server refused it as more work than it should take on. */
  public boolean isTurnedAway() {
    return answer == Answer.UNAVAILABLE
        && (reason.equals("overloaded") || reason.equals("throttled"));
  }

  /** This call on a clock that reads so much more. */
  public Call shifted(long byUs) {
    return new Call(server, dueUs + byUs, heldUs, tookUs, answer, status, reason, id, index);
  }
}
