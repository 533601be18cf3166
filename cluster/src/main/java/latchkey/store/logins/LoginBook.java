package latchkey.store.logins;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.feed.Mirror;
import latchkey.feed.NameRules;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Lineage;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Minted;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.store.tables.Lists;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/** A shard's logins: what opens them, and what a command on their line is told. */
public final class LoginBook {
  private static final Comparator<LineLog> BY_NEWEST_LOGIN =
      Comparator.comparingLong(log -> log.newest(Row.Terms::atMs));

  private final Mirror mirror;
  private final EntryTable table = new EntryTable();

  private final Doubts doubts = new Doubts();

  /** Its newest mint at the last of those. */
  private long doubtedMint;

  private boolean lostTheUpgrade;

  public LoginBook(Mirror mirror) {
    this.mirror = mirror;
  }

  /** One with the same doubts. */
  public LoginBook withNoLogins() {
    var empty = new LoginBook(mirror);
    empty.lostTheUpgrade = lostTheUpgrade;
    return empty;
  }

  public EntryTable table() {
    return table;
  }

  public Judge judge(long nowMs) {
    return new Judge(mirror.view(), nowMs, doubts, lostTheUpgrade);
  }

  /** Changes nothing that a snapshot holds, so a member may call it outside the log. */
  public Judge.Verdict verdict(Line asked, long nowMs) {
    return verdict(asked, mirror.view(), nowMs);
  }

  /** The same by another view, with more marks. */
  public Judge.Verdict verdict(Line asked, View by, long nowMs) {
    Line line = kept(asked);
    LineLog log = table.get(LineLog.class, line);
    boolean followsBoxes = Feature.FINAL_ENDINGS.isOnAt(mirror.level());
    boolean isAPort = followsBoxes && line.kind() == LineKind.OWN_PORT;
    LineLog former = log == null || isAPort ? underItsFormerPrefix(line) : null;
    // A port is its newest login's, whichever prefix its record had then.
    if (former != null && (log == null || BY_NEWEST_LOGIN.compare(former, log) > 0)) {
      log = former;
    }
    if (log == null) {
      return Judge.Verdict.NO_LOGIN;
    }
    var judge = new Judge(by, nowMs, doubts, lostTheUpgrade);
    Judge.Verdict verdict = judge.verdictOnAnyBox(followsBoxes ? log.on(line) : log);
    return isAPort
            && verdict.login().isPresent()
            && new FormerLines(this, judge).mayHaveAnEndedShellOn(line, log)
        ? new Judge.Verdict(Refusal.BARRED, 0)
        : verdict;
  }

  /** The same. Whether the line has logins, and no session is listed for them. */
  public boolean seemsStopped(Line line) {
    LineLog log = table.get(LineLog.class, kept(line));
    return log != null && log.open() == 0;
  }

  /** {@code mint} is the token's place among the shard's mints. */
  public boolean admits(Line line, Minted token, long mint) {
    if (!mirror.view().names().takes(token, line)) {
      return false;
    }
    Judge atAnyTime = judge(0);
    if (line.kind() != LineKind.OWN_PORT) {
      return !mirror.view().names().isBackAfterAClose(line)
          || !MissedShells.bars(logOf(line, atAnyTime), atAnyTime);
    }
    LineLog left = leftBeside(logOf(line, atAnyTime), mint);
    return left.rows().stream().noneMatch(row -> atAnyTime.fate(left, row).isDead());
  }

  /** Opens a login that {@link #admits} has allowed. */
  public void logIn(Line line, Opening opening) {
    long nowMs = opening.nowMs();
    moveToItsPresentPrefix(line, nowMs);
    Judge judge = judge(nowMs);
    LineLog log = logOf(line, judge);
    long index = mirror.index();
    if (line.kind() == LineKind.OWN_PORT) {
      LineLog left = leftBeside(log, opening.mint());
      new FormerLines(this, judge).noteReplaced(log, left);
      log = left;
      if (mayBeBesideAnUnseenLogin(line, opening.mint())) {
        log = log.asSureIn(LineLog.IN_DOUBT);
        index = opening.token().mintIndex();
      }
    }
    if (line.kind() != LineKind.OWN_PORT && !line.loginName().isOfASignIn()) {
      log = new SpareNames(table, mirror.view(), nowMs).takenOverBy(opening.token(), log);
    }
    doubtOwnPortsBeside(line, nowMs);
    String from = log.advised() ? line.remoteAddress() : "";
    var terms =
        new Row.Terms(
            index, nowMs, nowMs + opening.lifetimeMs(), opening.lastMint(), Row.Past.NONE, from);
    LineLog before = log;
    Row login = Row.of(opening.token(), terms).withExec(execOf(opening, log));
    keep(before.plus(login, row -> judge.isLive(before, row)), nowMs);
  }

