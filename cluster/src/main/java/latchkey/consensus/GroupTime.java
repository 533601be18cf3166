package latchkey.consensus;

import java.util.concurrent.CompletableFuture;
import latchkey.link.Lane;

/** Asks a member what time it is. Call it on the loop. */
public final class GroupTime {
  private GroupTime() {}

  /** Its group's time, or 0 if it does not know. */
  public static CompletableFuture<Long> at(String member, Surroundings around) {
    return readClock(member, around).thenApply(GroupClock.Reading::estimateMs);
  }

  /** Its group's time, or its own clock's if it does not know that. */
  public static CompletableFuture<Long> guessAt(String member, Surroundings around) {
    return readClock(member, around)
        .thenApply(it -> it.estimateMs() == 0 ? it.wallMs() : it.estimateMs());
  }

  static CompletableFuture<GroupClock.Reading> readClock(String member, Surroundings around) {
    int level = around.level().get();
    byte[] call = Call.CODEC.encode(new Call.ReadClock(), level);
    return around
        .link()
        .call(member, Lane.LIVE, call, GroupClock.MAX_ROUND_TRIP_MS)
        .thenApply(reply -> Reply.open(reply, GroupClock.Reading.class, level));
  }
}
