package latchkey.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A member's estimate of its group's time: the median of the three members' wall clocks.
 *
 * <p>Each clock is held as an offset from this process's monotonic clock. With one of the three
 * unheard, the last estimate takes its place in the median, so one clock's jump still moves
 * nothing.
 */
final class GroupClock {
  /** One member's clocks. The estimate is 0 while it has none. */
  record Reading(long wallMs, long estimateMs) {}

  private record Sample(long offsetMs, long takenAtMs) {}

  static final long MAX_ROUND_TRIP_MS = 1000;
  private static final long SAMPLE_LIFETIME_MS = 60_000;

  /** How far one member's estimate may be behind an entry that another member stamped. */
  private static final long DISAGREEMENT_MS = MAX_ROUND_TRIP_MS;

  private final Loop loop;
  private final Map<String, Sample> samples = new TreeMap<>();
  private @Nullable Long estimateOffsetMs;
  private long loggedMs;

  GroupClock(Loop loop) {
    this.loop = loop;
  }

  /** False until a peer has been heard: a member's own clock alone proves nothing. */
  boolean isKnown() {
    return estimateOffsetMs != null;
  }

  /** 0 while unknown. */
  long nowMs() {
    return estimateOffsetMs == null ? 0 : loop.monotonicMs() + estimateOffsetMs;
  }

  Reading read() {
    return new Reading(loop.wallMs(), nowMs());
  }

  void heard(String peer, Reading reading, long askedAtMs) {
    long now = loop.monotonicMs();
    if (now - askedAtMs > MAX_ROUND_TRIP_MS) {
      return;
    }
    long readAt = (askedAtMs + now) / 2;
    samples.put(peer, new Sample(reading.wallMs() - readAt, now));
    samples.values().removeIf(sample -> now - sample.takenAtMs() > SAMPLE_LIFETIME_MS);

    var offsets = new ArrayList<>(List.of(loop.wallMs() - now));
    samples.values().forEach(sample -> offsets.add(sample.offsetMs()));
    if (offsets.size() == 2 && estimateOffsetMs != null) {
      offsets.add(estimateOffsetMs);
    } else if (offsets.size() == 2 && reading.estimateMs() != 0) {
      offsets.add(reading.estimateMs() - readAt);
    }
    Collections.sort(offsets);
    // Of two, the earlier: time that ran ahead can never be taken back.
    estimateOffsetMs = offsets.get((offsets.size() - 1) / 2);
    distrustAClockBehindTheLog();
  }

  /** The group's log has reached this time. */
  void logged(long timeMs) {
    loggedMs = timeMs;
    distrustAClockBehindTheLog();
  }

  /**
   * Two members that start without the third have no median. If the earlier of their clocks shows a
   * time that the log has passed, it is the wrong one, and trusting it would stop the group's time.
   */
  private void distrustAClockBehindTheLog() {
    if (samples.size() == 1 && nowMs() < loggedMs - DISAGREEMENT_MS) {
      long peerOffsetMs = samples.values().iterator().next().offsetMs();
      estimateOffsetMs = Math.max(peerOffsetMs, loop.wallMs() - loop.monotonicMs());
    }
  }
}
