package latchkey.consensus.floor;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.stream.Stream;
import latchkey.consensus.Position;
import latchkey.consensus.Promise;

/** The arithmetic of floors. */
final class FloorRules {
  static final Promise NOTHING = new Promise(0, Position.START);

  private static final Instant FIRST_ERA = Instant.parse("2025-01-01T00:00:00Z");

  /** The clock gives an era for each minute up to this one, and then for each quarter hour. */
  private static final long LAST_BY_THE_MINUTE = 1 << 21;

  private static final long MINUTES_PER_LATER_ERA = 15;

  /**
   * Reached in 2086, or by a wrong clock. From era 2^22 on, an index of the feed would pass for the
   * number of a local lock, and from 2^23 on it would not fit a JSON number.
   */
  private static final long LAST_BY_THE_CLOCK = (1 << 22) - (1 << 16);

  /** Their indexes in the feed take up a quarter of an era's. */
  private static final long SECONDS_TOLD_APART = 4096;

  private FloorRules() {}

  static Position max(Position a, Position b) {
    return a.compareTo(b) >= 0 ? a : b;
  }

  static Promise max(Promise a, Promise b) {
    return new Promise(Math.max(a.term(), b.term()), max(a.position(), b.position()));
  }

  static Promise highestPromise(Collection<Answer> answers) {
    return answers.stream().map(Answer::promised).reduce(NOTHING, FloorRules::max);
  }

  /**
   * The floor of a member that has no record. If a peer is in doubt too, the two may have forgotten
   * something together. The floor then uses up the stretch, so that the log shows where that was.
   */
  static Promise fromPeers(Promise own, Collection<Answer> peers) {
    Promise highest = highestPromise(peers);
    boolean inDoubt =
        peers.stream()
            .map(peer -> peer.promised().term())
            .anyMatch(term -> term == Position.endOfStretch(term));
    long term = Math.max(own.term(), highest.term());
    return new Promise(inDoubt ? Position.endOfStretch(term) : term, highest.position());
  }

  static Position longestLog(Collection<Answer> answers) {
    return answers.stream().map(Answer::actual).reduce(Position.START, FloorRules::max);
  }

  /**
   * Whether the group's disks can vouch for all that was committed. An entry is on two of the
   * three, so two that are known to have forgotten may have taken it with them.
   */
  static boolean vouch(Answer own, Collection<Answer> peers) {
    return peers.stream().anyMatch(Answer::overriding)
        || Stream.concat(Stream.of(own), peers.stream()).filter(Answer::whole).count() >= 2;
  }

  /**
   * The first term of a new era. The clock keeps it above eras that this member never heard of, or
   * has forgotten.
   */
  static long newEra(long highestTerm, long wallMs) {
    long minutes = Duration.between(FIRST_ERA, Instant.ofEpochMilli(wallMs)).toMinutes();
    long slowed = LAST_BY_THE_MINUTE + (minutes - LAST_BY_THE_MINUTE) / MINUTES_PER_LATER_ERA;
    long byClock = Math.min(Math.min(minutes, slowed), LAST_BY_THE_CLOCK);
    long era = Math.max((highestTerm >>> Position.ERA_SHIFT) + 1, byClock);
    return era << Position.ERA_SHIFT;
  }

  static long secondInEra(long era, long timeMs) {
    return Math.floorMod(secondsInto(era, timeMs), SECONDS_TOLD_APART);
  }

  static long eraBegunAt(long era, long timeMs) {
    long laps = secondsInto(era, timeMs) / SECONDS_TOLD_APART;
    return Math.max(era, Math.min(era + laps, LAST_BY_THE_CLOCK));
  }

  private static long secondsInto(long era, long timeMs) {
    long slowed = LAST_BY_THE_MINUTE + (era - LAST_BY_THE_MINUTE) * MINUTES_PER_LATER_ERA;
    // A disk of the present era takes the next one before the clock gives it.
    Instant from =
        FIRST_ERA.plus(Duration.ofMinutes(Math.max(era, slowed) - MINUTES_PER_LATER_ERA));
    return Duration.between(from, Instant.ofEpochMilli(timeMs)).toSeconds();
  }
}