  /**
   * What a login leaves on a port of its own. Two homes number their mints apart, so a newer token
   * may seem older than a revoked login. One that a close has vouched for has no shell to revive.
   */
  private LineLog leftBeside(LineLog log, long mint) {
    Line line = log.line();
    NameRules names = mirror.view().names();
    if (log.closeSaw() == 0
        || line.number() != 0
        || !Feature.VACATED_LINES.isOnAt(mirror.level())
        || names.isPlainRetired(line.user(), line.device())
        || !names.hadAnotherHome(line)) {
      return log.leftBeside(mint, doubts.count());
    }
    Judge judge = judge(0);
    Predicate<Row> closed =
        row ->
            row.terms().index() < log.closeSaw() && judge.fate(log, row).isDead() && !row.listed();
    return log.with(Lists.keeping(log.rows(), closed.negate()), log.sessions())
        .leftBeside(mint, doubts.count());
  }

  /**
   * A login that was under way when an older one came may well be a late copy. And an older one's
   * exec that nobody counts could be taken for this one's.
   */
  private Row.Exec execOf(Opening opening, LineLog beside) {
    if (beside.line().kind() != LineKind.OWN_PORT
        || !Feature.FINAL_ENDINGS.isOnAt(mirror.level())
        || beside.newest(Row.Terms::atMs) > opening.begunByMs()) {
      return Row.Exec.UNCOUNTED;
    }
    if (opening.prompted()) {
      return beside.rows().isEmpty() ? Row.Exec.UNCOUNTED : Row.Exec.PROMPTED;
    }
    boolean counted =
        beside.rows().isEmpty() ? opening.hasARival() : beside.rows().getLast().exec().isCounted();
    return counted ? Row.Exec.AWAITED : Row.Exec.UNCOUNTED;
  }

  /**
   * Returns whether a stand-in may have the session's login. From a record that no login here
   * explains, that holds for the whole line until all its sessions have stopped.
   */
  public boolean account(SessionRecord record, long nowMs) {
    moveToItsPresentPrefix(record.line(), nowMs);
    LineLog log = logOf(record.line(), judge(nowMs));
    if (log.rows().isEmpty() && !mayHaveLoggedIn(record.line().user())) {
      return false;
    }
    if (record.kind() == SessionRecord.Kind.EXEC) {
      Marks marks = mirror.view().marks();
      keep(
          Accounting.opened(
              log, record, row -> marks.loggedOutAt(row.tokenOn(log.line()).signIn())),
          nowMs);
      return false;
    }
    if (record.kind() == SessionRecord.Kind.ANSWERED) {
      keep(Accounting.answered(log, record.task()), nowMs);
      return false;
    }
    if (record.kind() == SessionRecord.Kind.TIMELY) {
      keep(Accounting.proven(log, record.task()), nowMs);
      return false;
    }
    if (record.kind() == SessionRecord.Kind.DENIED) {
      if (MissedShells.canBeNoOther(log, judge(nowMs))) {
        keep(Accounting.stillOpen(log), nowMs);
      }
      return false;
    }
    LineLog after = Accounting.after(log, record.heardBy(nowMs), stranger(record.line()));
    if (record.kind() == SessionRecord.Kind.STOP
        && record.line().isOverRadius()
        && Feature.FINAL_ENDINGS.isOnAt(mirror.level())) {
      after = Accounting.notingWhatStopped(after);
    }
    boolean mayBeAnothers = isAnybodysStop(record);
    if (mayBeAnothers && mirror.view().names().hadAnotherHome(record.line())) {
      after = after.settingAsideWhatStoppedSince(log);
    }
    int expected = log.open() - (record.kind() == SessionRecord.Kind.STOP ? 1 : 0);
    boolean unexplained =
        record.line().mayBeKeptAnywhere()
            && (after.open() > expected || log.sureIn() != doubts.count());
    keep(
        unexplained ? after.asSureIn(after.open() > 0 ? LineLog.IN_DOUBT : doubts.count()) : after,
        nowMs);
    // Such a stop may be that of a login here, and must then take none of a stand-in's off the
    // list.
    return unexplained
        && !(mayBeAnothers && after.rows().stream().anyMatch(row -> row.isNamed() && row.listed()));
  }

