package latchkey.drill.report;

import java.util.Arrays;
import java.util.stream.IntStream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/** What became of the offered sessions, by the second in which each was due. */
final class Completion {
  final int[] offered;

  /** It logged in, and each of its commands was judged in the end. */
  final int[] completed;

  /** Some try of its mint got no yes or no, though a later one may have. */
  final int[] heldUp;

  /** Some try of its mint was refused as too much work. */
  final int[] turnedAway;

  Completion(Run run) {
    int seconds = (int) Math.ceilDiv(run.durationUs(), Timeline.SECOND_US);
    offered = new int[seconds];
    completed = new int[seconds];
    heldUp = new int[seconds];
    turnedAway = new int[seconds];
  }

  void add(Session session) {
    long dueS = Math.floorDiv(session.mints().getFirst().dueUs(), Timeline.SECOND_US);
    if (session.probing() || dueS < 0 || dueS >= offered.length) {
      return;
    }
    int second = (int) dueS;
    offered[second]++;
    completed[second] += isComplete(session) ? 1 : 0;
    heldUp[second] += session.mints().getFirst().answer().isVerdict() ? 0 : 1;
    turnedAway[second] += session.mints().stream().anyMatch(Call::isTurnedAway) ? 1 : 0;
  }

  static long sum(int[] counts, IntStream seconds) {
    return seconds.mapToLong(second -> counts[second]).sum();
  }

  static double[] series(int[] counts) {
    return Arrays.stream(counts).asDoubleStream().toArray();
  }

  private static boolean isComplete(Session session) {
    boolean opened = false;
    int unjudged = 0;
    for (Exchange exchange : session.exchanges()) {
      boolean yes = exchange.answer() == Answer.YES;
      switch (exchange.kind()) {
        case REDEEM, REUSE -> opened |= yes;
        case LOOK_UP, EXEC, COMMAND -> {
          unjudged += exchange.attempt() == 0 ? 1 : 0;
          unjudged -= yes || (exchange.answer() == Answer.NO && !exchange.isUnsure()) ? 1 : 0;
        }
        default -> {}
      }
    }
    return opened && unjudged == 0;
  }
}
