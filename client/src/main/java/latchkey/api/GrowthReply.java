package latchkey.api;

import java.util.List;

/**
 * How many shards a region has, and how far its devices have moved to the newest.
 *
 * @param waitingFor why the shards that were asked for have not been added yet
 */
public record GrowthReply(int shards, int stepsDone, int steps, List<String> waitingFor) {
  public boolean hasFinished() {
    return stepsDone == steps && waitingFor.isEmpty();
  }
}
