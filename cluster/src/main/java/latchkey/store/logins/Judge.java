package latchkey.store.logins;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.marks.Fate;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Minted;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.RadiusSession;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * What one view of the directory makes of a shard's entries. Nothing is written down when a mark
 * arrives, so a mark costs a shard no more than it costs its mirror.
 *
 * @param lostTheUpgrade its state is from before the upgrade, which judged a later one
 */
public record Judge(View view, long nowMs, Doubts doubts, boolean lostTheUpgrade) {
  /**
   * Whether commands may run on a line: if there is no refusal, until then, under that login.
   *
   * @param counted the serial of its newest token if it has yet to show its claim to its port, or
   *     else 0
   * @param from where its live logins came from, if its shells may name any address
   */
  public record Verdict(
      @Nullable Refusal refusal,
      long untilMs,
      Optional<Minted> login,
      long counted,
      List<String> from) {
    static final Verdict NO_LOGIN = new Verdict(Refusal.NO_LOGIN, 0);

    public Verdict(Refusal refusal, long untilMs) {
      this(refusal, untilMs, Optional.empty(), 0, List.of());
    }
  }

  /**
   * As {@link #verdict}, but a port that may be another record's is barred. That verdict keeps its
   * login, so that a server knows to ask the other record's shard.
   */
  Verdict verdictOnAnyBox(LineLog log) {
    Verdict own = verdict(log);
    Line line = log.line();
    return own.refusal() == null
            && line.kind() == LineKind.OWN_PORT
            && log.rows().stream()
                .anyMatch(
                    it -> it.isNamed() && view.names().mayBeOnAnothersPort(it.tokenOn(line), line))
        ? new Verdict(Refusal.BARRED, own.untilMs(), own.login(), own.counted(), own.from())
        : own;
  }

  /** Any live login lets a line run, but a dead one denies all that share its own port. */
  public Verdict verdict(LineLog log) {
    long untilMs = 0;
    Refusal refusal = null;
    Row newest = null;
    for (Row row : log.rows().reversed()) {
      if (log.line().kind() != LineKind.OWN_PORT && untilMs > nowMs) {
        break;
      }
      Fate fate = fate(log, row);
      if (fate == Fate.LIVE) {
        untilMs = Math.max(untilMs, row.terms().untilMs());
        newest = newest == null ? row : newest;
      } else if (fate.isDead()) {
        Refusal own = whyDead(log, row);
        refusal = refusal == null || refusal == own ? own : Refusal.BARRED;
      }
    }
    if (log.line().kind() == LineKind.OWN_PORT && refusal == null) {
      untilMs = Math.min(untilMs, endOfItsShell(log));
    }
    if (untilMs <= nowMs) {
      return refusal == null
          ? new Verdict(Refusal.NO_LOGIN, 0, Optional.empty(), countedOn(log), List.of())
          : new Verdict(refusal, 0);
    }
    return refusal != null && log.line().kind() == LineKind.OWN_PORT
        ? new Verdict(Refusal.BARRED, 0)
        : new Verdict(
            null,
            untilMs,
            Optional.ofNullable(newest).map(it -> it.tokenOn(log.line())),
            countedOn(log),
            addressesOn(log));
  }

  private static long countedOn(LineLog log) {
    Row newest = log.rows().isEmpty() ? null : log.rows().getLast();
    return newest != null && (newest.exec().isCounted() || newest.exec() == Row.Exec.PROMPTED)
        ? newest.serials().token()
        : 0;
  }

  private List<String> addressesOn(LineLog log) {
    if (!log.advised() || !Feature.FINAL_ENDINGS.isOnAt(view.level())) {
      return List.of();
    }
    var addresses = new LinkedHashSet<String>();
    for (Row row : log.rows().reversed()) {
      if (!addresses.contains(row.terms().from()) && isLive(log, row)) {
        addresses.add(row.terms().from());
      }
    }
    return List.copyOf(addresses);
  }

