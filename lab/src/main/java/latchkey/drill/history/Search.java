package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/**
 * What a search of the audit log found once the run was over. It covers every sign-in and change,
 * and the sessions of some devices.
 *
 * @param stride those devices are the ones whose positions are multiples of this
 * @param unanswered the names of the regions whose records it may lack
 * @param setUpUs how long before time zero it began
 */
@Since(2)
public record Search(int stride, List<String> unanswered, List<Found> found, @Since(4) long setUpUs)
    implements Entry {

  /** How many records there are of one trace. */
  public record Found(Trace trace, int records) {}
}