  /**
   * The record came under a later record of the line's box. It ends only a session that it names.
   * If it names none it may be a later shell's, so a mark lists again whatever it takes off.
   */
  void accountForAFormerRecord(SessionRecord record, long nowMs) {
    // With its record gone, only the entry says that its shells may name any address.
    LineLog advised = table.get(LineLog.class, record.line().from(""));
    LineLog log =
        logOf(advised != null && advised.advised() ? advised.line() : record.line(), judge(nowMs));
    boolean named = record.line().hasTaskIds();
    if (record.kind() == SessionRecord.Kind.STOP
        && (named ? log.sessions().started().contains(record.task()) : log.open() > 0)) {
      LineLog after = Accounting.after(log, record.heardBy(nowMs), stranger(record.line()));
      if (named) {
        keep(after, nowMs);
      } else if (after.rows().size() == log.rows().size()
          && log.rows().stream().noneMatch(row -> judge(nowMs).mayBeHit(log, row))) {
        keep(after.settingAsideWhatStoppedSince(log), nowMs);
      }
    }
  }

  /** Whether it names no session, and so may be that of a shell which another shard lists. */
  private boolean isAnybodysStop(SessionRecord record) {
    return record.kind() == SessionRecord.Kind.STOP
        && !record.line().hasTaskIds()
        && Feature.SHELLS_OF_OTHER_HOMES.isOnAt(mirror.level());
  }

  /** The row for a session that no login explains. An upstream's was let in just now. */
  private Row stranger(Line line) {
    View view = mirror.view();
    boolean relayed =
        Feature.SHELLS_OF_OTHER_HOMES.isOnAt(view.level()) && view.names().isLeftToAnUpstream(line);
    return Row.unnamed(relayed ? view.index() : 0, view.index(), Row.Past.NONE);
  }

  /** Takes over logins that were kept in another form. Their ports are in doubt. */
  public void adopt(Line line, List<Row> rows, List<String> started, long nowMs) {
    LineLog log = logOf(line, judge(nowMs));
    List<Row> all =
        Stream.concat(log.rows().stream(), rows.stream())
            .sorted(Comparator.comparingLong(row -> row.terms().atMs()))
            .toList();
    List<String> tasks =
        Stream.concat(log.sessions().started().stream(), started.stream()).toList();
    Sessions sessions = Sessions.of(tasks, log.sessions().untracked());
    keep(log.with(all, sessions).asSureIn(LineLog.IN_DOUBT).pastTheClose(0), nowMs);
  }

  /** Adds to the {@link Note} with this line. */
  public void note(Line line, long sinceIndex, boolean revoked, long nowMs) {
    note(line, sinceIndex, revoked, 0, nowMs);
  }

  /** The same, where a close that has seen no more than {@code unseenAt} cannot vouch for it. */
  void note(Line line, long sinceIndex, boolean revoked, long unseenAt, long nowMs) {
    Judge judge = judge(nowMs);
    Note old = table.get(Note.class, line);
    keep(
        old == null || judge.isClosed(old)
            ? new Note(line, sinceIndex, revoked, Math.max(unseenAt, judge.closeSaw(line)))
            : new Note(
                line,
                Math.min(sinceIndex, old.sinceIndex()),
                revoked || old.revoked(),
                Math.max(unseenAt, old.closeSaw())),
        nowMs);
  }

  /** Anybody may have a shell that this shard has forgotten, on any device that it knows of. */
  public void noteEveryDeviceAnd(Stream<String> others, long sinceIndex, long nowMs) {
    Stream.concat(table.devices().stream(), others.sorted())
        .forEach(it -> note(Note.lineOf(it, "", false), sinceIndex, false, nowMs));
  }

  /** A login that this shard does not know of may have taken any port. */
  public void doubtEveryPort(long newestMint) {
    doubts.add();
    doubtedMint = newestMint;
  }

  /** Call it before each entry of the log. */
  public void advance(long nowMs) {
    if (Feature.DATED_DOUBTS.isOnAt(mirror.level())) {
      doubts.advance(nowMs, mirror.index());
    }
  }

  /** The logins that it has lost may be from any time since this index. */
  public void lostLoginsSince(long index) {
    doubts.reachBackTo(index);
  }

  /** The shard has gone back to a state that it had at this index. */
  public void wentBackTo(long index) {
    lostTheUpgrade |= index < mirror.view().retirements().begunAt();
  }

  /** For a line whose logins have no shell left. */
  public void forget(LineLog log) {
    table.remove(log);
  }

