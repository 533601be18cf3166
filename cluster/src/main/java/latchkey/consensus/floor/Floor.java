package latchkey.consensus.floor;

import static latchkey.consensus.floor.FloorRules.highestPromise;
import static latchkey.consensus.floor.FloorRules.longestLog;
import static latchkey.consensus.floor.FloorRules.max;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import latchkey.consensus.Position;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a member: finds its floor, holds the member to it, and keeps its promise record.
 *
 * <p>A member cannot see from its own disk that the disk is old. So it takes no part in Raft until
 * {@link #find} is done. From then on it acknowledges a write only after {@link #synced}, and asks
 * {@link #admits} about every election. Any thread may call.
 */
public final class Floor {
  /** What this run found in its promise record. */
  private enum Memory {
    UNREAD,
    NONE,
    RECORDED
  }

  private static final long FIND_AGAIN_MS = 100;
  private static final long LOWER_AGAIN_MS = 1000;

  /** How long an override waits for peers, whose logs it would rather not lose. */
  private static final long OVERRIDE_PATIENCE_MS = 5000;

  private static final Logger LOG = LoggerFactory.getLogger(Floor.class);

  private final String self;
  private final Loop loop;
  private final Disk disk;
  private final Peers peers;
  private final PromiseKeeper keeper;
  private final @Nullable FloorOverride override;
  private final boolean needsData;
  private final CompletableFuture<Void> found = new CompletableFuture<>();

  private volatile @Nullable Position floor;
  private volatile Promise promised = FloorRules.NOTHING;
  private volatile Position sent = Position.START;
  private volatile Memory memory = Memory.UNREAD;
  private volatile boolean overriding;
  private volatile boolean caughtUp;

  /** What the last poll of the peers lacked, in an operator's words. */
  private volatile @Nullable String lacking;

  /**
   * @param recordLoop tries the record again after a failure. Raft may block {@code loop} until a
   *     promise is kept, so this must then be another.
   * @param needsData no override starts this group on empty logs, since others would copy its state
   */
  public Floor(
      String self,
      Loop loop,
      Loop recordLoop,
      Disk disk,
      Peers peers,
      PromiseRecord record,
      @Nullable FloorOverride override,
      boolean needsData) {
    this.self = self;
    this.loop = loop;
    this.disk = disk;
    this.peers = peers;
    this.keeper = new PromiseKeeper(recordLoop, record);
    this.override = override;
    this.needsData = needsData;
  }

  /** Completes once the floor's term is on the disk with its vote spent, and in the record. */
  public CompletableFuture<Void> find() {
    keeper.begin().thenAccept(recorded -> loop.execute(() -> begin(recorded.orElse(null))));
    return found;
  }

  /** Given at any time, so that members that all start at once can find each other's floors. */
  public Answer answer() {
    boolean whole = disk.standing().whole();
    Position actual = max(disk.position(), sent);
    Promise own = ownPromise();
    boolean current = whole && (floor != null || memory == Memory.RECORDED || own.term() == 0);
    long term = current ? own.term() : Position.endOfStretch(own.term());
    return new Answer(new Promise(term, own.position()), actual, whole, overriding);
  }

  /**
   * Takes an operator's word that this disk was not restored, and so is its own floor. No era
   * begins. Fails with the reason unless the member has no promise record, and waits for a floor.
   *
   * @param audit is told what was done, before it takes effect
   */
  public CompletableFuture<Void> vouchForDisk(Consumer<String> audit) {
    return CompletableFuture.runAsync(
        () -> {
          Standing standing = disk.standing();
          if (floor != null || memory != Memory.NONE) {
            String waiting = waitingFor();
            throw new IllegalStateException(
                self
                    + " does not wait for a floor"
                    + (waiting == null ? "" : ", but for " + waiting));
          }
          if (!standing.whole()) {
            throw new IllegalStateException(self + " knows that its disk is empty or old");
          }
          var own = new Promise(standing.term(), max(disk.position(), standing.reach()));
          audit.accept(
              "%s starts from %s without %s".formatted(self, describe(own.position()), lacking));
          adopt(own, "its own disk, on an operator's word");
        },
        loop);
  }

  /** Follows each sync of the term, the vote or the log. Acknowledge only once it completes. */
  public synchronized CompletableFuture<Void> synced() {
    Position position = disk.position();
    if (!disk.standing().whole() && admits(position)) {
      disk.update(standing -> standing.withWhole(true));
    }
    promised = max(promised, new Promise(disk.standing().term(), position));
    return keeper.keep(promised);
  }

  /** Precedes each sending of entries, up to this one, as leader. */
  public synchronized void sending(Position last) {
    sent = max(sent, last);
  }

  /** Precedes the removal of entries from the end of the log. */
  public synchronized void truncating() {
    sent = Position.START;
  }

  /** Whether a member with this log may get this member's vote, or be this member and stand. */
  public boolean admits(Position log) {
    Position current = floor;
    return current != null && log.compareTo(current) >= 0;
  }

  /** Whether the member must send and answer nothing, because it could not record a promise. */
  public boolean silent() {
    return keeper.trouble() != null;
  }

  /**
   * Adds why the promise record fails, if it does. A write that waits for it looks like a slow
   * disk.
   */
  public @Nullable String explain(@Nullable String ailment) {
    String trouble = keeper.trouble();
    return ailment == null || trouble == null
        ? ailment
        : ailment + ", because its promise record fails: " + trouble;
  }

  /** Follows the applying of each entry. */
  public void applied(Position entry) {
    if (!caughtUp && admits(entry)) {
      caughtUp = true;
      LOG.info("{} has caught up, at {}", self, describe(entry));
    }
    if (overriding && entry.era() >= promised.term() >>> Position.ERA_SHIFT) {
      overriding = false;
    }
  }

  /** What stands between this member and answering, or null once nothing does. */
  public @Nullable String waitingFor() {
    if (caughtUp && !keeper.isSuperseded()) {
      return null;
    }
    Position current = floor;
    String trouble = keeper.trouble();
    String lack = lacking;
    if (trouble != null || (current == null && lack == null)) {
      return "its promise record" + (trouble == null ? "" : ": " + trouble);
    }
    if (current == null) {
      String otherWay =
          disk.standing().whole() ? ", or 'latchkey vouch' if its disk was not restored" : "";
      return "a floor: it has no promise record, and needs " + lack + otherWay;
    }
    if (admits(disk.position())) {
      return "a leader to commit an entry";
    }
    return "a leader to refill its log from %s to its floor at %s%s"
        .formatted(
            describe(disk.position()), describe(current), lack == null ? "" : ", or " + lack);
  }

  private Promise ownPromise() {
    Position actual = max(disk.position(), sent);
    return max(promised, new Promise(Math.max(disk.standing().term(), actual.term()), actual));
  }

  private void begin(@Nullable Promise recorded) {
    if (recorded != null) {
      promised = recorded;
      if (recorded.position().compareTo(max(disk.position(), disk.standing().reach())) > 0) {
        LOG.warn("{} has lost entries: it had promised {}", self, describe(recorded.position()));
        disk.update(standing -> standing.withWhole(false));
      }
    }
    memory = recorded == null ? Memory.NONE : Memory.RECORDED;
    if (recorded != null && override == null) {
      adopt(recorded, "its promise record");
    } else {
      lacking = "answers from " + String.join(" and ", peers.ids());
      search(recorded, loop.monotonicMs() + OVERRIDE_PATIENCE_MS);
    }
  }

  private void search(@Nullable Promise recorded, long overrideAtMs) {
    peers.poll(answers -> loop.execute(() -> decide(recorded, answers, overrideAtMs)));
  }

  private void decide(@Nullable Promise recorded, Map<String, Answer> answers, long overrideAtMs) {
    if (floor != null) {
      return;
    }
    boolean vouched = vouch(answers);
    Position longest = max(disk.position(), longestLog(answers.values()));
    boolean isDue = loop.monotonicMs() >= overrideAtMs;
    if (recorded != null
        && (vouched
            || (longest.compareTo(recorded.position()) >= 0 && !mayBeLastDisk(answers, isDue)))) {
      adopt(recorded, "its promise record");
    } else if (vouched) {
      adopt(FloorRules.fromPeers(ownPromise(), answers.values()), "both peers");
    } else if (override != null && isDue && mayOverride(answers)) {
      long known = max(ownPromise(), highestPromise(answers.values())).term();
      var era = new Promise(FloorRules.newEra(known, loop.wallMs()), longest);
      override
          .audit()
          .accept(
              "%s starts era %d from %s without %s: %s"
                  .formatted(
                      self,
                      era.term() >>> Position.ERA_SHIFT,
                      describe(longest),
                      lacking,
                      override.reason()));
      overriding = true;
      adopt(era, "an operator's override");
    } else {
      loop.schedule(FIND_AGAIN_MS, () -> search(recorded, overrideAtMs));
    }
  }

  /** The vote goes to this member itself, which never asks for it in a term that it starts in. */
  private synchronized void adopt(Promise newFloor, String source) {
    long term = Math.max(newFloor.term(), ownPromise().term());
    LOG.info("{} takes its floor from {}: {}", self, source, describe(newFloor.position()));
    if (override != null && !overriding) {
      LOG.warn(
          "{} has a floor, so it ignores the override. Use that where a member waits for one",
          self);
    }
    disk.update(standing -> standing.withVote(term, self).reaching(newFloor.position()));
    lacking = null;
    moveTo(newFloor.position()).thenRun(() -> loop.execute(() -> found.complete(null)));
    loop.schedule(LOWER_AGAIN_MS, this::lowerIfStuck);
  }

  /**
   * A floor can name entries that were never committed and that no log holds any more. Whatever was
   * committed with this member's help is in the log of one of its peers, so theirs are floor
   * enough.
   */
  private void lowerIfStuck() {
    if (caughtUp) {
      return;
    }
    if (admits(disk.position())) {
      loop.schedule(LOWER_AGAIN_MS, this::lowerIfStuck);
      return;
    }
    peers.poll(
        answers ->
            loop.execute(
                () -> {
                  Position longest = max(disk.position(), longestLog(answers.values()));
                  if (vouch(answers) && !admits(longest)) {
                    LOG.warn("{} lowers its floor to {}: no log goes on", self, describe(longest));
                    moveTo(longest);
                  }
                  loop.schedule(LOWER_AGAIN_MS, this::lowerIfStuck);
                }));
  }

  /** The only place where the promised position can fall. */
  private synchronized CompletableFuture<Void> moveTo(Position newFloor) {
    floor = newFloor;
    promised = new Promise(promised.term(), newFloor);
    return synced();
  }

  /** Whether these answers can stand in for the member's memory. If not, notes what they lack. */
  private boolean vouch(Map<String, Answer> answers) {
    var absent = peers.ids().stream().filter(id -> !answers.containsKey(id)).toList();
    if (!absent.isEmpty()) {
      lacking = "an answer from " + String.join(" and ", absent);
    } else if (!FloorRules.vouch(answer(), answers.values())) {
      lacking =
          mayOverride(answers)
              ? "a second member that still has its data (failing that, an operator's override)"
              : "the data that 'latchkey restore' writes, since all three disks are empty";
    } else {
      lacking = null;
    }
    return lacking == null;
  }

  /** Peers that have lost their disks and their records give no vote until an era begins. */
  private boolean mayBeLastDisk(Map<String, Answer> answers, boolean isDue) {
    return answers.values().stream().noneMatch(Answer::whole)
        && (!isDue || answers.size() == peers.ids().size());
  }

  private boolean mayOverride(Map<String, Answer> answers) {
    return !needsData || max(disk.position(), longestLog(answers.values())).index() > 0;
  }

  private static String describe(Position position) {
    return "index " + position.index() + " of term " + position.term();
  }
}
