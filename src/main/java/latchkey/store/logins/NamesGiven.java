package latchkey.store.logins;

import java.time.Duration;
import java.util.List;
import latchkey.model.Line;
import latchkey.store.tables.Lists;

/** The sign-in names that a principal was lately offered on a device that makes accounts. */
record NamesGiven(Line line, List<Given> names) implements Entry {
  record Given(long name, long atMs) {}

  private static final int MOST_IN_A_DAY = 16;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  static NamesGiven none(String device, String principal) {
    return new NamesGiven(Note.lineOf(device, principal, false), List.of());
  }

  boolean has(long name) {
    return names.stream().anyMatch(it -> it.name() == name);
  }

  /** With this name too, if there is room for it. */
  NamesGiven with(long name, long nowMs) {
    List<Given> recent = recent(nowMs);
    return has(name) || recent.size() >= MOST_IN_A_DAY
        ? this
        : new NamesGiven(line, Lists.plus(recent, new Given(name, nowMs)));
  }

  List<Given> recent(long nowMs) {
    return Lists.keeping(names, it -> nowMs - it.atMs() < DAY_MS);
  }
}
