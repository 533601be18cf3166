package latchkey.store.logins;

import java.util.List;
import latchkey.model.platforms.Line;

/**
 * The live ones among some of a shard's newest lines.
 *
 * @param next what to ask for to get those before them, or 0 if there are no more to be had
 */
public record BusyLines(List<Live> lines, long next) {
  /** A line, as {@link LiveLines} would describe it. */
  public record Live(Line line, LineSummary summary) {}

  /** A page may have been made this long before it was asked for. */
  public static final long MAX_AGE_MS = 500;

  public static final BusyLines NONE = new BusyLines(List.of(), 0);
}
