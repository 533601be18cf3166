package latchkey.store.migration;

import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.feed.Mirror;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.marks.Minted;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.store.Oldest;
import latchkey.store.StoreCommand;
import latchkey.store.StoreRequest;
import latchkey.store.logins.LineSummary;
import latchkey.store.logins.Lines;
import latchkey.store.logins.Login;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.Opening;
import latchkey.store.migration.shells.NumberedTable;
import latchkey.wire.Codec;
import latchkey.wire.FrozenPart;

/**
 * The lines as the first feature level keeps them. Its bars end by time and by guesses, so {@link
 * CountedLines} replaces it at the second. Until then every member of a group must apply its log in
 * exactly this way, and so must one that opens an old log.
 */
public final class FirstLevelLines implements Lines {
  private record SeenStop(Digest record, long seenAtMs) {}

  private static final Codec<Login> LOGINS = Codec.of(Login.class);
  private static final Codec<OpenLine.Bar> BARS = Codec.of(OpenLine.Bar.class);
  private static final Codec<SeenStop> STOPS = Codec.of(SeenStop.class);

  /** Longer than a device and a server together keep resending one record. */
  private static final long STOP_MEMORY_MS = 90_000;

  private static final long SWEEP_PERIOD_MS = 20;
  private static final int SWEEP_BATCH = 200;
  private static final int EXPIRY_BUDGET = 2000;

  private final Mirror mirror;
  private final Map<Line, OpenLine> lines = new HashMap<>();
  private final NumberedTable<Login> logins = new NumberedTable<>();
  private final SequencedMap<Line, OpenLine.Bar> bars = new LinkedHashMap<>();
  private final SequencedMap<Digest, SeenStop> stops = new LinkedHashMap<>();
  private final Overdue overdue = new Overdue();
  private long lastNumber;
  private long sweptAtMs;

  /** The sweep has reached this login, on a pass that began at this mark index. */
  private long sweptNumber;

  private long sweptIndex;

  FirstLevelLines(Mirror mirror) {
    this.mirror = mirror;
  }

  @Override
  public void advance(long nowMs, long oldestMint) {
    expire(nowMs, EXPIRY_BUDGET);
    sweep(nowMs);
  }

  @Override
  public Decision apply(StoreCommand command, long newestMint, long nowMs) {
    switch (command) {
      case StoreCommand.Inspect(Line line) -> {
        noteCommand(line, nowMs);
        return summary(line, nowMs);
      }
      case StoreCommand.Start start -> start(start.line(), start.task(), nowMs);
      case StoreCommand.Stop stop -> stop(stop, false, nowMs);
      case StoreCommand.End end -> end(end, nowMs);
      case StoreCommand.Close close -> clear(close.line());
      default -> throw new IllegalArgumentException("not a command of the first level");
    }
    return Done.DONE;
  }

  @Override
  public LoginPage page(StoreRequest.ListLogins request, long nowMs) {
    return new FirstLevelListing(this, mirror).page(request, nowMs);
  }

  @Override
  public long nameFor(Minted token, long nowMs) {
    return 0;
  }

  @Override
  public boolean admits(Line line, Minted token, long mint, long given) {
    return !isBarred(line);
  }

  /** In an order that is the same on every member. */
  Collection<OpenLine> all() {
    var all = new LinkedHashMap<Line, OpenLine>();
    logins.after(0, Integer.MAX_VALUE).forEach(it -> all.computeIfAbsent(it.line(), lines::get));
    bars.keySet().forEach(line -> all.computeIfAbsent(line, lines::get));
    return all.values();
  }

  /** The digests of the recent stop records, oldest first. */
  Collection<Digest> recentStops() {
    return stops.keySet();
  }

  @Override
  public LineSummary summary(Line line, long nowMs) {
    OpenLine open = lines.get(line);
    Refusal refusal = open == null ? null : open.death(mirror);
    if (open != null && open.bar != null && refusal == null) {
      refusal = Refusal.BARRED;
    }
    long liveForMs =
        open == null || open.logins.isEmpty() ? 0 : open.logins.getLast().expiresAtMs() - nowMs;
    if (refusal == null && liveForMs <= 0) {
      refusal = Refusal.NO_LOGIN;
    }
    return new LineSummary(Optional.ofNullable(refusal), mirror.index(), liveForMs);
  }

