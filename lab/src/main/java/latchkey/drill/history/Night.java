package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/** What two engineers on call asked of one region and one of its devices, and were told. */
@Since(7)
public record Night(int region, int device, List<Step> steps) implements Entry {
  /** Each request to extend is for this long. */
  public static final int EXTENSION_S = 15;

  public static final String WAITING = "waiting";
  public static final String EXTENDED = "extended";

  /** What was asked for. */
  public enum Ask {
    /** The server's state. */
    STATUS,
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
   */
  public record Step(Ask ask, String person, int signIn, Probe probe) {
    /** Whether it got a yes that names this state. */
    public boolean says(String state) {
      return probe.granted() && probe.reason().equals(state);
    }
  }
}
