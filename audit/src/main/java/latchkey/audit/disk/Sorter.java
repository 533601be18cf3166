package latchkey.audit.disk;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import latchkey.audit.Page;
import latchkey.audit.Stored;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a file's lines into pages that each span a short time, so that a search can skip them. It
 * parts the servers, whose clocks may differ, and keeps each one's lines in their order.
 */
final class Sorter {
  /** A record further than this from the one before starts a page, unless it simply came later. */
  private static final long JUMP_MS = 10_000;

  private static final long MAX_HELD_BYTES = 32 << 20;

  private static final class Pile {
    final StringBuilder lines = new StringBuilder();
    @Nullable Stored last;
  }

  private final Archive.Writer writer;
  private final Map<String, Pile> piles = new LinkedHashMap<>();
  private String server = "";
  private long heldBytes;

  Sorter(Archive.Writer writer) {
    this.writer = writer;
  }

  /** A line that is no record stays with the one before it. */
  void add(String lines) throws IOException {
    for (int start = 0, end; start < lines.length(); start = end) {
      int newline = lines.indexOf('\n', start);
      end = newline < 0 ? lines.length() : newline + 1;
      Stored record = newline < 0 ? null : Stored.parse(lines.substring(start, newline));
      server = record == null ? server : record.server();
      Pile pile = piles.computeIfAbsent(server, _ -> new Pile());
      if (pile.lines.length() + end - start > Page.BYTES || jumps(pile.last, record)) {
        flush(pile);
      }
      pile.lines.append(lines, start, end);
      pile.last = record == null ? pile.last : record;
      heldBytes += end - start;
    }
    if (heldBytes > MAX_HELD_BYTES) {
      flush();
    }
  }

  /** The pile of the last line comes last, since that line may lack its end. */
  void flush() throws IOException {
    Pile last = piles.remove(server);
    for (Pile pile : piles.values()) {
      flush(pile);
    }
    if (last != null) {
      flush(last);
    }
    piles.clear();
  }

  private void flush(Pile pile) throws IOException {
    if (!pile.lines.isEmpty()) {
      writer.addPage(pile.lines.toString());
      heldBytes -= pile.lines.length();
      pile.lines.setLength(0);
    }
  }

  private static boolean jumps(@Nullable Stored last, @Nullable Stored next) {
    if (last == null || next == null) {
      return false;
    }
    long stepMs = next.timeMs() - last.timeMs();
    boolean follows = next.seq() == last.seq() + 1 && next.run().equals(last.run());
    return stepMs < -JUMP_MS || (stepMs > JUMP_MS && !follows);
  }
}
