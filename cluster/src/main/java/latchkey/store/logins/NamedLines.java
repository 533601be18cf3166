package latchkey.store.logins;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.consensus.Done;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Decision;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.estate.Device;
import latchkey.model.estate.Place;
import latchkey.model.layout.Drain;
import latchkey.model.marks.Minted;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.store.Home;
import latchkey.store.StoreCommand;
import latchkey.store.StoreRequest;
import latchkey.store.migration.shells.Cargo;
import latchkey.store.moves.Parcel;
import latchkey.store.tables.Holdings;
import latchkey.store.tokens.StandIn;
import latchkey.store.tokens.Tokens;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;

/** Puts a shard's commands to its {@link LoginBook}, unless the device has left this shard. */
public class NamedLines implements Lines, Lines.Freight {
  private static final int WEIGHT_PER_LOAD = 2000;

  public final LoginBook book;

  private final Home home;
  private final Mirror mirror;
  private final Upkeep upkeep;
  private Loss loss = Loss.NONE;

  /** That of the regions which were drained to this one. It bears on none of its own devices. */
  private Loss guestsLoss = Loss.NONE;

  public NamedLines(Home home) {
    this.home = home;
    mirror = home.mirror();
    book = new LoginBook(mirror);
    upkeep = new Upkeep(book);
  }

  @Override
  public void advance(long nowMs, long oldestMint) {
    book.advance(nowMs);
    upkeep.advance(nowMs, oldestMint);
  }

  @Override
  public LineSummary summary(Line line, long nowMs) {
    return summary(line, mirror.view(), nowMs);
  }

  @Override
  public LineSummary summary(Line line, View by, long nowMs) {
    Refusal locked = home.enforcedLocks().against(line);
    LoginBook its = bookFor(line, nowMs);
    Judge.Verdict verdict =
        locked != null ? new Judge.Verdict(locked, 0) : its.verdict(line, by, nowMs);
    if (verdict.refusal() == Refusal.NO_LOGIN
        && HandedOverLines.by(by, its, nowMs).mayHaveATokensShell(line, lossFor(line.device()))) {
      verdict = new Judge.Verdict(Refusal.BARRED, 0);
    }
    // No server may keep an emergency's yes, since the heal ends it and is no mark.
    return new LineSummary(
        Optional.ofNullable(verdict.refusal()),
        mirror.index(),
        line.isForAnEmergency() ? 0 : Math.max(0, verdict.untilMs() - nowMs),
        verdict.refusal() == Refusal.NO_LOGIN
            && (line.standIn() >= 0 || line.isForAnEmergency())
            && new StandInOffers(book, nowMs).has(line),
        0,
        verdict.login(),
        verdict.counted(),
        verdict.from());
  }

  @Override
  public LoginPage page(StoreRequest.ListLogins request, long nowMs) {
    return new NamedListing(home, book.table(), book.judge(nowMs), request)
        .page(lossFor(request.query().device()));
  }

  @Override
  public BusyLines busyBefore(long number, long nowMs) {
    EntryTable.Scan scan =
        book.table().before(number, LiveLines.MAX_LINES, EntryTable.Head::listed);
    return new BusyLines(
        scan.found().stream()
            .flatMap(it -> it.entry() instanceof LineLog log ? log.asAsked() : Stream.empty())
            .map(line -> new BusyLines.Live(line, summary(line, nowMs)))
            .filter(
                it -> it.summary().refusal().isEmpty() && !home.hasLeft().test(it.line().device()))
            .toList(),
        scan.last());
  }

  @Override
  public boolean seemsStopped(Line line) {
    return book.seemsStopped(line);
  }

  @Override
  public List<Holdings> holdings() {
    return List.of(book.table().needed());
  }

  @Override
  public long nameFor(Minted token, long nowMs) {
    Device device = home.require(token.device());
    home.enforcedLocks().checkClear(token.signIn().principal(), token.device());
    LoginName name = offers().nameFor(token, device, nowMs, upkeep.tokenLifetimeMs());
    return token.signIn().isForAnEmergency()
        ? new StandInOffers(book, nowMs).noted(name, token, device).number()
        : name.number();
  }