  private boolean isBarred(Line line) {
    OpenLine open = lines.get(line);
    return open != null
        && line.kind() == LineKind.SHARED
        && (open.bar != null || open.death(mirror) != null);
  }

  /** A command on a barred line shows that a shell may still be there. */
  private void noteCommand(Line line, long nowMs) {
    OpenLine open = lines.get(line);
    if (open != null
        && isBarred(line)
        && (open.bar != null || open.holdsALoginDeadForGood(mirror))) {
      bar(open, nowMs);
    }
  }

  @Override
  public void open(Line line, Opening opening, int budget) {
    long mintNumber = opening.mint();
    OpenLine open = lines.computeIfAbsent(line, OpenLine::new);
    String formerTask = "";
    if (line.kind() == LineKind.OWN_PORT) {
      // A later token's login stays: this request may be a late copy, whose shell never opened.
      for (Login old : List.copyOf(open.logins)) {
        if (old.mintNumber() < mintNumber) {
          formerTask = old.task();
          open.remove(old);
          logins.remove(old.number());
        }
      }
    }
    var login =
        new Login(
            ++lastNumber,
            open.line,
            opening.token(),
            mintNumber,
            opening.nowMs(),
            opening.nowMs() + opening.lifetimeMs(),
            false,
            "",
            formerTask);
    open.add(login, mirror.index());
    logins.put(login.number(), login);
  }

  /** Ties a shell's task id to the login that has just opened it. */
  private void start(Line line, String task, long nowMs) {
    OpenLine open = lines.get(line);
    if (open == null) {
      return;
    }
    if (line.kind() == LineKind.OWN_PORT) {
      replace(open, open.logins.getLast().withTask(task));
      return;
    }
    overdue.begin();
    List<Login> recent = Matching.recent(open.logins, nowMs);
    if (Matching.named(recent, task).isPresent()) {
      return;
    }
    List<Login> unstopped = recent.stream().filter(login -> !login.stopped()).toList();
    unstopped.reversed().stream()
        .filter(login -> login.task().isEmpty())
        .findFirst()
        .ifPresentOrElse(
            login -> replace(open, login.withTask(task)),
            // There are more tasks than logins, so one of these ties may be wrong.
            () -> unstopped.forEach(login -> replace(open, login.withTask(""))));
  }

  private void end(StoreCommand.End end, long nowMs) {
    overdue.begin();
    stop(end.stop(), end.timed(), nowMs);
  }

  /** Where nothing tells which login it is, the oldest goes, so that no good shell is denied. */
  private void stop(StoreCommand.Stop stop, boolean timed, long nowMs) {
    if (stops.putIfAbsent(stop.record(), new SeenStop(stop.record(), nowMs)) != null) {
      return;
    }
    OpenLine open = lines.get(stop.line());
    if (open == null) {
      if (!paysANamedOverdueShell(stop)) {
        overdue.remove(stop.line(), "");
      }
      return;
    }
    if (open.line.kind() == LineKind.OWN_PORT) {
      if (!isFromAnEarlierShell(stop, open, nowMs)) {
        close(open.line);
      }
      return;
    }
    Optional<Login> named = Matching.named(open.unstopped(), stop.task());
    if (named.isPresent()) {
      replace(open, named.get().asStopped());
    } else if (!paysANamedOverdueShell(stop)) {
      stopByGuess(open, stop, timed, nowMs);
    }
    if (!open.awaitsStops()) {
      close(open.line);
    }
  }

  private boolean paysANamedOverdueShell(StoreCommand.Stop stop) {
    return !stop.task().isEmpty() && overdue.remove(stop.line(), stop.task());
  }

