package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/** What two engineers on call asked of one region, and were told. */
@Since(7)
public record Night(int region, List<Step> steps) implements Entry {
  /** Each request to extend is for this long. */
  public static final int EXTENSION_S = 15;

  /** What was asked for. */
  public enum Ask {
    SIGN_IN,
    /** A signature that has worked, sent again. */
    REPLAY,
    MINT,
    /** A token for another region's device. */
    MINT_ABROAD,
    LOG_IN,
    /** A command that only the emergency role permits. */
    REPAIR,
    /** A command that only the ordinary role permits. */
    ROUTINE,
    EXTEND
  }

  /**
   * One request.
   *
   * @param signIn the place among the steps of the sign-in that it used, or its own
   * @param answer "yes", "no (CODE)", or "nothing" and why
   */
  public record Step(
      Ask ask, String person, String server, int signIn, long sentUs, long endedUs, String answer) {
    public boolean granted() {
      return answer.equals("yes");
    }
  }
}