  @Override
  public long nameFor(Minted token, Optional<StandIn> standIn, long nowMs) {
    if (standIn.isEmpty()) {
      return nameFor(token, nowMs);
    }
    Device device = home.require(token.device(), standIn.get());
    home.enforcedLocks().checkClear(token.signIn().principal(), token.device());
    return new StandInOffers(book, nowMs).nameFor(token, device, standIn.get().region()).number();
  }

  @Override
  public long nameToAdvise(Minted token, Optional<StandIn> standIn, long nowMs) {
    return standIn.isPresent()
        ? nameFor(token, standIn, nowMs)
        : offers().nameToAdvise(token, home.require(token.device()), nowMs).number();
  }

  @Override
  public void minted(long lifetimeMs) {
    upkeep.tokensLast(lifetimeMs);
  }

  @Override
  public void attempted(Line line, long nowMs) {
    Device device = home.device(line.device());
    if (device != null) {
      offers().attempted(line, device);
    }
  }

  @Override
  public boolean admits(Line line, Minted token, long mint, long given) {
    home.requireFitting(line);
    return takes(line, token, mint, given);
  }

  @Override
  public boolean admits(Line line, Tokens.Unspent token) {
    if (token.standIn().isEmpty()) {
      return admits(line, token.minted(), token.number(), token.nameNumber()) && line.standIn() < 0;
    }
    StandIn standIn = token.standIn().get();
    Device device = home.require(line.device(), standIn);
    if (!line.fits(Place.of(device))) {
      throw Home.outdated();
    }
    return standIn.mayKeep(line, device.platform())
        && takes(line, token.minted(), token.number(), token.nameNumber());
  }

  private boolean takes(Line line, Minted token, long mint, long given) {
    // A tag that has been retired since the mint stays so, and gives no rights to ask with.
    boolean asOffered = LoginName.isTag(given) && line.number() == given;
    return (asOffered && line.kind() == LineKind.UNASKED) || book.admits(line, token, mint);
  }

  @Override
  public void open(Line line, Opening opening, int budget) {
    upkeep.keepTo(budget);
    book.logIn(line, opening);
  }

  /**
   * Inspections, execs and single records come only from a server that has yet to learn of the
   * upgrade.
   */
  @Override
  public Decision apply(StoreCommand command, long newestMint, long nowMs) {
    return switch (command) {
      case StoreCommand.Account(List<SessionRecord> records, boolean copies) ->
          copies ? accountCopies(records, nowMs) : account(records, nowMs);
      case StoreCommand.Close close -> close(close, nowMs);
      case StoreCommand.Inspect(Line line) -> inspect(line, nowMs);
      case StoreCommand.Exec(Line line, Prefix address, _, _) -> {
        if (!mirror.view().estate().isAt(line.device(), address)) {
          throw Home.outdated();
        }
        yield inspect(line, nowMs);
      }
      case StoreCommand.Start(Line line, String task, StoreCommand.Stamp stamp) ->
          accountOne(new SessionRecord(SessionRecord.Kind.START, line, task, stamp.id(), nowMs));
      case StoreCommand.End(StoreCommand.Stop stop, _, StoreCommand.Stamp stamp) ->
          accountOne(
              new SessionRecord(
                  SessionRecord.Kind.STOP, stop.line(), stop.task(), stamp.id(), nowMs));
      case StoreCommand.Restart _ -> Done.DONE;
      case StoreCommand.Vacate(Line line, long index) -> vacate(line, index, nowMs);
      default -> throw Refused.invalid("That has no meaning at this feature level.");
    };
  }

  @Override
  public void mayHaveMissedLogins(long newestMint) {
    book.doubtEveryPort(newestMint);
  }

  @Override
  public void stateLost(long markIndexBefore, boolean endsTokens, long nowMs) {
    loss = loss.andAnother(markIndexBefore, endsTokens, nowMs);
    book.lostLoginsSince(markIndexBefore);
    // Nothing but an admin can end a forgotten shell that never asks.
    Stream<String> unasked =
        mirror.view().estate().devices().values().filter(this::needsANote).map(Device::name);
    book.noteEveryDeviceAnd(unasked, markIndexBefore, nowMs);
  }

