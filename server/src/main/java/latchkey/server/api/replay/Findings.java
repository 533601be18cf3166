package latchkey.server.api.replay;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import latchkey.api.Replay;
import latchkey.api.Replay.Changed;
import latchkey.api.Replay.NewPrivilege;

/** The sums of one replay, in bounded memory. Safe to share between threads. */
final class Findings {
  private static final int MOST_GROUPS = 100_000;
  private static final int MOST_LISTED = 1000;
  private static final String OTHERS = "(others)";

  private record Group(boolean permitted, String user, String role, String command) {}

  private record Level(String user, int before, int after) {}

  private static final class Sums {
    final String example;
    final String device;
    final LongAdder accounted = new LongAdder();
    final LongAdder permitted = new LongAdder();
    final LongAdder refused = new LongAdder();

    Sums(String example, String device) {
      this.example = example;
      this.device = device;
    }

    /** A command that ran may have a record of its permit and one of its accounting. */
    long commands() {
      return Math.max(accounted.sum(), permitted.sum()) + refused.sum();
    }
  }

  private final LongAdder judged = new LongAdder();
  private final LongAccumulator oldestMs = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final Map<String, LongAdder> unjudged = new ConcurrentHashMap<>();
  private final Map<Group, Sums> groups = new ConcurrentHashMap<>();
  private final Map<Level, String> levels = new ConcurrentHashMap<>();

  void read(long records, long sinceMs) {
    judged.add(records);
    oldestMs.accumulate(sinceMs);
  }

  void cannotJudge(String reason, long records) {
    unjudged.computeIfAbsent(reason, _ -> new LongAdder()).add(records);
  }

  void newLevel(String user, int before, int after, String device) {
    levels.putIfAbsent(new Level(user, before, after), device);
  }

  /** The command is masked. The outcome is the recorded one, which accounting lacks. */
  void changed(
      boolean permitted,
      String user,
      String role,
      String command,
      String device,
      String outcome,
      long records) {
    var group = new Group(permitted, user, role, outlineOf(command));
    Sums sums = groups.get(group);
    if (sums == null) {
      Group kept = groups.size() < MOST_GROUPS ? group : new Group(permitted, user, role, OTHERS);
      sums = groups.computeIfAbsent(kept, _ -> new Sums(command, device));
    }
    (outcome.isEmpty() ? sums.accounted : outcome.equals("ok") ? sums.permitted : sums.refused)
        .add(records);
  }

  Replay done(boolean concernsNobody, List<String> unanswered) {
    var others = new TreeMap<String, Long>();
    unjudged.forEach((reason, count) -> others.put(reason, count.sum()));
    List<Changed> denials = rows(false);
    List<Changed> permits = rows(true);
    return new Replay(
        concernsNobody,
        judged.sum(),
        others,
        oldestMs.get() == Long.MAX_VALUE ? null : Instant.ofEpochMilli(oldestMs.get()).toString(),
        denials.stream().mapToLong(Changed::count).sum(),
        permits.stream().mapToLong(Changed::count).sum(),
        denials.stream().limit(MOST_LISTED).toList(),
        permits.stream().limit(MOST_LISTED).toList(),
        levels.entrySet().stream()
            .map(
                it ->
                    new NewPrivilege(
                        it.getKey().user(),
                        it.getKey().before(),
                        it.getKey().after(),
                        it.getValue()))
            .sorted(comparing(NewPrivilege::toString))
            .toList(),
        unanswered);
  }

  private List<Changed> rows(boolean permitted) {
    return groups.entrySet().stream()
        .filter(it -> it.getKey().permitted() == permitted)
        .map(it -> row(it.getKey(), it.getValue()))
        .sorted(
            comparingLong(Changed::count)
                .reversed()
                .thenComparing(Changed::user)
                .thenComparing(Changed::command))
        .toList();
  }

  private static Changed row(Group group, Sums sums) {
    return new Changed(
        group.user(), group.role(), group.command(), sums.commands(), sums.example, sums.device);
  }

  /** Otherwise each address that was pinged would be a row. */
  private static String outlineOf(String command) {
    var outline = new StringBuilder(command.length());
    int word = 0;
    boolean hasADigit = false;
    for (int at = 0; at <= command.length(); at++) {
      char letter = at < command.length() ? command.charAt(at) : ' ';
      hasADigit |= letter >= '0' && letter <= '9';
      if (letter == ' ') {
        (hasADigit ? outline.append('*') : outline.append(command, word, at)).append(' ');
        word = at + 1;
        hasADigit = false;
      }
    }
    return outline.substring(0, outline.length() - 1);
  }
}