  /** Expired shells are paid for first, unless the elapsed time shows that it is none of theirs. */
  private void stopByGuess(OpenLine open, StoreCommand.Stop stop, boolean timed, long nowMs) {
    if (open.bar != null || (isBarred(open.line) && open.holdsALoginDeadForGood(mirror))) {
      // The guess may be wrong, so the bar waits for the expired shells' stops as well.
      owe(open, overdue.removeUnnamed(open.line), nowMs);
    }
    List<Login> possible = Matching.possible(open.unstopped(), stop.task());
    Optional<Login> guess =
        timed
            ? Matching.byAge(open, possible, stop.elapsedMs(), nowMs)
            : possible.stream().findFirst();
    boolean mayBeExpired =
        !timed || guess.isEmpty() || Matching.isOlderThan(guess.get(), stop.elapsedMs(), nowMs);
    if (mayBeExpired && overdue.remove(open.line, "")) {
      return;
    }
    if (mayBeExpired && open.bar != null && open.bar.owedStops() > 0) {
      owe(open, -1, nowMs);
    } else if (guess.isPresent() && !isOlderThanItsLine(stop, open, nowMs)) {
      // It takes the task, so that a start record which comes late is tied to no other login.
      replace(open, guess.get().withTask(overdue.hasBegun() ? stop.task() : "").asStopped());
    }
  }

  /** An operator vouches that no shell is left, expired ones included. */
  private void clear(Line line) {
    overdue.removeUnnamed(line);
    close(line);
  }

  private void close(Line line) {
    OpenLine open = lines.remove(line);
    if (open != null) {
      open.logins.forEach(login -> logins.remove(login.number()));
      bars.remove(line);
    }
  }

  /** Drops at most {@code budget} each of the logins, bars and stop records whose time is up. */
  private void expire(long nowMs, int budget) {
    for (int i = 0; i < budget; i++) {
      List<Login> oldest = logins.after(0, 1);
      if (oldest.isEmpty() || nowMs < dropAtMs(oldest.getFirst())) {
        break;
      }
      expire(oldest.getFirst(), nowMs);
    }
    Oldest.drop(bars, bar -> bar.untilMs() <= nowMs, budget, this::lapse);
    Oldest.drop(stops, seen -> seen.seenAtMs() + STOP_MEMORY_MS <= nowMs, budget, _ -> {});
  }

  /**
   * Starts the clock of each bar that new marks have made, a few logins at a time. Marks bite
   * without it, since every read looks at them (P10).
   */
  private void sweep(long nowMs) {
    if (nowMs - sweptAtMs < SWEEP_PERIOD_MS || (sweptNumber == 0 && sweptIndex == mirror.index())) {
      return;
    }
    sweptAtMs = nowMs;
    sweptIndex = sweptNumber == 0 ? mirror.index() : sweptIndex;
    Iterator<Login> rest = logins.after(sweptNumber, SWEEP_BATCH + 1).iterator();
    for (int i = 0; i < SWEEP_BATCH && rest.hasNext(); i++) {
      Login login = rest.next();
      sweptNumber = login.number();
      if (!bars.containsKey(login.line())) {
        noteCommand(login.line(), nowMs);
      }
    }
    sweptNumber = rest.hasNext() ? sweptNumber : 0;
  }

  /** At most {@code limit} logins, from the one after this number on. */
  List<Login> loginsAfter(long number, int limit) {
    return logins.after(number, limit);
  }

  /** Barred lines that no login would lead an operator to. */
  List<Line> barsWithoutLogins(Predicate<Line> wanted, int limit) {
    return bars.keySet().stream()
        .filter(line -> wanted.test(line) && requireNonNull(lines.get(line)).logins.isEmpty())
        .limit(limit)
        .toList();
  }

  /**
   * A newer login may have been given this one's stop by mistake. Then its shell is still open, and
   * this one must hold the line, so that a mark can bar it.
   */
  private long dropAtMs(Login login) {
    Login newer = requireNonNull(lines.get(login.line())).newestStopped();
    return login.stopped() || newer == null || newer.number() < login.number()
        ? login.expiresAtMs()
        : Math.min(newer.expiresAtMs(), login.expiresAtMs() + Matching.LATEST_RECORD_MS);
  }

