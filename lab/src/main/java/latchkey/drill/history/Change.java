package latchkey.drill.history;

import java.util.List;

/**
 * One batch of marks.
 *
 * @param calls every try in order, all with one request id
 */
public record Change(Origin origin, List<Mark> marks, List<Call> calls) implements Entry {

  /** The part of the workload that asked for a change. */
  public enum Origin {
    STANDING,
    STEADY,
    FLOOD
  }
}