  /** Takes out these lines of these devices, for another shard to {@link #receive}. */
  public List<Entry> remove(Predicate<String> devices, Predicate<Line> lines) {
    var removed = new ArrayList<Entry>();
    for (String device : Lists.keeping(table.devices(), devices)) {
      for (EntryTable.Shelved it :
          Lists.keeping(table.on(device), each -> lines.test(each.entry().line()))) {
        table.remove(it.entry());
        removed.add(it.entry() instanceof LineLog log ? withThisShardsDoubts(log) : it.entry());
      }
    }
    return removed;
  }

  /** {@code inDoubt} if this shard may have had the entry before, and taken logins since. */
  public void receive(Entry entry, boolean inDoubt, long nowMs) {
    keep(
        entry instanceof LineLog log && log.sureIn() != LineLog.IN_DOUBT
            ? log.asSureIn(inDoubt ? LineLog.IN_DOUBT : doubts.count())
            : entry,
        nowMs);
  }

  /**
   * As {@link #receive}, from another region. This one may have had the line too.
   *
   * @param isNewer whether the sender was the line's home until now
   */
  public void merge(Entry entry, boolean isNewer, boolean inDoubt, long nowMs) {
    Entry own = table.get(entry.getClass(), entry.line());
    if (own instanceof LineLog ours && entry instanceof LineLog theirs) {
      LineLog both =
          isNewer ? theirs.besideOlder(ours, judge(nowMs)) : ours.besideOlder(theirs, judge(nowMs));
      receive(both, isNewer ? inDoubt : ours.sureIn() != doubts.count(), nowMs);
    } else if (own != null && entry instanceof Note theirs) {
      if (!judge(nowMs).isClosed(theirs)) {
        note(theirs.line(), theirs.sinceIndex(), theirs.revoked(), nowMs);
      }
    } else if (own == null || isNewer) {
      receive(entry, inDoubt, nowMs);
    }
  }

  /** Whether the shell itself asks, and so may name any remote address. */
  public boolean isAdvised(Line line) {
    Device device = mirror.view().estate().devices().get(line.device());
    return line.kind() == LineKind.SHARED && device != null && device.platform().checksAreAdvice();
  }

  public FrozenPart freeze() {
    return FrozenPart.all(
        FrozenPart.ofLongs(doubts.count(), doubtedMint, lostTheUpgrade ? 1 : 0),
        table.freeze(),
        doubts.freezeDates().onlyWith(Feature.DATED_DOUBTS));
  }

  /** Into a new one. */
  public void restore(DataInputStream in) throws IOException {
    doubts.restoreCount(in);
    doubtedMint = in.readLong();
    lostTheUpgrade = in.readLong() != 0;
    table.restore(in);
    if (Feature.DATED_DOUBTS.isOnAt(mirror.level())) {
      doubts.restoreDates(in);
    }
  }

  void keep(Entry entry, long nowMs) {
    if (entry instanceof LineLog log && log.rows().isEmpty()) {
      table.remove(entry);
    } else {
      table.put(entry, shelfOf(entry, nowMs));
    }
  }

  EntryTable.Shelf shelfOf(Entry entry, long nowMs) {
    return switch (entry) {
      case LineLog log when !log.mayBeOpen() ->
          FormerLines.isAClosedPort(log, mirror.level())
              ? EntryTable.Shelf.EXPIRED
              : EntryTable.Shelf.STOPPED;
      case LineLog log when log.newest(Row.Terms::untilMs) <= nowMs ->
          log.line().isOverRadius()
                  && mirror.view().estate().recipientFor(log.line(), mirror.level()) != null
              ? EntryTable.Shelf.DISCONNECTABLE
              : EntryTable.Shelf.EXPIRED;
      case Note note when !note.line().user().isEmpty() -> EntryTable.Shelf.NOTES;
      default -> EntryTable.Shelf.NEEDED;
    };
  }

  /** With every close applied. It has no rows if the line is unknown. */
  LineLog logOf(Line asked, Judge judge) {
    Line line = kept(asked);
    LineLog log = table.get(LineLog.class, line);
    return log != null
        ? judge.afterCloses(log)
        : new LineLog(
            line,
            isAdvised(line),
            doubts.count(),
            judge.closeSaw(line),
            List.of(),
            Sessions.NONE,
            0);
  }

  /** This line, or else its user's on its device that was listed with this fingerprint. */
  public Optional<Line> find(Line line, long fingerprint) {
    return table.get(LineLog.class, kept(line)) != null
        ? Optional.of(line)
        : table.linesOf(line.device(), line.user(), line.isOverRadius()).stream()
            .filter(
                it ->
                    it.fingerprint() == fingerprint
                        && it.line().number() == line.number()
                        && it.line().kind() != line.kind())
            .map(LineLog::line)
            .findFirst();
  }

