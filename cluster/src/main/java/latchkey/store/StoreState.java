package latchkey.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.consensus.Done;
import latchkey.consensus.StateMachine;
import latchkey.consensus.Urgency;
import latchkey.feed.Knowledge;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.View;
import latchkey.model.Decision;
import latchkey.model.Refusal;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Place;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.LocalLocks;
import latchkey.model.platforms.Line;
import latchkey.store.locks.KeptLocks;
import latchkey.store.logins.FormerLines;
import latchkey.store.logins.LineSummary;
import latchkey.store.logins.Lines;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.Loss;
import latchkey.store.logins.NamedLines;
import latchkey.store.migration.Engines;
import latchkey.store.migration.UpgradingLines;
import latchkey.store.migration.shells.Inheritance;
import latchkey.store.moves.DrainTransfers;
import latchkey.store.moves.Parcel;
import latchkey.store.moves.RenameFence;
import latchkey.store.moves.Transfers;
import latchkey.store.tables.Holdings;
import latchkey.store.tokens.Deposits;
import latchkey.store.tokens.Issued;
import latchkey.store.tokens.Redemption;
import latchkey.store.tokens.Tokens;
import latchkey.store.witness.Divergence;
import latchkey.store.witness.KeptExtension;
import latchkey.store.witness.Noticed;
import latchkey.store.witness.PromiseKeeper;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/** A shard's state machine. */
public final class StoreState implements StateMachine<StoreCommand> {
  /** Per entry, so that a backlog of expiries never stalls live requests. */
  private static final int EXPIRY_BUDGET = 2000;

  public final Mirror mirror = new Mirror();
  public final Tokens tokens;
  public final Deposits deposits = new Deposits();
  public final KeptExtension extension = new KeptExtension();
  public final Outages outages = new Outages();
  private final KeptLocks localLocks;
  private final PromiseKeeper promises = new PromiseKeeper();
  public final Transfers transfers;
  public final DrainTransfers drains;
  private final Predicate<Place> inRegion;
  private final Home home;
  private final Engines engines;
  private Lines lines;
  private long nowMs;
  private long confirmedAtMs;
  private boolean overridden;

  /** While there are notices, the last confirmation from before them. */
  private long wholeAtMs;

  /** Every other shard of the region has reached this index. */
  private long fencedAt;

  private long fencedAbroadAt;

  /** A follower of this witness had this index before the witness did. */
  private long owedIndex;

  /** When a line of this witness's region was last closed, or 0. */
  private long closedAtMs;

  /** For the only shard of a region, whose devices {@code inRegion} names. */
  public StoreState(Predicate<Place> inRegion) {
    this(
        _ -> inRegion,
        new Layout.Shard(0, 0),
        new Layout(Stream.of("a", "b", "c").map(name -> new Layout.Region(name, 1)).toList()));
  }

  StoreState(Layout.Shard shard, Layout layout) {
    this(
        drains -> place -> drains.keeps(layout.indexOf(place.region()), place.name()),
        shard,
        layout);
  }

  private StoreState(
      Function<DrainTransfers, Predicate<Place>> inRegion, Layout.Shard shard, Layout layout) {
    localLocks = new KeptLocks(mirror, shard.isWitness());
    home =
        new Home(
            shard.region(), mirror, this::isHome, this::hasLeft, this::keeps, this::localLocks);
    engines = new Engines(home);
    lines = engines.first();
    tokens = new Tokens(home, this::lines);
    transfers =
        new Transfers(
            mirror, tokens, this::lines, shard, layout.regions().get(shard.region()).shards());
    drains = new DrainTransfers(mirror, tokens, this::lines, shard, layout);
    this.inRegion = inRegion.apply(drains);
  }

  public boolean isHome(Place place) {
    return inRegion.test(place) && transfers.holds(place.name());
  }

  private boolean keeps(int region, String device) {
    return drains.keeps(region, device);
  }

  private boolean hasLeft(String device) {
    return transfers.isElsewhere(device);
  }

  /** Each counts things of about one token's size. */
  public List<Holdings> holdings() {
    var all = new ArrayList<>(lines.holdings());
    all.add(tokens.unspentHeld);
    all.add(tokens.receiptsHeld);
    return all;
  }