  /**
   * A port's one shell is its newest login's, unless that was a late copy of a request. So the
   * logout of an older login ends it too, until a prompt, an exec or a record shows that the port
   * has changed hands.
   */
  private long endOfItsShell(LineLog log) {
    if (log.rows().size() < 2 || !Feature.FINAL_ENDINGS.isOnAt(view.level())) {
      return Long.MAX_VALUE;
    }
    Row newest = log.rows().getLast();
    for (Row row : log.rows().reversed()) {
      if (row.isNamed() && (row.listed() || row.equals(newest)) && fate(log, row) == Fate.ENDED) {
        return 0;
      }
      if (row.exec() == Row.Exec.CAME
          || row.exec() == Row.Exec.PROVEN
          || (row.listed() && row.unstarted() == 0)) {
        break;
      }
    }
    return newest.terms().untilMs();
  }

  /**
   * Whether another home took this login after all of ours, and it has been logged out or closed.
   */
  boolean endedAfter(LineLog ours, LineLog theirs, Row row) {
    return Feature.FINAL_ENDINGS.isOnAt(view.level())
        && row.terms().atMs() > ours.newest(Row.Terms::atMs)
        && !fate(theirs, row).isDead();
  }

  /** Whether a login that has taken the port unseen may have been revoked. */
  private boolean isInDoubt(LineLog log, Row row) {
    long since = Math.max(doubts.about(log), row.terms().index());
    return since != Long.MAX_VALUE && view.names().mayBeRevokedUnseen(log.line(), since);
  }

  public Fate fate(LineLog log, Row row) {
    Row.Past past = row.terms().past();
    if (past == Row.Past.REVOKED) {
      return Fate.REVOKED;
    }
    Line line = log.line();
    Fate fate =
        row.isNamed()
            ? view.names().fate(row.tokenOn(line), line, row.terms().index(), isInDoubt(log, row))
            : Fate.ENDED;
    if (past == Row.Past.BARRED && !fate.isDead()) {
      return Fate.RETIRED;
    }
    return past == Row.Past.UNBARRED && lostTheUpgrade && fate == Fate.LIVE ? Fate.ENDED : fate;
  }

  /** Whether a dead login denies others on its port, whose own rights have not run out. */
  public boolean isBarred(LineLog log) {
    return verdict(log).refusal() != null && log.rows().stream().anyMatch(row -> isLive(log, row));
  }

  public boolean isLive(LineLog log, Row row) {
    return nowMs < row.terms().untilMs() && fate(log, row) == Fate.LIVE;
  }

  /**
   * Whether a mark is meant for the row's own login. The horizon alone is none, but once marks may
   * have been pruned, any later revocation of its principal or device is taken for one.
   */
  public boolean isHit(LineLog log, Row row) {
    Line line = log.line();
    long index = row.terms().index();
    if (!row.isNamed()) {
      return hitsEveryLoginUpTo(line, index);
    }
    return row.terms().past() == Row.Past.REVOKED || isHit(row.tokenOn(line), line, index);
  }

  /** The same for a session that only its Class describes. */
  public boolean isHit(Line line, String task) {
    return view.marks().namesToken(RadiusSession.tokenIn(task))
        || RadiusSession.mintedIn(task).filter(it -> isHit(it, line, it.mintIndex())).isPresent();
  }

  private boolean isHit(Minted token, Line line, long index) {
    Marks marks = view.marks();
    return view.names().fate(token, line, index, false) == Fate.REVOKED
        && (marks.names(token) || (index < marks.horizon() && retiredAt(line) > index));
  }

  /** Whether a later mark is on the principal itself, or is an admin's on the device. */
  public boolean hitsEveryLoginUpTo(Line line, long index) {
    long newest = view.marks().newestOnEveryLogin(line.user(), line.device());
    return newest > index
        && retiredAt(line) > index
        && newest != view.retirements().ofDevice(line.device()).endedAt();
  }

  /** As {@link #isHit}, for any of the logins that it stands for. */
  public boolean mayBeHit(LineLog log, Row row) {
    Line line = log.line();
    long since = row.sinceIndex();
    return isHit(log, row)
        || switch (row.breadth()) {
          case TOKEN -> false;
          case SIGN_IN ->
              newestOnTokensOf(row.tokenOn(line)) > since
                  || (since < view.marks().horizon() && retiredAt(line) > since);
          case PRINCIPAL -> row.terms().past() == Row.Past.REVOKED || retiredAt(line) > since;
        };
  }

