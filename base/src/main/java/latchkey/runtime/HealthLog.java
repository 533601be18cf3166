package latchkey.runtime;

import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs why something is unwell, and that it is well again. Tell it the state as often as you like:
 * it writes a change at most every 5 s, and repeats a lasting trouble once a minute.
 */
public final class HealthLog {
  private static final long QUIET_MS = 5000;
  private static final long REPEAT_MS = 60_000;

  private final Loop loop;
  private final String who;
  private final BiConsumer<Level, String> out;
  private @Nullable String logged;
  private long loggedAtMs = Long.MIN_VALUE / 2;

  public HealthLog(Loop loop, String who) {
    this(
        loop,
        who,
        (level, line) -> LoggerFactory.getLogger(HealthLog.class).atLevel(level).log(line));
  }

  HealthLog(Loop loop, String who, BiConsumer<Level, String> out) {
    this.loop = loop;
    this.who = who;
    this.out = out;
  }

  public void well() {
    note(null);
  }

  /** The words must stay the same for as long as the trouble does. */
  public void unwell(String why) {
    note(why);
  }

  private void note(@Nullable String trouble) {
    boolean changed = !Objects.equals(trouble, logged);
    if ((changed || trouble != null)
        && loop.monotonicMs() - loggedAtMs >= (changed ? QUIET_MS : REPEAT_MS)) {
      logged = trouble;
      loggedAtMs = loop.monotonicMs();
      if (trouble == null) {
        out.accept(Level.INFO, who + " is well again");
      } else {
        out.accept(Level.WARN, who + " is unwell: " + trouble);
      }
    }
  }
}
