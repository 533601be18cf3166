package latchkey.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.feed.Mirror;
import latchkey.model.Device;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.model.Lineage;
import latchkey.model.Lineages;
import latchkey.model.LocalLocks;
import latchkey.model.LoginName;
import latchkey.model.Minted;
import latchkey.model.Place;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.store.shells.Inheritance;
import latchkey.store.shells.LineState;
import latchkey.store.shells.Report;
import latchkey.store.shells.Shells;
import latchkey.store.shells.TrackedLine;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/** Puts a shard's commands to its {@link Shells}, unless the device has left this shard. */
final class CountedLines implements Lines {
  final Shells shells;

  private final Mirror mirror;
  private final Predicate<Place> isHome;
  private final Predicate<String> hasLeft;
  private final Supplier<LocalLocks> localLocks;
  private final CountedListing listing;

  CountedLines(
      Mirror mirror,
      Predicate<Place> isHome,
      Predicate<String> hasLeft,
      Supplier<LocalLocks> localLocks) {
    this.localLocks = localLocks;
    this.hasLeft = hasLeft;
    this.mirror = mirror;
    this.isHome = isHome;
    shells = new Shells(mirror);
    listing = new CountedListing(shells, isHome, hasLeft);
  }

  @Override
  public void advance(long nowMs, long oldestMint) {
    shells.advance(nowMs, oldestMint);
  }

  @Override
  public LineSummary summary(Line line, long nowMs) {
    return summaryOf(unlessLocked(line, () -> shells.verdict(line, nowMs)), nowMs);
  }

  @Override
  public long freeNumber(String principal, String device) {
    requireHome(device);
    enforced().checkClear(principal, device);
    long number = shells.freeNumber(principal, device);
    if (Shells.isUsedUp(number)) {
      throw new Refused(
          Refusal.BARRED,
          "Revoked shells may be open under all of your names on this device. Ask an admin to close their lines.");
    }
    return number;
  }

  /** A server with an older inventory may name the line as no later command will. */
  @Override
  public boolean admits(Line line, Minted token, long mint, long given) {
    if (!line.fits(requireHome(line.device()))) {
      throw outdated();
    }
    return shells.admits(line, token, mint, given);
  }

  @Override
  public void open(Line line, LineState.Opening opening, int budget) {
    shells.logIn(line, opening, budget);
  }

  @Override
  public Object apply(StoreCommand.FromServer command, long nowMs) {
    switch (command) {
      case StoreCommand.Inspect(Line line) -> {
        requireNumberRead(line, mirror.level());
        return summary(line, nowMs);
      }
      case StoreCommand.Exec(Line line, Prefix address, long permit, long untilMs) -> {
        if (untilMs != 0 && untilMs < nowMs) {
          throw new Refused(Refusal.CONFLICT);
        }
        requireNumberRead(line, mirror.level());
        requireAt(line, address);
        Refusal locked = lockOn(line);
        if (locked != null && shells.countsLookUps(line)) {
          throw new Refused(locked); // Its server would permit it whatever the summary said.
        }
        return summaryOf(unlessLocked(line, () -> shells.exec(line, permit, nowMs)), nowMs);
      }
      case StoreCommand.Start(Line line, String task, StoreCommand.Stamp stamp) -> {
        requireNumberRead(line, mirror.level());
        requireAt(line, stamp.address());
        if (shells.hasShells(line) || !isLeftFromTheFirstLevel(line, task, stamp)) {
          long id = isStamped(stamp) ? stamp.id() : Digest.of(line + task).high();
          shells.start(line, new Report(id, task, stamp.times(), Report.UNTIMED, nowMs));
        }
      }
      case StoreCommand.End(StoreCommand.Stop note, _, _)
          when RecordNotes.isOne(note) && Feature.CAUTIOUS_GUESSES.isOnAt(mirror.level()) ->
          shells.noteCounted(note.line().device(), note.record().high());
      case StoreCommand.End(StoreCommand.Stop stop, boolean timed, StoreCommand.Stamp stamp) -> {
        requireNumberRead(stop.line(), mirror.level());
        requireAt(stop.line(), stamp.address());
        long id = isStamped(stamp) ? stamp.id() : stop.record().high();
        long elapsedMs = timed ? stop.elapsedMs() : Report.UNTIMED;
        // A copy with no stamp may have been counted before this level.
        if (!Feature.CAUTIOUS_GUESSES.isOnAt(mirror.level())
            || !shells.hasCounted(stop.line(), stop.record().high())) {
          shells.stop(stop.line(), new Report(id, stop.task(), stamp.times(), elapsedMs, nowMs));
        }
      }
      case StoreCommand.Restart(String device, String box, StoreCommand.Stamp stamp) -> {
        requireAt(device, stamp.address());
        shells.restarted(
            device, box, new Report(stamp.id(), "", stamp.times(), Report.UNTIMED, nowMs));
      }
      case StoreCommand.Close close -> {
        requireLastHome(close.line().device());
        shells.close(close.line(), close.scope(), close.seen(), nowMs);
      }
      case StoreCommand.Stop _, StoreCommand.Mint _, StoreCommand.Redeem _ ->
          throw Refused.invalid("No server sends that.");
    }
    return Done.DONE;
  }

  /** A token is about to be spent. A host may take one from a user whose look-up was denied. */
  void attempted(Line line, long nowMs) {
    if (shells.countsLookUps(line)
        && lockOn(line) == null
        && mirror.view().againstALookUp(line) == null) {
      shells.attempted(line, nowMs);
    }
  }