  public boolean mayHaveARevokedShell(LineLog log) {
    return log.rows().stream().anyMatch(row -> row.mayBeOpen() && mayBeHit(log, row));
  }

  public boolean mayBeHit(Note note) {
    return note.revoked() || retiredAt(note.line()) > note.sinceIndex();
  }

  /** What the newest close of the line's principal, its device or the era has seen. */
  public long closeSaw(Line line) {
    return Math.max(
        view.names().closeSaw(line.user(), line.device()), view.retirements().era().closeSaw());
  }

  public boolean isClosed(Note note) {
    long sinceIndex = note.line().user().isEmpty() ? -1 : note.sinceIndex();
    return closeSaw(note.line(), sinceIndex) > note.closeSaw();
  }

  /** An admin's close vouches that the logins which had no rights by then have no shells. */
  public LineLog afterCloses(LineLog log) {
    Line line = log.line();
    long saw = closeSaw(line);
    if (saw <= log.closeSaw()) {
      return log;
    }
    if (!line.loginName().isPlain() && (log.advised() || line.kind() == LineKind.UNASKED)) {
      return log.pastTheClose(saw); // The admin looked for plain names, and these shells may go on.
    }
    boolean denied = verdict(log).refusal() != null;
    var rows = new ArrayList<Row>();
    Sessions sessions = log.sessions();
    for (Row row : log.rows()) {
      Minted token = row.tokenOn(line);
      long rowSaw = closeSaw(line, row.terms().index());
      if ((!denied && isLive(log, row))
          || rowSaw <= log.closeSaw()
          || Math.max(row.terms().index(), changedAt(line, token)) > rowSaw) {
        rows.add(row);
        continue;
      }
      sessions = sessions.without(task -> RadiusSession.isOf(task, token));
      if (outlastsAClose(log, row)) {
        rows.add(row.withSetAside(row.mayBeOpen() && canBeSetAside(log, row)).asStopped());
      }
    }
    LineLog after = log.with(rows, sessions).pastTheClose(saw);
    return (rows.stream().anyMatch(Row::listed) ? after : after.allStopped()).owingTheStopsOf(log);
  }

  /**
   * Whether a later mark is on the line's box under a later name. And a box that has no record any
   * more can be reached by no later mark, so its shells are ended now.
   */
  public boolean hitsItsBox(Line line, long index) {
    Line present = view.estate().underItsPresentRecord(line);
    return view.names().boxSweptAt(line) > index
        || (!present.equals(line)
            && view.retirements().ofDevice(present.device()).sweptAt() > index)
        || (line.kind() == LineKind.UNASKED
            && view.estate().devices().get(present.device()) == null);
  }

  /** An admin looks for revoked shells, and so vouches only for those. */
  boolean canBeSetAside(LineLog log, Row row) {
    return log.isUnasked() && !mayBeHit(log, row) && !hitsItsBox(log.line(), row.terms().index());
  }

  /** A revoked login must go on denying its port, but is owed no more Disconnect-Requests. */
  boolean outlastsAClose(LineLog log, Row row) {
    return log.line().kind() != LineKind.UNASKED || !mayBeHit(log, row);
  }

  /** The newest index at which anything may have changed the fate of this token's login. */
  private long changedAt(Line line, Minted token) {
    long endedAt = view.retirements().ofDevice(line.device()).endedAt();
    return Math.max(retiredAt(line), Math.max(endedAt, view.marks().loggedOutAt(token.signIn())));
  }

  /** A close of the era is only about logins from before it. */
  private long closeSaw(Line line, long loginIndex) {
    return loginIndex < view.retirements().era().retiredAt()
        ? closeSaw(line)
        : view.names().closeSaw(line.user(), line.device());
  }

  private long retiredAt(Line line) {
    return view.names().plainRetiredAt(line.user(), line.device());
  }

  private long newestOnTokensOf(Minted token) {
    return token.namesItsSignIn()
        ? view.marks().newestOnTokensBeside(token)
        : view.marks().newestOnTokens(token.signIn().principal(), token.device());
  }

  private Refusal whyDead(LineLog log, Row row) {
    Refusal marked = row.isNamed() ? view.marks().revocationOf(row.tokenOn(log.line())) : null;
    return marked != null ? marked : Refusal.BARRED;
  }
}