  private void expire(Login login, long nowMs) {
    logins.remove(login.number());
    if (!bars.containsKey(login.line())) {
      noteCommand(login.line(), nowMs);
    }
    OpenLine open = requireNonNull(lines.get(login.line()));
    open.remove(login);
    if (open.bar != null && !login.stopped()) {
      owe(open, 1, nowMs);
    } else if (!login.stopped() && login.line().kind() != LineKind.OWN_PORT) {
      overdue.add(login.line(), login.task());
    }
    if (!open.awaitsStops()) {
      close(open.line);
    }
  }

  private static boolean isFromAnEarlierShell(StoreCommand.Stop stop, OpenLine open, long nowMs) {
    Login newest = open.logins.getLast();
    if (!stop.task().isEmpty() && !newest.task().isEmpty()) {
      return !stop.task().equals(newest.task());
    }
    boolean replaced = !stop.task().isEmpty() && stop.task().equals(newest.formerTask());
    return replaced || isOlderThanItsLine(stop, open, nowMs);
  }

  private static boolean isOlderThanItsLine(StoreCommand.Stop stop, OpenLine open, long nowMs) {
    return stop.elapsedMs() > nowMs - open.openedAtMs() + Matching.ELAPSED_SLACK_MS;
  }

  /** The stops that it was owed may still come. */
  private void lapse(OpenLine.Bar bar) {
    for (int i = 0; i < bar.owedStops(); i++) {
      overdue.add(bar.line(), "");
    }
    close(bar.line());
  }

  private void bar(OpenLine open, long nowMs) {
    OpenLine.Bar old = open.bar;
    long lifetimeMs =
        old != null
            ? old.lifetimeMs()
            : open.logins.getLast().expiresAtMs() - open.logins.getLast().openedAtMs();
    bars.remove(open.line); // It goes to the back, which keeps the bars in order of their ends.
    setBar(open, nowMs + lifetimeMs, lifetimeMs, old == null ? 0 : old.owedStops());
  }

  private void owe(OpenLine open, int stops, long nowMs) {
    if (stops != 0 && open.bar == null) {
      bar(open, nowMs);
    }
    if (open.bar != null) {
      setBar(open, open.bar.untilMs(), open.bar.lifetimeMs(), open.bar.owedStops() + stops);
    }
  }

  private void setBar(OpenLine open, long untilMs, long lifetimeMs, int owedStops) {
    open.bar = new OpenLine.Bar(open.line, untilMs, lifetimeMs, owedStops);
    bars.put(open.line, open.bar);
  }

  private void replace(OpenLine open, Login login) {
    open.put(login);
    logins.put(login.number(), login);
  }

  @Override
  public FrozenPart freeze() {
    Supplier<List<Login>> frozen = logins.freeze();
    return FrozenPart.all(
        FrozenPart.ofLongs(lastNumber, sweptAtMs, sweptNumber, sweptIndex),
        (out, level) -> LOGINS.writeAll(frozen.get(), out, level),
        FrozenPart.of(BARS, bars.values()),
        FrozenPart.of(STOPS, stops.values()),
        overdue.freeze());
  }

  /** Into a new one. */
  @Override
  public void restore(DataInputStream in, int version) throws IOException {
    lastNumber = in.readLong();
    sweptAtMs = in.readLong();
    sweptNumber = in.readLong();
    sweptIndex = in.readLong();
    for (Login login : LOGINS.readAll(in)) {
      replace(lines.computeIfAbsent(login.line(), OpenLine::new), login);
    }
    for (OpenLine.Bar bar : BARS.readAll(in)) {
      setBar(
          lines.computeIfAbsent(bar.line(), OpenLine::new),
          bar.untilMs(),
          bar.lifetimeMs(),
          bar.owedStops());
    }
    STOPS.readAll(in).forEach(seen -> stops.put(seen.record(), seen));
    overdue.restore(in, version);
  }
}