  public boolean hasNotesOf(Line line) {
    return Note.linesOf(line.device(), line.user())
        .anyMatch(it -> table.get(Note.class, it) != null);
  }

  /** The line under which the logins of this one are kept. */
  public Line kept(Line asked) {
    return isAdvised(asked) ? asked.from("") : asked;
  }

  /** A second entry for one line of a box would hide the first, until that hid the second. */
  private void moveToItsPresentPrefix(Line asked, long nowMs) {
    if (asked.kind() == LineKind.UNASKED
        || !Feature.FINAL_ENDINGS.isOnAt(mirror.level())
        || mirror.view().estate().lineages().lastRenumbering(asked.device()) == null) {
      return;
    }
    Line line = kept(asked);
    LineLog former = table.get(LineLog.class, line) == null ? underItsFormerPrefix(line) : null;
    if (former != null) {
      table.remove(former);
      keep(former.on(line), nowMs);
    }
  }

  /** A box keeps its logins when its record grows from its address to a network, or shrinks. */
  private @Nullable LineLog underItsFormerPrefix(Line line) {
    Estate estate = mirror.view().estate();
    Lineage.Origin left = estate.lineages().lastRenumbering(line.device());
    Device device = left == null ? null : estate.devices().get(line.device());
    if (left == null
        || device
            == null) { // Only the first feature level had lines of a network that name no box.
      return line.box().isEmpty() ? null : table.get(LineLog.class, line.onBox(""));
    }
    return estate.lineages().staysOf(line).stream()
        .limit(Feature.FINAL_ENDINGS.isOnAt(mirror.level()) ? Long.MAX_VALUE : 1)
        .filter(it -> !it.mayBeAnothers())
        .map(it -> line.onBox(it.record().isHost() ? "" : it.box().toString()))
        .flatMap(it -> Stream.ofNullable(table.get(LineLog.class, it)))
        .max(BY_NEWEST_LOGIN)
        .map(log -> log.asSureIn(LineLog.IN_DOUBT))
        .orElse(null);
  }

  private LineLog withThisShardsDoubts(LineLog log) {
    List<Row> rows =
        log.rows().stream()
            .map(
                row ->
                    lostTheUpgrade && row.terms().past() != Row.Past.NONE ? row.asExpired() : row)
            .toList();
    return log.with(rows, log.sessions())
        .asSureIn(log.sureIn() == doubts.count() ? doubts.count() : LineLog.IN_DOUBT);
  }

  /** A device sends records for its own local accounts too. */
  private boolean mayHaveLoggedIn(String user) {
    View view = mirror.view();
    return view.retirements().isOrWasAPrincipal(user, view.estate());
  }

  /** This may be a late copy of a request, and a login on no line of this port came meanwhile. */
  private boolean mayBeBesideAnUnseenLogin(Line line, long mint) {
    return mint <= doubtedMint
        || table.linesOf(line.device(), line.user(), true).stream()
            .filter(it -> mayShareABox(it.line(), line))
            .anyMatch(it -> mint <= it.newest(Row.Terms::lastMint));
  }

  /**
   * A login may take a port that another line names. One over RADIUS may ask over TACACS+, from any
   * port. And a port has another line while its record is a network than while it is a host.
   */
  private void doubtOwnPortsBeside(Line line, long nowMs) {
    Estate estate = mirror.view().estate();
    Device device = estate.devices().get(line.device());
    if (device == null
        || device.platform().lineKind() != LineKind.OWN_PORT
        || (!line.isOverRadius() && estate.lineages().of(line.device()) == null)) {
      return;
    }
    for (LineLog log : table.linesOf(line.device(), line.user(), false)) {
      Line other = log.line();
      boolean samePort =
          line.isOverRadius() || (!other.equals(line) && other.onBox("").equals(line.onBox("")));
      if (samePort && doubts.about(log) == Long.MAX_VALUE && mayShareABox(line, other)) {
        keep(doubted(log), nowMs);
      }
    }
  }

  private LineLog doubted(LineLog log) {
    return Feature.DATED_DOUBTS.isOnAt(mirror.level())
        ? log.asDoubtedAt(mirror.index())
        : log.asSureIn(LineLog.IN_DOUBT);
  }

  private static boolean mayShareABox(Line one, Line other) {
    return one.box().isEmpty() || other.box().isEmpty() || one.box().equals(other.box());
  }
}
