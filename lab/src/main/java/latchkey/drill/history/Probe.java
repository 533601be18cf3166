package latchkey.drill.history;

import latchkey.wire.Since;

/**
 * One request that is made beside the load, over any protocol.
 *
 * @param reason with a yes, the state that the reply names, if any
 */
@Since(7)
public record Probe(int server, long dueUs, int tookUs, Answer answer, String reason)
    implements Timed {
  @Override
  public int heldUs() {
    return 0;
  }

  public boolean granted() {
    return answer == Answer.YES;
  }
}