  public LocalLocks localLocks() {
    return localLocks.standing();
  }

  public Knowledge knowledge() {
    return mirror.knowledge(localLocks());
  }

  Noticed noticed() {
    Knowledge known = knowledge();
    long untilMs = known.isWhole() ? confirmedAtMs : Math.min(confirmedAtMs, wholeAtMs);
    return new Noticed(
        mirror.index(), Math.max(0, untilMs), known.outlook().pagesAfter(mirror.index()));
  }

  public Lines lines() {
    return lines;
  }

  /** Null at a level where nothing is handed over. */
  public @Nullable Inheritance inheritance() {
    return lines.inheritance();
  }

  /**
   * Whether a server at this index may mean another box by the line than this shard does. Only the
   * line of a network says which box it is on.
   */
  boolean isMisnamed(Line line, long markIndex) {
    Lineage lineage = mirror.view().estate().lineages().of(line.device());
    return markIndex < mirror.index()
        && (mirror.view().names().movedAt(line) > markIndex
            || (lineage != null
                && (line.box().isEmpty() || lineage.place().prefix().isHost())
                && lineage.hasMovedSince(markIndex)));
  }

  /**
   * As of the last entry, whose time no later one is before. Lines that are on their way between
   * two shards are in neither's listing, so the asker must know of them, and is told if they are
   * late.
   */
  LoginPage page(StoreRequest.ListLogins request) {
    boolean due =
        !request.query().toDisconnect()
            && (transfers.isDue() || drains.isDueAt(request.markIndex()));
    if ((due && !Feature.SHELLS_OF_OTHER_HOMES.isOnAt(level()))
        || transfers.hasSentSince(request.markIndex())
        || drains.hasSentSince(request.markIndex())) {
      throw Home.outdated();
    }
    LoginPage page = lines.page(request, nowMs);
    return due ? page.lackingAStep() : page;
  }

  /** When the newest confirmed round was sent, in the group's time; 0 or less if there is none. */
  public long confirmedAtMs() {
    return confirmedAtMs;
  }

  @Override
  public void advance(long nowMs) {
    this.nowMs = nowMs;
    if (Feature.RESTORE_DETECTION.isOnAt(level())) {
      outages.noteEntry(nowMs, mirror.index());
    }
    tokens.expire(nowMs, EXPIRY_BUDGET);
    lines.advance(nowMs, tokens.oldestUnspent());
  }

  @Override
  public Decision apply(StoreCommand command) {
    return apply(command, true);
  }

  @Override
  public void applyUnheard(StoreCommand command) {
    apply(command, false);
  }

