package latchkey.client;

import latchkey.api.Problem;

/** A server answered with an error. */
public final class ProblemException extends RuntimeException {
  private final transient Problem problem;
  private final int retryAfterS;

  public ProblemException(Problem problem) {
    this(problem, 0);
  }

  ProblemException(Problem problem, int retryAfterS) {
    super(problem.detail(), null, false, false);
    this.problem = problem;
    this.retryAfterS = retryAfterS;
  }

  /** How long the server asked its caller to wait, or 0. */
  public int retryAfterS() {
    return retryAfterS;
  }

  public Problem problem() {
    return problem;
  }
}
