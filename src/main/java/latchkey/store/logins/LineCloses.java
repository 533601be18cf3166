package latchkey.store.logins;

import java.util.List;
import latchkey.model.Line;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.store.tables.Lists;

/** Takes one line off the listings. No name comes back by this, which takes a directory change. */
public record LineCloses(LoginBook book, long nowMs) {
  /** The device has said that the line, as it was listed, has no session left. */
  public void disconnected(Line line, long fingerprint) {
    book.keep(withoutSessions(line, fingerprint, nowMs), nowMs);
  }

  /**
   * An admin vouches for the same, and the logins end too.
   *
   * @param fingerprint 0 if the admin names only the time of a listing
   */
  public void end(Line line, long fingerprint, long seenAtMs) {
    LineLog log = withoutSessions(line, fingerprint, seenAtMs);
    book.keep(log.with(log.rows().stream().map(Row::asExpired).toList(), log.sessions()), nowMs);
  }

  /** Those of the line's principal on its device. */
  public void dropNotes(Line line) {
    for (boolean unasked : List.of(false, true)) {
      book.table().remove(new Note(Note.lineOf(line.device(), line.user(), unasked), 0, false, 0));
    }
  }

  private LineLog withoutSessions(Line line, long fingerprint, long seenAtMs) {
    Judge judge = book.judge(nowMs);
    LineLog log = book.logOf(line, judge);
    boolean changed =
        fingerprint != 0
            ? log.fingerprint() != fingerprint
            : log.newest(Row.Terms::atMs) >= seenAtMs;
    if (changed && log.open() > 0) {
      throw new Refused(
          Refusal.CONFLICT,
          "The line has changed since it was listed. List it and close it again.");
    }
    return log.with(
            Lists.keeping(log.rows(), row -> judge.outlastsAClose(log, row)), log.sessions())
        .allStopped();
  }
}
