package latchkey.store.shells;

import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import latchkey.feed.Mirror;
import latchkey.model.Device;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Lineage;
import latchkey.model.Minted;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/** A shard's memory of every shell that may be open on its devices (P6). */
public final class Shells {
  /** Whether commands may run on a line: if there is no refusal, until that time. */
  public record Verdict(@Nullable Refusal refusal, long untilMs) {}

  /** Far more than a hand-over takes to come, unless the former region is out of reach. */
  private static final int MAX_HELD_RECORDS = 4096;

  private final LineTable table;
  private final Numbering numbering;
  private final Sweep sweep;
  private final RecentRecords records = new RecentRecords();

  public Shells(Mirror mirror) {
    table = new LineTable(mirror);
    numbering = new Numbering(table);
    sweep = new Sweep(table, records);
  }

  public Inheritance inheritance() {
    return new Inheritance(table, numbering, records, this::countHeld);
  }

  /** As {@link LineState#weight} counts them. */
  public Holdings weights() {
    return table.weights;
  }

  /** The newest first. */
  public List<TrackedLine> linesBefore(long number, int limit) {
    return table.linesBefore(number, limit);
  }

  public ShellListing listing() {
    return new ShellListing(table, numbering, sweep);
  }

  /** No token that was minted before {@code oldestMint} can still be redeemed. */
  public void advance(long nowMs, long oldestMint) {
    sweep.advance(nowMs, oldestMint);
  }

  /** Changes nothing that a snapshot holds, so a member may call it outside the log. */
  public Verdict verdict(Line asked, long nowMs) {
    DeviceLines device = numbering.keeperOf(asked);
    if (device == null) {
      return new Verdict(Refusal.BARRED, 0);
    }
    Line line = counting(device, table.namesakes.deciding(device, asked));
    LineState state = table.stateOf(device, line);
    if (state.permits(line.kind(), nowMs)) {
      return new Verdict(null, state.untilMs());
    }
    if (state.isDenied(line.kind())) {
      return new Verdict(whyDenied(line, state), 0);
    }
    boolean asks = line.kind() != LineKind.UNASKED;
    boolean coarseBar = asks && line.number() < numbering.lowestUsable(device, line.user());
    return new Verdict(coarseBar && !state.hasShells() ? Refusal.BARRED : Refusal.NO_LOGIN, 0);
  }

  /** The number of the name that the principal should log in with. */
  public long freeNumber(String principal, String device) {
    return numbering.firstFree(table.device(device), principal);
  }

  public static boolean isUsedUp(long freeNumber) {
    return Numbering.isLastOfItsBlock(freeNumber);
  }

  /**
   * Whether a token may log in on the line.
   *
   * @param mint its place among the shard's mints
   * @param given the number that came with it
   */
  public boolean admits(Line line, Minted token, long mint, long given) {
    DeviceLines device = table.device(line.device());
    if (!numbering.isInReach(device, line)) {
      return false;
    }
    if (line.kind() != LineKind.UNASKED && numbering.awaitedOn(device, line) != 0) {
      return false;
    }
    if (line.kind() != LineKind.UNASKED
        && line.number() < numbering.lowestUsable(device, line.user())
        && !(line.number() == given && isStillFree(device, token, mint))) {
      return false;
    }
    return table.stateOf(device, table.namesakes.deciding(device, line)).admits(line.kind(), mint)
        && table.stateOf(device, counting(device, line)).admits(line.kind(), mint);
  }

  /**
   * Opens a login that {@link #admits} has allowed.
   *
   * @param budget how much to remember exactly from now on, as {@link LineState#weight} counts it
   */
  public void logIn(Line line, LineState.Opening opening, long budget) {
    sweep.keepTo(budget, opening.lifetimeMs());
    DeviceLines device = table.own(line.device());
    LineState before = table.stateOf(device, line);
    boolean besideUnknown =
        line.kind() == LineKind.SHARED && !before.hasShells() && mayHaveUnknownShells(device, line);
    LineState after = before.logIn(line.kind(), opening, doubtsOn(device, line));
    table.put(device, line, besideUnknown ? after.besideUnknownShells() : after);
  }

  /** Counts a shell if the line permits one. */
  public Verdict exec(Line line, long permit, long nowMs) {
    Verdict verdict = verdict(line, nowMs);
    if (verdict.refusal() == null) {
      DeviceLines device = requireNonNull(numbering.keeperOf(line));
      change(device, line, state -> state.exec(permit, nowMs, doubtsOn(device, line)));
    }
    return verdict;
  }

  public boolean hasShells(Line line) {
    DeviceLines device = table.device(line.device());
    return table.stateOf(device, counting(device, line)).hasShells();
  }