  private Decision apply(StoreCommand command, boolean isHeard) {
    requireHere(command);
    if (command instanceof StoreCommand.FromServer asked) {
      lines.catchUp(asked.device(), tokens.newestMint());
    }
    return switch (command) {
      case StoreCommand.Mint mint -> mint(mint, isHeard);
      case StoreCommand.Redeem redeem -> {
        Tokens.Forwarded elsewhere = tokens.forwarded(redeem.hash());
        yield elsewhere != null ? elsewhere : redeem(redeem, isHeard);
      }
      case StoreCommand.Receive(Parcel parcel) ->
          done(() -> transfers.receive(parcel, outages.restartedAtMs(), nowMs));
      case StoreCommand.Arrive(long drain, Parcel parcel) ->
          done(() -> drains.receive(drain, parcel, outages.restartedAtMs(), nowMs));
      case StoreCommand.Release(long beganAt) -> done(() -> drains.release(beganAt));
      case StoreCommand.SenderLost(Loss loss) -> done(() -> transfers.allowFor(loss, nowMs));

      case StoreCommand.NoteClose _ -> done(() -> closedAtMs = Math.max(nowMs, closedAtMs + 1));
      case StoreCommand.InspectPort inspect -> inspect(inspect);
      case StoreCommand.Settle settle -> deposits.settle(settle, nowMs);
      case StoreCommand.FromServer _, StoreCommand.Inherit _, StoreCommand.Account _ ->
          lines.apply(command, tokens.newestMint(), nowMs);
      case StoreCommand.TakeLocks(List<LocalLock> locks) -> done(() -> localLocks.take(locks));
      case StoreCommand.HoldLocks(List<LocalLock> listed) -> done(() -> localLocks.hold(listed));
      case StoreCommand.Extend(var request) ->
          extension.take(request, confirmedAtMs, knowledge(), nowMs);
      case StoreCommand.BeginRun() -> promises.begin(nowMs);
      case StoreCommand.KeepPromise keep -> done(() -> promises.keep(keep, level()));
      case StoreCommand.Accept(Page page) -> done(() -> accept(page));
      case StoreCommand.Confirm(long sentAtMs) ->
          done(() -> confirmedAtMs = Math.max(confirmedAtMs, sentAtMs));
      case StoreCommand.Diverged() -> done(() -> confirmedAtMs = Divergence.CONFIRMED_AT_MS);
      case StoreCommand.EndDoubt end -> done(() -> endDoubt(end));
      case StoreCommand.Overtaken(long markIndex) ->
          done(() -> owedIndex = Math.max(owedIndex, markIndex));
      case StoreCommand.Fenced(long markIndex, boolean abroad) ->
          done(
              () -> {
                fencedAt = Math.max(fencedAt, markIndex);
                fencedAbroadAt = Math.max(fencedAbroadAt, abroad ? markIndex : 0);
              });
      case StoreCommand.Lost(long entryMs) ->
          done(() -> outages.around(entryMs).ifPresent(this::allowFor));
    };
  }

  @Override
  public boolean isPlain(StoreCommand command) {
    return command instanceof StoreCommand.Mint
        || command instanceof StoreCommand.Redeem
        || command instanceof StoreCommand.Account;
  }

  /** A settlement may say that an earlier mint has failed, and so must not pass it. */
  @Override
  public Urgency urgencyOf(StoreCommand command) {
    return switch (command) {
      case StoreCommand.Mint _, StoreCommand.Settle _ -> Urgency.LAST;
      case StoreCommand.FromServer _, StoreCommand.Account _ -> Urgency.SOON;
      default -> Urgency.AT_ONCE;
    };
  }

  /** A redemption goes by its token, whichever device has sent it. */
  private void requireHere(StoreCommand command) {
    switch (command) {
      case StoreCommand.Redeem _, StoreCommand.NoteClose _ -> {}
      case StoreCommand.Close close
          when transfers.isElsewhere(close.device())
              || drains.mayHaveTaken(close.line())
              || transfers.mayBeASendersTime(close.seen().atMs()) ->
          throw Home.movedSinceListed();
      case StoreCommand.FromServer asked when transfers.isElsewhere(asked.device()) ->
          throw Home.outdated();
      case StoreCommand.Inherit inherit when transfers.isElsewhere(inherit.device()) ->
          throw Home.outdated();
      default -> {}
    }
  }

  /** The shard must be sure that it has every line which that record had. */
  private LineSummary inspect(StoreCommand.InspectPort asked) {
    boolean unused =
        mirror.view().drains().all().isEmpty()
            && outages.doubt().isEmpty()
            && !(lines instanceof UpgradingLines upgrading && upgrading.isCarrying())
            && lines instanceof NamedLines named
            && named.terms().loss().block() == 0
            && !new FormerLines(named.book, named.book.judge(nowMs))
                .mayHaveAShellOn(asked.port(), asked.device(), home.deviceOf(asked.port()) != null);
    return new LineSummary(
        Optional.of(unused ? Refusal.NO_LOGIN : Refusal.BARRED), mirror.index(), 0);
  }

  private Issued mint(StoreCommand.Mint mint, boolean isHeard) {
    Issued issued = tokens.mint(mint, nowMs);
    if (isHeard) {
      issued =
          issued.withStanding(
              mirror.view().names().standingName(mint.signIn().principal(), mint.device()));
    }
    long id = StoreCommand.Mint.depositId(mint.serial());
    return deposits.take(id, mint.record(), "", nowMs) ? issued.withDeposit() : issued;
  }