  BusyLines busyBefore(long number, long nowMs) {
    List<TrackedLine> newest = shells.linesBefore(number, LiveLines.MAX_LINES);
    return new BusyLines(
        newest.stream()
            .map(tracked -> new BusyLines.Live(tracked.line(), summary(tracked.line(), nowMs)))
            .filter(
                live -> live.summary().refusal().isEmpty() && !hasLeft.test(live.line().device()))
            .toList(),
        newest.size() < LiveLines.MAX_LINES ? 0 : newest.getLast().number());
  }

  Done inherit(StoreCommand.Inherit inherit, long newestMint, long nowMs) {
    Lineages lineages = mirror.view().estate().lineages();
    Lineage heir = inherit.heir().map(lineages::whole).orElseGet(() -> presentHeir(inherit));
    Inheritance inheritance = shells.inheritance();
    if (!inheritance.isSettled(heir)) {
      inheritance.takeNotes(heir, inherit.pages());
      if (inherit.heir().isPresent()) {
        inheritance.copyOwn(heir, newestMint);
      }
      inheritance.receive(heir, inherit.pages(), newestMint, nowMs);
      if (inherit.last()) {
        inheritance.settle(heir);
      }
    }
    return Done.DONE;
  }

  private Lineage presentHeir(StoreCommand.Inherit inherit) {
    requireHome(inherit.device());
    Lineage heir = mirror.view().estate().lineages().of(inherit.device());
    if (heir == null || heir.generation() != inherit.generation()) {
      throw new Refused(Refusal.CONFLICT);
    }
    return heir;
  }

  /** Comes before any command about the device. */
  void catchUp(String name, long newestMint) {
    Lineage heir = mirror.view().estate().lineages().of(name);
    if (heir != null && isHome.test(heir.place())) {
      shells.inheritance().catchUp(heir, newestMint);
    }
  }

  @Override
  public LoginPage page(StoreRequest.ListLogins request, long nowMs) {
    return listing.page(request, mirror.view(), localLocks.get(), nowMs);
  }

  @Override
  public FrozenPart freeze() {
    return shells.freeze();
  }

  /** Into a new one. */
  void restore(DataInputStream in) throws IOException {
    shells.restore(in);
  }

  /** A server that has yet to learn of this feature level takes a numbered name for a user's. */
  static void requireNumberRead(Line line, int level) {
    if (line.number() == 0 && LoginName.isNumberedAt(level, line.user())) {
      throw new Refused(Refusal.NO_LEASE, "The server has yet to learn of the upgrade. Try again.");
    }
  }

  /**
   * That level took a start on an empty line for a copy, or for one that its stop had overtaken.
   */
  private boolean isLeftFromTheFirstLevel(Line line, String task, StoreCommand.Stamp stamp) {
    return Feature.CAUTIOUS_GUESSES.isOnAt(mirror.level())
        && (stamp.id() == 0 || shells.hasCounted(line, RecordNotes.idOfStopped(line, task)));
  }

  /**
   * A server that is still at the first level sends no id, so the record could not be told from its
   * copies. From level 3 on, it sends the record again once it has caught up.
   */
  private boolean isStamped(StoreCommand.Stamp stamp) {
    if (stamp.id() == 0 && Feature.CAUTIOUS_GUESSES.isOnAt(mirror.level())) {
      throw new Refused(Refusal.NO_STORE, "The server has yet to learn of the upgrade. Try again.");
    }
    return stamp.id() != 0;
  }

  /** This is the fence of a hand-over: once a device has left, nothing more is counted for it. */
  private Place requireHome(String name) {
    Device device = mirror.view().estate().devices().get(name);
    if (device == null || !isHome.test(Place.of(device))) {
      throw outdated();
    }
    return Place.of(device);
  }

  /** A former home would find nothing to close, and report success. */
  private void requireLastHome(String name) {
    Place place = mirror.view().estate().lastPlaceOf(name);
    if (place != null && !isHome.test(place) && Feature.HAND_OVER_BY_BOX.isOnAt(mirror.level())) {
      throw movedSinceListed();
    }
  }

  /** A server with an older inventory may name the line as this shard no longer does. */
  private void requireAt(Line line, Prefix address) {
    requireAt(line.device(), address);
    if (Feature.HAND_OVER_BY_BOX.isOnAt(mirror.level())
        && address.isHost()
        && !line.fits(requireHome(line.device()))) {
      throw outdated();
    }
  }

  /** A server that has yet to learn of this feature level gives no address. */
  private void requireAt(String name, Prefix address) {
    requireHome(name);
    if (address.isHost() && !mirror.view().estate().isAt(name, address)) {
      throw outdated();
    }
  }

  private LineSummary summaryOf(Shells.Verdict verdict, long nowMs) {
    return new LineSummary(
        Optional.ofNullable(verdict.refusal()),
        mirror.index(),
        Math.max(0, verdict.untilMs() - nowMs));
  }

  /** A server of another region knows nothing of this one's local locks. */
  private LocalLocks enforced() {
    return Feature.LOCAL_LOCKS_THAT_FOLLOW.isOnAt(mirror.level())
        ? localLocks.get()
        : LocalLocks.NONE;
  }

  @Nullable Refusal lockOn(Line line) {
    return enforced().against(line);
  }

  private Shells.Verdict unlessLocked(Line line, Supplier<Shells.Verdict> otherwise) {
    Refusal locked = lockOn(line);
    return locked == null ? otherwise.get() : new Shells.Verdict(locked, 0);
  }

  static Refused movedSinceListed() {
    return new Refused(Refusal.CONFLICT, "The device has just moved. List it and close it again.");
  }

  static Refused outdated() {
    return new Refused(Refusal.NO_STORE, "The device's record has just changed. Try again.");
  }
}