  public void start(Line line, Report start) {
    take(HeldRecord.Kind.START, line, start);
  }

  public void stop(Line line, Report stop) {
    take(HeldRecord.Kind.STOP, line, stop);
  }

  /** {@code box} is as a line has it. */
  public void restarted(String name, String box, Report restart) {
    take(HeldRecord.Kind.RESTART, new Line(name, "", "", "", LineKind.SHARED, 0, box), restart);
  }

  private void take(HeldRecord.Kind kind, Line line, Report report) {
    if (table.has(Feature.HAND_OVER_BY_BOX)
        && numbering.isFromALaterRecord(line)
        && isAPrincipals(line)) {
      // The device's new home counts this shell, and would never hear of the record from here.
      throw new Refused(Refusal.NO_STORE, "This region has yet to learn of the device's move.");
    }
    DeviceLines device = table.device(line.device());
    Device now = table.mirror.view().estate().devices().get(line.device());
    String address = line.box().isEmpty() && now != null ? now.prefix().toString() : line.box();
    int awaited = table.has(Feature.HAND_OVER_BY_BOX) ? numbering.awaitedOn(device, line) : 0;
    var record = new HeldRecord(kind, line, address, report, awaited);
    if (awaited == 0) {
      count(device, record);
    } else if ((kind == HeldRecord.Kind.RESTART || isAPrincipals(line))
        && device.held.stream().noneMatch(record::isCopyOf)) {
      if (device.held.size() >= MAX_HELD_RECORDS) {
        throw new Refused(Refusal.OVERLOADED);
      }
      table.own(device.key).held = Lists.plus(device.held, record);
      if (kind == HeldRecord.Kind.RESTART) {
        endShellsBefore(device, record); // Those that have opened here need not wait.
      }
    }
  }

  /** Those whose shells have now been handed over. */
  private void countHeld(DeviceLines device) {
    List<HeldRecord> all = device.held;
    device.held = Lists.keeping(all, record -> record.generation() > device.settled);
    all.stream()
        .filter(record -> record.generation() <= device.settled)
        .forEach(record -> count(device, record));
  }

  private void count(DeviceLines device, HeldRecord record) {
    switch (record.kind()) {
      case START -> countStart(device, record);
      case STOP -> countStop(device, record);
      case RESTART -> countRestart(device, record);
    }
  }

  private void countStart(DeviceLines device, HeldRecord record) {
    Report start = record.report();
    Line line = table.namesakes.counting(device, record.line(), start.task());
    if (isNews(device, line, record) && isRecent(table.own(device.key), line, start)) {
      // The login that such a shell belongs to may have been revoked at any time.
      long horizon = table.mirror.view().marks().horizon();
      NewMarks all = table.marksSince(horizon, line.user(), line.device());
      change(
          device,
          line,
          state -> {
            LineState after = state.start(line.kind(), start, doubtsOn(device, line, state, start));
            return state.hasShells() ? after : after.after(all);
          });
    } else if (start.times().madeS() == 0
        && line.kind() != LineKind.UNASKED
        && table.has(Feature.CAUTIOUS_GUESSES)
        && hasShells(line)) {
      change(device, line, state -> state.maybeStarted(start));
    }
  }

  private void countStop(DeviceLines device, HeldRecord record) {
    Line line = table.namesakes.counting(device, record.line(), record.report().task());
    if (isNews(device, line, record)) {
      change(device, line, state -> afterStop(table.own(device.key), line, state, record.report()));
    }
  }

  private LineState afterStop(DeviceLines device, Line line, LineState state, Report stop) {
    Doubts doubts = doubtsOn(device, line, state, stop);
    if (doubts.cautious() && stop.times().madeS() != 0) {
      var clock = DeviceClock.readFrom(line.box(), stop);
      if (clock.agreesWith(device.clocks)) {
        doubts = doubts.ofATimelyRecord();
      } else if (state.showsToBeTimely(line.kind(), stop, doubts)) {
        device.clocks = clock.replacingItsBoxIn(device.clocks);
      }
    }
    return state.stop(line.kind(), stop, doubts);
  }

  private void countRestart(DeviceLines device, HeldRecord record) {
    if (isFirstCopy(record)) {
      endShellsBefore(device, record);
    }
  }

  private void endShellsBefore(DeviceLines device, HeldRecord record) {
    Report restart = record.report();
    for (TrackedLine tracked : table.lines.of(device)) {
      Line line = tracked.line();
      if (line.box().equals(record.line().box())) {
        LineState state = table.stateOf(tracked);
        table.put(
            device,
            line,
            state.restarted(
                restart.times().madeS(), restart.arrivedAtMs(), doubtsOn(device, line)));
      }
    }
  }