  private Redemption redeem(StoreCommand.Redeem redeem, boolean isHeard) {
    if (needsAFence(redeem.line()) && tokens.decided(redeem) == null) {
      throw Home.outdated();
    }
    Refusal locked = home.enforcedLocks().against(redeem.line());
    locked = locked != null ? locked : noticedAgainst(redeem);
    Redemption it = tokens.redeem(locked == null ? redeem : redeem.forbidden(locked), nowMs);
    if (!it.isFound()
        && drains.awaits(redeem)
        && Feature.RECEIPTS_THAT_FOLLOW.isOnAt(mirror.level())) {
      throw Home.outdated();
    }
    if (it.refusal().isPresent() || it.resend()) {
      return it;
    }
    long id = StoreCommand.Redeem.depositId(redeem.hash());
    return it.opening(
        isHeard ? Optional.of(lines.summary(redeem.line(), nowMs)) : Optional.empty(),
        deposits.take(id, redeem.record(), it.tokenId(), nowMs));
  }

  /** So that no login is opened behind a yes that allowed for a notice, and that a server keeps. */
  private @Nullable Refusal noticedAgainst(StoreCommand.Redeem redeem) {
    return mirror.outlook().isEmpty() || !Feature.NOTICES_EVERYWHERE.isOnAt(level())
        ? null
        : tokens.unspent(redeem.hash()).map(mirror.outlook().marks()::against).orElse(null);
  }

  @Override
  public void enterEra(long era) {
    overridden = true;
    allowForLostState(mirror.index(), true);
  }

  @Override
  public void resumeEra(long era) {
    overridden = era != 0;
  }

  /**
   * The directory member's disk may have gone back together with this record of it. And nobody can
   * show that a token was not spent in the last moment before a restore.
   */
  @Override
  public void enterStretch() {
    if (Feature.RESTORE_DETECTION.isOnAt(level())) {
      promises.forget();
    }
    if (Feature.CAUTIOUS_RESTORES.isOnAt(level())) {
      tokens.dropUnspent();
      lines.mayHaveMissedLogins(tokens.newestMint());
      outages.beginDoubt();
    } else if (Feature.RESTORE_DETECTION.isOnAt(level())) {
      outages.noteEarlyRestart();
    } else {
      outages.noteRestartAtTheFirstLevel(nowMs);
    }
  }

  /** Below level 4 no snapshot has the note of a restart. */
  @Override
  public void resumeStretch(long timeMs) {
    if (!Feature.RESTORE_DETECTION.isOnAt(level())) {
      outages.noteRestartAtTheFirstLevel(timeMs);
    } else if (!Feature.CAUTIOUS_RESTORES.isOnAt(level())) {
      outages.recallEarlyRestart(confirmedAtMs);
    }
  }

  /**
   * Whether it went on from disks that may be old, and serves by a confirmation from before that.
   */
  public boolean mayLackMarks() {
    return Feature.LOGIN_NAMES.isOnAt(level())
        && 0 < confirmedAtMs
        && confirmedAtMs < outages.restartedAtMs();
  }

  public long closedAtMs() {
    return closedAtMs;
  }

  public long owedIndex() {
    return owedIndex;
  }

  /** See {@link RenameFence}. */
  public boolean needsAFence(Line line) {
    return needsAFenceAbroad(line)
        || (transfers.hasASiblingThatMayLag()
            && mirror.view().names().neededByOtherShards(line) > fencedAt);
  }

  /** Only a box of the region that a drain is moving can have its two names in two regions. */
  public boolean needsAFenceAbroad(Line line) {
    return drains.isMoving(line)
        && mirror.view().names().neededByOtherShards(line) > fencedAbroadAt;
  }

  private void endDoubt(StoreCommand.EndDoubt end) {
    outages
        .endDoubt(end.toMs())
        .filter(_ -> end.mayHaveLost())
        .ifPresent(outage -> allowForLostShells(outage.markIndex(), false));
  }

  /** A restart in doubt after that outage has ended every token that was older. */
  private void allowFor(Outages.Outage lost) {
    boolean ended = Feature.LOGIN_NAMES.isOnAt(level()) && lost.toMs() <= outages.restartedAtMs();
    allowForLostState(lost.markIndex(), !ended);
  }

