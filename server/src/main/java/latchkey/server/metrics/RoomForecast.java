package latchkey.server.metrics;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When one disk will be full, if its room goes on shrinking as it did in the last hour. The window
 * is long because room falls while a file is written, and comes back when it is compressed.
 */
final class RoomForecast {
  private static final long WINDOW_MS = 3_600_000;

  /** A start writes more than the minutes after it do. */
  private static final long LEAST_SPAN_MS = 60_000;

  private record Reading(long atMs, long roomBytes) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  synchronized void add(long nowMs, long roomBytes) {
    readings.add(new Reading(nowMs, roomBytes));
    while (readings.getFirst().atMs() < nowMs - WINDOW_MS) {
      readings.removeFirst();
    }
  }

  /** Infinite if the room is not shrinking, or it is too soon to say. */
  synchronized double secondsLeft() {
    if (readings.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    Reading first = readings.getFirst();
    Reading last = readings.getLast();
    if (last.roomBytes() <= 0) {
      return 0;
    }
    long spanMs = last.atMs() - first.atMs();
    long usedBytes = first.roomBytes() - last.roomBytes();
    return usedBytes <= 0 || spanMs < LEAST_SPAN_MS
        ? Double.POSITIVE_INFINITY
        : spanMs / 1000.0 * last.roomBytes() / usedBytes;
  }
}