  /** An admin vouches that none of the shells that they saw is left. */
  public void close(Line line, Scope scope, Seen seen, long nowMs) {
    int generation = table.generationOf(line.device());
    requireAsSeen(seen.generation() == generation || seen.generation() == Seen.ANY_GENERATION);
    Lineage lineage = table.lineageOf(line.device());
    if (lineage != null && lineage.succeeded() && table.has(Feature.HAND_OVER_BY_BOX)) {
      throw new Refused(
          Refusal.CONFLICT,
          "Another record has taken over this device's lines. List them again, and close them there.");
    }
    DeviceLines device = table.own(line.device());
    switch (scope) {
      case LINE -> {
        LineState state = table.stateOf(device, line);
        requireItsBoxKnown(table.lines.get(device, line), seen);
        requireAsSeen(!state.hasShells() || isAsSeen(state.grewAtMs(), state.isBarred(), seen));
        table.put(device, line, state.closed(nowMs));
      }
      case PRINCIPAL -> {
        CoarseRecord record = table.coarseOf(device, line.user());
        requireAsSeen(isAsSeen(device.coarseGrewAtMs, record.isRevoked(), seen));
        table.put(device, line.user(), CoarseRecord.NONE);
      }
      case DEVICE -> {
        requireAsSeen(isAsSeen(Math.max(device.coarseGrewAtMs, numbering.lostAtMs()), false, seen));
        inheritance().forgo(line.device());
        numbering.vouchFor(device);
      }
    }
  }

  /** Logins may have been opened that this state lacks. */
  public void stateLost(long markIndexBefore, long nowMs) {
    numbering.stateLost(markIndexBefore, nowMs);
    for (TrackedLine tracked : table.linesAfter(0, Integer.MAX_VALUE)) {
      if (tracked.line().kind() != LineKind.UNASKED) {
        Line line = tracked.line();
        LineState state = table.stateOf(tracked).besideUnknownShells();
        if (table.has(Feature.MARKS_SINCE_A_LOSS)) {
          // Marks may have come between the loss and the news of it.
          state = state.after(table.marksSince(markIndexBefore, line.user(), line.device()));
        }
        table.put(table.deviceOf(tracked), line, state);
      }
    }
  }

  /** Takes over a line that was kept in another form, with every mark so far applied. */
  public void adopt(Line line, LineState state) {
    table.put(table.own(new DeviceLines.Key(line.device(), 0)), line, state, 0);
  }

  /** The record with this id was counted in another form, so a copy of it is no news. */
  public void noteCounted(String device, long id) {
    records.add(table.own(device).key.name(), id); // Only a device in the table hands its ids over.
  }

  /** Whether a record with this id has been counted. */
  public boolean hasCounted(Line line, long id) {
    return records.contains(line.device(), id);
  }

  public FrozenPart freeze() {
    return FrozenPart.all(table.freeze(), numbering.freeze(), sweep.freeze(), records.freeze());
  }

  /** Into a new one. */
  public void restore(DataInputStream in) throws IOException {
    table.restore(in);
    numbering.restore(in);
    sweep.restore(in);
    records.restore(in);
  }

  /** A line of a network's record that names no box stands for that line on each of its boxes. */
  private Line counting(DeviceLines device, Line line) {
    if (line.box().isEmpty() || table.stateOf(device, line).hasShells()) {
      return line;
    }
    Line anyBox = line.onBox("");
    return table.stateOf(device, anyBox).hasShells() ? anyBox : line;
  }

  private boolean mayHaveUnknownShells(DeviceLines device, Line line) {
    return line.number() < device.coarse.get(line.user()).firstUnused()
        || line.number() < numbering.aboveLostShells(device)
        || !counting(device, line).equals(line);
  }

  /**
   * A barred line that is coarsened takes all lower numbers out of use with it. One that was free
   * at a mint is still safe for that token if no bar can have come since.
   */
  private boolean isStillFree(DeviceLines device, Minted token, long mint) {
    return mint > device.inheritedAtMint
        && numbering.aboveAwaitedShells(device) == 0
        && !table
            .marksSince(token.mintIndex(), token.signIn().principal(), token.device())
            .mayHitAnyToken();
  }

  private Refusal whyDenied(Line line, LineState state) {
    List<LineLogins.Named> named = state.logins().named();
    boolean own = line.kind() == LineKind.OWN_PORT && named.size() == 1;
    if (!own && !state.logins().allNamedRevoked()) {
      return Refusal.BARRED;
    }
    Refusal marked = table.mirror.view().marks().against(named.getLast().token());
    return marked != null ? marked : Refusal.BARRED;
  }

