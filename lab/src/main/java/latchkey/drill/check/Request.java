package latchkey.drill.check;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Entry;
import latchkey.drill.history.Night;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Session;
import latchkey.drill.history.Timed;

/**
 * One request as the checker weighs it.
 *
 * @param region the region of the server that was asked
 * @param home the device's region, or {@code region} where there is no device
 * @param when the time within which the answer was decided: for a copy of a redemption, from the
 *     first copy's send
 * @param owner the entry that holds it
 */
record Request(
    Operation operation, Need need, Timed timed, int region, int home, Span when, Entry owner) {

  Answer answer() {
    return timed.answer();
  }

  /** The place of the device that it is about, or -1. */
  int device() {
    return switch (owner) {
      case Session session -> session.device();
      case Night night -> night.device();
      case Rotation rotation -> rotation.device();
      default -> -1;
    };
  }

  boolean forwarded() {
    return region != home;
  }
}
