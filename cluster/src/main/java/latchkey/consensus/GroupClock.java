package latchkey.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's estimate of its group's time: the median of the three members' wall clocks.
 *
 * <p>Each clock is held as an offset from this process's monotonic clock. With one of the three
 * unheard, the last estimate takes its place in the median, so one clock's jump still moves
 * nothing.
 *
 * <p>Two members that start without the third have no median. If their clocks disagree, neither is
 * believed: the earlier could keep expired credentials alive, and time that ran ahead can never be
 * taken back. The time is unknown until the third member, another group or the log decides.
 */
final class GroupClock {
  /** One member's clocks. The estimate is 0 while it has none. */
  record Reading(long wallMs, long estimateMs) {}

  private record Sample(long offsetMs, long takenAtMs) {}

  /** The offsets of this member's clock and its only peer's, one of which is wrong. */
  private record Dispute(String peer, long earlierMs, long laterMs) {
    long nearerTo(long offsetMs) {
      return offsetMs - earlierMs < laterMs - offsetMs ? earlierMs : laterMs;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(GroupClock.class);

  static final long MAX_ROUND_TRIP_MS = 1000;
  private static final long SAMPLE_LIFETIME_MS = 60_000;

  /** Two right clocks can seem half a round trip apart. */
  private static final long AGREEMENT_MS = MAX_ROUND_TRIP_MS;

  /** Well over how far a right clock may be behind an entry that another member stamped. */
  private static final long LOG_SLACK_MS = 5 * AGREEMENT_MS;

  private final Loop loop;
  private final Map<String, Sample> samples = new TreeMap<>();
  private @Nullable Long estimateOffsetMs;
  private @Nullable Dispute dispute;
  private long loggedMs;

  GroupClock(Loop loop) {
    this.loop = loop;
  }

  /** False until two clocks agree: one alone proves nothing. */
  boolean isKnown() {
    return estimateOffsetMs != null;
  }

  /** In words for an operator, while two clocks disagree and nothing has decided between them. */
  @Nullable String waitingFor() {
    return dispute == null
        ? null
        : "a third clock, since its own and that of %s differ by %d s"
            .formatted(dispute.peer(), (dispute.laterMs() - dispute.earlierMs()) / 1000);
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
    if (offsets.size() > 2) {
      settle(offsets.get(1));
    } else if (offsets.getLast() - offsets.getFirst() <= AGREEMENT_MS) {
      settle((offsets.getFirst() + offsets.getLast()) / 2);
    } else {
      boolean isNews = dispute == null;
      dispute = new Dispute(peer, offsets.getFirst(), offsets.getLast());
      if (isNews) {
        LOG.warn("This member cannot tell the time. It waits for {}.", waitingFor());
      }
      ruleOutAClockBehindTheLog();
    }
  }

  /**
   * Another group's time settles a dispute for the clock that agrees with it. Its members' wall
   * clocks would not do, since one of them may be the very clock that is wrong.
   */
  void heardReferee(Reading reading, long askedAtMs) {
    long now = loop.monotonicMs();
    if (dispute == null || reading.estimateMs() == 0 || now - askedAtMs > MAX_ROUND_TRIP_MS) {
      return;
    }
    long offsetMs = reading.estimateMs() - (askedAtMs + now) / 2;
    long nearerMs = dispute.nearerTo(offsetMs);
    if (Math.abs(nearerMs - offsetMs) <= AGREEMENT_MS) {
      settle(nearerMs);
    }
  }

  /** The group's log has reached this time. */
  void logged(long timeMs) {
    loggedMs = timeMs;
    ruleOutAClockBehindTheLog();
  }

  private void ruleOutAClockBehindTheLog() {
    if (dispute != null && loop.monotonicMs() + dispute.earlierMs() < loggedMs - LOG_SLACK_MS) {
      settle(dispute.laterMs());
    }
  }

  private void settle(long offsetMs) {
    estimateOffsetMs = offsetMs;
    if (dispute != null) {
      dispute = null;
      LOG.info("The group's time is known. This clock is {} ms off.", loop.wallMs() - nowMs());
    }
  }
}
