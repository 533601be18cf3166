package latchkey.store.logins;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.platforms.RadiusSession;
import latchkey.store.tables.Lists;
import org.jspecify.annotations.Nullable;

/**
 * What a line's start and stop records have said.
 *
 * @param started the tasks of the sessions that have had a start and no stop, oldest first
 * @param untracked how many more of those there are, which only a close ends
 * @param gone the tasks of sessions that are known to have ended, and whose stops may still come
 * @param owed how many stops must match those before no login is {@link Row#setAside} any more
 * @param earlyStops those that matched no start
 * @param heard 32 bits of the ids of the latest records
 */
public record Sessions(
    List<String> started,
    int untracked,
    List<String> gone,
    int owed,
    List<LoneStop> earlyStops,
    long[] heard) {
  /** A stop whose start was lost, or is still on its way. */
  public record LoneStop(String task, long heardAtMs) {}

  static final Sessions NONE = new Sessions(List.of(), 0, List.of(), 0, List.of(), new long[0]);

  /** Many times what a device allows at once, so more than this means that stops are being lost. */
  private static final int MOST_STARTED = 256;

  private static final int MOST_ENDED = 8;
  private static final int MOST_HEARD = 64;
  private static final long LATEST_START_MS = 120_000;

  public static Sessions of(List<String> started, int untracked) {
    List<String> kept = last(MOST_STARTED, started);
    return NONE.with(kept, untracked + started.size() - kept.size(), List.of());
  }

  int count() {
    return started.size() + untracked;
  }

  boolean hasHeard(SessionRecord record) {
    for (long id : heard) {
      if (id == (int) record.id()) {
        return true;
      }
    }
    return false;
  }

  Sessions hearing(SessionRecord record) {
    long[] more = Arrays.copyOfRange(heard, heard.length < MOST_HEARD ? 0 : 1, heard.length + 1);
    more[more.length - 1] = (int) record.id();
    return new Sessions(started, untracked, gone, owed, earlyStops, more);
  }

  Sessions starting(String task) {
    // A Disconnect-Request needs its session's id.
    int most = RadiusSession.namesAToken(task) ? 4 * MOST_STARTED : MOST_STARTED;
    int overflow = Math.max(0, started.size() + 1 - most);
    return with(last(most, Lists.plus(started, task)), untracked + overflow, gone);
  }

  /** Null unless a session with this task awaits its stop. */
  @Nullable Sessions stopping(String task) {
    int at = Lists.indexOf(started, it -> RadiusSession.isSame(it, task));
    if (at != Lists.NOWHERE) {
      return with(Lists.without(started, at), untracked, gone);
    }
    at = Lists.indexOf(gone, it -> RadiusSession.isSame(it, task));
    return at == Lists.NOWHERE
        ? null
        : with(started, untracked, Lists.without(gone, at)).owing(Math.max(0, owed - 1));
  }

  Sessions awaitingTheStartOf(SessionRecord stop) {
    var early = new LoneStop(stop.task(), stop.heardAtMs());
    return withEarly(last(MOST_ENDED, Lists.plus(earlyStops, early)));
  }

  /**
   * Null unless this start's stop has overtaken it. Devices use a task id again, or send none. So a
   * start that a server heard after the stop must come soon, with no login in between.
   */
  @Nullable Sessions overtaken(SessionRecord start, long lastLoginAtMs) {
    int at =
        Lists.indexOf(
            earlyStops,
            stop ->
                RadiusSession.isSame(stop.task(), start.task())
                    && (start.heardAtMs() <= stop.heardAtMs()
                        || (start.heardAtMs() - stop.heardAtMs() <= LATEST_START_MS
                            && lastLoginAtMs <= stop.heardAtMs())));
    return at == Lists.NOWHERE ? null : withEarly(Lists.without(earlyStops, at));
  }

  Sessions without(Predicate<String> ended) {
    Stream<String> all = Stream.concat(gone.stream(), started.stream().filter(ended));
    return with(Lists.keeping(started, ended.negate()), untracked, last(MOST_ENDED, all.toList()));
  }

  Sessions allEnded() {
    return with(List.of(), 0, started.isEmpty() ? last(MOST_ENDED, gone) : without(_ -> true).gone);
  }

  /** One that was taken for ended is open, so its stop must count. */
  Sessions withNoneGone() {
    return with(started, untracked, List.of());
  }

  Sessions owing(int stops) {
    return new Sessions(started, untracked, gone, stops, earlyStops, heard);
  }

  private Sessions with(List<String> open, int more, List<String> ended) {
    return new Sessions(open, more, ended, owed, earlyStops, heard);
  }

  private Sessions withEarly(List<LoneStop> stops) {
    return new Sessions(started, untracked, gone, owed, stops, heard);
  }

  private static <T> List<T> last(int most, List<T> all) {
    return all.size() <= most ? all : List.copyOf(all.subList(all.size() - most, all.size()));
  }
}