  /** On a device that asks, and has an upstream, a note would bar every old password. */
  private boolean needsANote(Device device) {
    if (!device.platform().mayAskAboutCommands()) {
      return wasItsOwn(device) || mayHaveStoodInFor(device);
    }
    return Feature.SHELLS_OF_OTHER_HOMES.isOnAt(mirror.level())
        && device.isSetUpForRadius()
        && !device.hasAnUpstream()
        && wasItsOwn(device);
  }

  private boolean wasItsOwn(Device device) {
    return home.holds().test(Place.of(device)) || wasLostWith(device);
  }

  private boolean mayHaveStoodInFor(Device device) {
    return Feature.SHELLS_OF_OTHER_HOMES.isOnAt(mirror.level())
        && home.device(device.name(), new StandIn(home.region())) != null;
  }

  /** A region that was called lost has handed none of its logins over with its devices. */
  private boolean wasLostWith(Device device) {
    Drain drain = mirror.view().drains().of(home.region());
    return Feature.SHELLS_OF_OTHER_HOMES.isOnAt(mirror.level())
        && drain != null
        && drain.splitAt() != 0
        && drain.plan().name().equals(device.region())
        && !home.hasLeft().test(device.name());
  }

  @Override
  public void wentBackTo(long markIndex) {
    book.wentBackTo(markIndex);
  }

  @Override
  public Lines.Freight freight() {
    return this;
  }

  @Override
  public ShardTerms terms() {
    return new ShardTerms(mirror.index(), loss.with(guestsLoss), false, 0, 0);
  }

  @Override
  public void share(Loss senders) {
    loss = loss.with(senders);
  }

  /** The same, for devices of another region. */
  public void shareForGuests(Loss senders) {
    if (Feature.SHELLS_OF_OTHER_HOMES.isOnAt(mirror.level())) {
      guestsLoss = guestsLoss.with(senders);
    } else {
      share(senders);
    }
  }

  private Loss lossFor(String name) {
    Device device = guestsLoss.block() == 0 ? null : home.device(name);
    boolean isAGuest =
        device != null
            && mirror.view().drains().all().stream()
                .anyMatch(
                    it -> it.plan().name().equals(device.region()) && it.region() != home.region());
    return isAGuest ? loss.with(guestsLoss) : loss;
  }

  @Override
  public List<Load> remove(Predicate<String> devices) {
    return remove(devices, _ -> true);
  }

  /** Only these lines of those devices. */
  public List<Load> remove(Predicate<String> devices, Predicate<Line> lines) {
    var loads = new ArrayList<Load>();
    var entries = new ArrayList<Entry>();
    int weight = 0;
    for (Entry entry : book.remove(devices, lines)) {
      if (weight >= WEIGHT_PER_LOAD) {
        loads.add(new Load(Cargo.NONE, List.copyOf(entries)));
        entries.clear();
        weight = 0;
      }
      entries.add(entry);
      weight += entry.weight();
    }
    loads.add(new Load(Cargo.NONE, entries));
    return loads;
  }

  @Override
  public void add(Parcel parcel, boolean inDoubt, long nowMs) {
    share(parcel.terms().loss());
    parcel.entries().forEach(entry -> book.receive(entry, inDoubt, nowMs));
  }

  @Override
  public FrozenPart freeze() {
    return FrozenPart.all(
        freezeWhatIsLeftToCarry(),
        frozen(loss),
        upkeep.freeze(),
        book.freeze(),
        frozen(guestsLoss).onlyWith(Feature.SHELLS_OF_OTHER_HOMES));
  }

  private static FrozenPart frozen(Loss it) {
    return FrozenPart.ofLongs(it.block(), it.markIndex(), it.atMs(), it.tokensEndedAtMs());
  }