  /** Spends, marks and promises may be gone: trust none of them until it is learnt afresh. */
  private void allowForLostState(long markIndexBefore, boolean endsTokens) {
    outages.clear();
    if (endsTokens) {
      tokens.dropUnspent();
      lines.mayHaveMissedLogins(tokens.newestMint());
    }
    lines.wentBackTo(markIndexBefore);
    allowForLostShells(markIndexBefore, endsTokens);
    promises.forget();
    confirmedAtMs = 0;
  }

  private void allowForLostShells(long markIndexBefore, boolean endsTokens) {
    tokens.doubtNames();
    transfers.stateLost();
    lines.stateLost(markIndexBefore, endsTokens, nowMs);
  }

  @Override
  public int level() {
    return mirror.level();
  }

  @Override
  public int snapshotVersion(int level) {
    return level + 1;
  }

  @Override
  public FrozenPart freeze() {
    return FrozenPart.all(
        FrozenPart.ofLongs(confirmedAtMs),
        mirror.freeze(),
        tokens.freeze(),
        lines.freeze(),
        promises.freeze(),
        outages.freeze(),
        deposits.freeze(),
        localLocks.freeze(),
        transfers.freeze().onlyWith(Feature.GROWTH),
        drains.freeze().onlyWith(Feature.DRAINS),
        mirror.freezeOutlook().onlyWith(Feature.MARKS_AHEAD),
        FrozenPart.ofLongs(wholeAtMs).onlyWith(Feature.NOTICES_EVERYWHERE),
        FrozenPart.ofLongs(closedAtMs).onlyWith(Feature.FINAL_ENDINGS),
        FrozenPart.ofLongs(fencedAt, fencedAbroadAt, owedIndex).onlyWith(Feature.LOGIN_NAMES),
        extension.freeze());
  }

  @Override
  public void restore(DataInputStream in, int version) throws IOException {
    confirmedAtMs = in.readLong();
    mirror.restore(in);
    tokens.restore(in);
    lines = engines.restore(in, version);
    promises.restore(in);
    outages.restore(in, version - 1);
    deposits.restore(in, version - 1);
    localLocks.restore(in, version - 1);
    if (Feature.GROWTH.isOnAt(version - 1)) {
      transfers.restore(in);
    }
    if (Feature.DRAINS.isOnAt(version - 1)) {
      drains.restore(in);
    }
    if (Feature.MARKS_AHEAD.isOnAt(version - 1)) {
      mirror.restoreOutlook(in);
    }
    wholeAtMs = Feature.NOTICES_EVERYWHERE.isOnAt(version - 1) ? in.readLong() : 0;
    closedAtMs = Feature.FINAL_ENDINGS.isOnAt(version - 1) ? in.readLong() : 0;
    fencedAt = Feature.LOGIN_NAMES.isOnAt(version - 1) ? in.readLong() : 0;
    fencedAbroadAt = Feature.LOGIN_NAMES.isOnAt(version - 1) ? in.readLong() : 0;
    owedIndex = Feature.LOGIN_NAMES.isOnAt(version - 1) ? in.readLong() : 0;
    extension.restore(in, version - 1);
    migrateIfDue();
  }

  private void accept(Page page) {
    View before = mirror.view();
    long completeUntilMs = mirror.outlook().isEmpty() ? confirmedAtMs : wholeAtMs;
    mirror.accept(page);
    wholeAtMs = mirror.outlook().isEmpty() ? 0 : completeUntilMs;
    lines.follow(before, nowMs);
    localLocks.follow(before);
    migrateIfDue();
    transfers.follow(before.level(), nowMs);
    drains.follow(before, nowMs);
  }

  private void migrateIfDue() {
    Lines next = engines.after(lines, outages.doubt(), tokens.newestMint(), nowMs);
    if (next != null) {
      // The first level keeps no note of a loss, and a shard on empty disks starts at that level.
      if (overridden && lines.freight() == null) {
        next.stateLost(0, true, nowMs);
        transfers.stateLost();
      }
      lines = next;
      migrateIfDue();
    }
  }

  private static Done done(Runnable step) {
    step.run();
    return Done.DONE;
  }
}