  /** Devices also report local accounts, whose shells are none of this shard's business. */
  private boolean isNews(DeviceLines device, Line line, HeldRecord record) {
    boolean ours =
        table.lines.get(device, line) != null
            || (isAPrincipals(line) && numbering.isInReach(device, line));
    return ours && isFirstCopy(record);
  }

  private boolean isAPrincipals(Line line) {
    return table.mirror.view().estate().accounts().get(line.user()) != null;
  }

  /**
   * A network keeps a record's id mixed with its box's address, and a single device keeps it plain.
   * Each looks for the other form too, since a box may have joined or left a network meanwhile.
   */
  private boolean isFirstCopy(HeldRecord record) {
    String name = record.line().device();
    String box = record.line().box();
    long plain = record.report().id();
    long mixed = plain ^ Digest.of(record.address()).high();
    return !records.contains(name, box.isEmpty() ? mixed : plain)
        && records.add(name, box.isEmpty() ? plain : mixed);
  }

  /** The boxes of a network have many clocks, so their starts are known only by their ids. */
  private boolean isRecent(DeviceLines device, Line line, Report start) {
    long startS = line.box().isEmpty() ? start.times().madeS() : 0;
    StartTimes times = device.starts().in(records.generation());
    boolean recent = !times.mayBeForgotten(startS);
    device.setStarts(recent ? times.after(startS) : times);
    return recent;
  }

  private Doubts doubtsOn(DeviceLines device, Line line) {
    boolean cautious = table.has(Feature.CAUTIOUS_GUESSES);
    CoarseRecord coarse = device.coarse.get(line.user());
    boolean mayBeDropped = line.kind() == LineKind.OWN_PORT && coarse.ownPortsBelow() > 0;
    boolean onlyLongExpired =
        cautious
            && line.kind() == LineKind.SHARED
            && line.number() < coarse.firstUnused()
            && line.number() >= numbering.aboveLostShells(device)
            && !table.namesakes.spansAddresses(line)
            && !records.hasCoarsened(line, hasMoved(line));
    return new Doubts(
        cautious,
        mayBeDropped && records.hasDropped(line, hasMoved(line)),
        onlyLongExpired,
        Doubts.Task.UNKNOWN,
        false);
  }

  /** The same, with what the notes of former shells say about this record's task. */
  private Doubts doubtsOn(DeviceLines device, Line line, LineState state, Report record) {
    Doubts doubts = doubtsOn(device, line);
    boolean mayBeCoarse =
        state.count().untracked() > 0
            || line.number() < device.coarse.get(line.user()).firstUnused();
    boolean noted =
        doubts.besideUnknown()
            || (doubts.cautious() && mayBeCoarse && records.hasDropped(line, hasMoved(line)));
    if (noted && records.hasDroppedTask(line, record.task())) {
      return doubts.with(Doubts.Task.A_FORMER_SHELLS);
    }
    boolean allNoted =
        line.kind() == LineKind.OWN_PORT
            || (doubts.onlyLongExpired() && records.hasForgottenNone() && !hasMoved(line));
    return allNoted ? doubts.with(Doubts.Task.NO_FORMER_SHELLS) : doubts;
  }

  private boolean hasMoved(Line line) {
    return table.generationOf(line.device()) > 0;
  }

  private void change(DeviceLines known, Line asked, UnaryOperator<LineState> step) {
    DeviceLines device = table.own(known.key);
    Line line = counting(device, asked);
    table.put(device, line, step.apply(table.stateOf(device, line)));
  }

  /** A close that names no listing has only the record's name to say which box was checked. */
  private void requireItsBoxKnown(@Nullable TrackedLine tracked, Seen seen) {
    if (tracked != null
        && tracked.state().hasShells()
        && seen.generation() == Seen.ANY_GENERATION
        && table.has(Feature.HAND_OVER_BY_BOX)
        && !Whereabouts.of(table, tracked).formerAddress().isEmpty()) {
      throw new Refused(
          Refusal.CONFLICT,
          "This device's record has changed its address. List the line, check the box at the address that is listed, and close the line as listed.");
    }
  }

  private static boolean isAsSeen(long grewAtMs, boolean barred, Seen seen) {
    return grewAtMs < seen.atMs() && (seen.barred() || !barred);
  }

  private static void requireAsSeen(boolean unchanged) {
    if (!unchanged) {
      throw new Refused(
          Refusal.CONFLICT,
          "The line has gained a shell or a bar since it was listed, or its device has moved. Check the device again, then list and close it again.");
    }
  }
}
