package latchkey.store.logins;

import java.util.List;
import java.util.stream.Stream;
import latchkey.feed.View;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.store.shells.Loss;
import latchkey.store.tables.Lists;

/**
 * The plain names of a device that took tokens before it had an upstream. A token's shell under one
 * would pass for the upstream's, and so outlast its logout and its expiry.
 */
public record HandedOverLines(LoginBook book, long nowMs) {
  /** For a line with no live login. */
  public boolean mayHaveATokensShell(Line line, Loss loss) {
    Judge judge = book.judge(nowMs);
    long since = judge.view().names().handedOverAt(line);
    if (since == 0) {
      return false;
    }
    // A connection can open another session after its last stop record.
    return book.logOf(line, judge).rows().stream().anyMatch(row -> isATokens(row, since))
        || book.table().linesOf(line.device(), line.user(), true).stream()
            .flatMap(log -> judge.afterCloses(log).rows().stream())
            .anyMatch(row -> row.mayBeOpen() && row.terms().index() < since)
        || mayHaveForgottenOne(line, since, loss, judge);
  }

  /** The upstream has accepted a login. Only on a port of its own does that end an open shell. */
  public void vacate(Line line) {
    Judge judge = book.judge(nowMs);
    long since = judge.view().names().handedOverAt(line);
    LineLog log = book.logOf(line, judge);
    List<Row> left =
        Lists.keeping(
            log.rows(),
            row -> line.kind() == LineKind.SHARED && (row.mayBeOpen() || !isATokens(row, since)));
    if (left.size() < log.rows().size()) {
      book.keep(log.with(left, log.sessions()), nowMs);
    }
  }

  /** The index to note for a row that is dropped. That of a token's stays before the hand-over. */
  static long noted(View view, Line line, Row row) {
    long since = view.retirements().ofDevice(line.device()).handedOverAt();
    return since != 0 && line.loginName().isPlain() && isATokens(row, since)
        ? since - 1
        : view.index();
  }

  private static boolean isATokens(Row row, long handedOverAt) {
    return row.isNamed() || row.sinceIndex() < handedOverAt;
  }

  private boolean mayHaveForgottenOne(Line line, long since, Loss loss, Judge judge) {
    View view = judge.view();
    boolean wasLost =
        (loss.block() != 0 && loss.markIndex() < since) || view.names().splitAt(line.device()) != 0;
    return (wasLost && view.retirements().ofDevice(line.device()).mayHaveTokensShells())
        || Stream.of(line.user(), "")
            .map(user -> book.table().get(Note.class, Note.lineOf(line.device(), user, false)))
            .anyMatch(note -> note != null && note.sinceIndex() < since && !judge.isClosed(note));
  }
}