  private static Loss lossIn(DataInputStream in) throws IOException {
    return new Loss(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  @Override
  public void restore(DataInputStream in, int version) throws IOException {
    loss = lossIn(in);
    upkeep.restore(in);
    book.restore(in);
    guestsLoss = Feature.SHELLS_OF_OTHER_HOMES.isOnAt(mirror.level()) ? lossIn(in) : Loss.NONE;
  }

  /** The one that has this line's logins. */
  protected LoginBook bookFor(Line line, long nowMs) {
    return book;
  }

  protected FrozenPart freezeWhatIsLeftToCarry() {
    return FrozenPart.ofLongs(0);
  }

  private Accounted accountCopies(List<SessionRecord> records, long nowMs) {
    for (SessionRecord record : records) {
      if (isForAFormerRecord(record.line())) {
        book.accountForAFormerRecord(record, nowMs);
      } else if (book.table().get(LineLog.class, record.line()) != null) {
        book.account(record, nowMs);
      }
    }
    return new Accounted(new long[0], new long[0]);
  }

  /** Any other copy is for a stand-in. */
  private boolean isForAFormerRecord(Line line) {
    return Feature.STOPS_FOR_FORMER_RECORDS.isOnAt(mirror.level())
        && (!line.mayBeKeptAnywhere()
            || mirror.view().estate().devices().get(line.device()) == null);
  }

  private Accounted account(List<SessionRecord> records, long nowMs) {
    LongStream.Builder unexplained = LongStream.builder();
    LongStream.Builder misplaced = LongStream.builder();
    for (int at = 0; at < records.size(); at++) {
      Line line = records.get(at).line();
      Device device = home.deviceOf(line);
      if (device == null || !line.fits(Place.of(device))) {
        misplaced.add(at);
      } else if (book.account(records.get(at), nowMs)) {
        unexplained.add(at);
      }
    }
    return new Accounted(misplaced.build().toArray(), unexplained.build().toArray());
  }

  private Done close(StoreCommand.Close close, long nowMs) {
    Seen seen = close.seen();
    Line line = asListed(close);
    Line present = mirror.view().estate().underItsPresentRecord(close.line());
    var closes = new LineCloses(book, nowMs, home.localLocks().get().against(present) != null);
    if (close.scope() != Scope.LINE) {
      closes.dropNotes(close.line());
    } else if (seen.confirmed()) {
      closes.disconnected(close.line(), seen.fingerprint());
    } else {
      closes.end(line, seen.fingerprint(), seen.atMs(), seen.barred());
    }
    return Done.DONE;
  }

  /** A close names its line by the device's present platform, and its region by the listing. */
  private Line asListed(StoreCommand.Close close) {
    Line line = close.line();
    Seen seen = close.seen();
    if (!Feature.FINAL_ENDINGS.isOnAt(mirror.level())
        || seen.region().isEmpty()
        || seen.confirmed()) {
      return line;
    }
    Optional<Line> found =
        close.scope() == Scope.LINE
            ? book.find(line, seen.fingerprint())
            : Optional.of(line).filter(book::hasNotesOf);
    if (found.isEmpty()
        && home.deviceOf(line) == null
        && mirror.view().estate().devices().get(line.device()) != null
        && !mirror.view().drains().all().isEmpty()) {
      throw Home.movedSinceListed();
    }
    return found.orElse(line);
  }

  /**
   * An admin has vouched that no revoked shell is left on the line, unless a mark has come since.
   */
  private Done vacate(Line line, long index, long nowMs) {
    LineLog log = book.table().get(LineLog.class, book.kept(line));
    if (!mirror.view().names().isPlainRetired(line.user(), line.device())
        && mirror.view().names().plainRetiredAt(line.user(), line.device()) <= index) {
      if (mirror.view().names().handedOverAt(line) != 0) {
        new HandedOverLines(book, book.judge(nowMs)).vacate(line, lossFor(line.device()));
      } else if (log != null) {
        book.forget(log);
      }
    }
    return Done.DONE;
  }

  private Done accountOne(SessionRecord record) {
    home.requireNameRead(record.line());
    home.requireFitting(record.line());
    book.account(record, record.heardAtMs());
    return Done.DONE;
  }

  private LineSummary inspect(Line line, long nowMs) {
    home.requireNameRead(line);
    return summary(line, nowMs);
  }

  private Offers offers() {
    return new Offers(book.table(), mirror.view());
  }
}
