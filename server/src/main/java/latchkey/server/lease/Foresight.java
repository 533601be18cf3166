package latchkey.server.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static latchkey.model.LeaseTimes.LEASE_MS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import latchkey.feed.Knowledge;
import latchkey.feed.NameRules;
import latchkey.feed.Outlook;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Minted;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.logins.LiveLines;
import latchkey.store.witness.Renewal;
import org.jspecify.annotations.Nullable;

/**
 * Holds devices' requests and mints to the mirror's {@link Outlook}, on which a lease may rest
 * during a long catch-up. Any thread may ask, after it has read the lease.
 */
public final class Foresight {
  /** What a login keeps for its shard, of the time that it may wait. */
  private static final long DECISION_MS = 400;

  private final Loop loop;
  private final Supplier<Knowledge> knowledge;
  private final Lease lease;
  private final Gate progress;

  /** The end of the last lease that rested on the view alone. */
  private volatile long wholeLeaseEndMs = Long.MIN_VALUE;

  /** That lease may be a cut's, and covers no move that came after the heal, at this index. */
  private volatile long healedAt = Long.MAX_VALUE;

  private volatile long wholeAtMs;

  /** What the newest renewal said. Only the loop uses it. */
  private boolean isCut;

  public Foresight(Loop loop, Supplier<Knowledge> knowledge, Lease lease, Gate progress) {
    this.progress = progress;
    this.lease = lease;
    this.loop = loop;
    this.knowledge = knowledge;
  }

  /** Call it on the loop, once the lease has been renewed. */
  public void renewed(Renewal renewal) {
    isCut = renewal.cut();
    if (!isCut && wholeLeaseEndMs > loop.monotonicMs() + LEASE_MS) {
      healedAt = Math.min(healedAt, Math.max(knowledge.get().index(), renewal.markIndex()));
    }
  }

  /** Call it on the loop, once the view has reached the index of that renewal. */
  public void reached(Renewal renewal, long sentAtMs) {
    if (knowledge.get().hasNotices()) {
      return;
    }
    wholeLeaseEndMs =
        Math.max(
            sentAtMs + renewal.leaseMs(),
            renewal.cut() ? wholeLeaseEndMs : Math.min(wholeLeaseEndMs, sentAtMs + LEASE_MS));
    wholeAtMs = lease.timeAt(sentAtMs - renewal.confirmationAgeMs());
    if (isCut || !renewal.cut()) {
      healedAt = Long.MAX_VALUE;
    }
  }

  /**
   * The view has every change that was saved before this time of the witness's. 0 if this server
   * has had no lease that rested on its view alone.
   */
  public long wholeAtMs() {
    return wholeAtMs;
  }

  /** The estate that gives rights. */
  public Estate estate() {
    return knowledge.get().estate();
  }

  /**
   * Whether nothing may be decided for the line until an edit that moves its box, or a change that
   * puts it in doubt, has come.
   */
  public boolean awaits(Line line) {
    Knowledge known = knowledge.get();
    return known.outlook().moves(line, coveredIndex(known))
        || known.doubts(line.user(), line.device());
  }

  /**
   * Waits for a doubt to end, as a request would for a lease. In a cut it will not. The device may
   * be empty.
   */
  public CompletableFuture<?> outwaitDoubts(String principal, String device, long deadlineMs) {
    return outwait(
        known ->
            known.doubts(principal, device)
                || known.unbuilt().doubtsLocks(principal, device, known.view())
                || (device.isEmpty() && known.unbuilt().doubtsAccount(principal, known.view())),
        deadlineMs);
  }

  /** The same for a request with a sign-in that no shard will judge. */
  public CompletableFuture<?> outwaitDoubts(SignIn signIn, long deadlineMs) {
    return outwait(
        known -> known.unbuilt().doubtsSignIns(signIn.principal(), known.view()), deadlineMs);
  }

  /** The same for a request under a name that no shard knows, which any mark may have retired. */
  public CompletableFuture<?> outwaitMarks(Line line, long deadlineMs) {
    return outwait(
        known ->
            known.doubts(line.user(), line.device())
                || known.unbuilt().doubtsLogins(line.user(), line.device(), known.view()),
        deadlineMs);
  }

  /** A view is built in a cut too. */
  private CompletableFuture<?> outwait(Predicate<Knowledge> inDoubt, long deadlineMs) {
    return progress.awaitFromAnyThread(
        () -> {
          boolean isCurrent = lease.standing() == Standing.CURRENT;
          Knowledge known = knowledge.get();
          return !inDoubt.test(known) || !(isCurrent || known.isOverdue());
        },
        deadlineMs - loop.monotonicMs());
  }

  /** The same as {@link #awaits(Line)} for a move of a whole device. */
  boolean awaits(String device) {
    Knowledge known = knowledge.get();
    return known.outlook().moves(device, coveredIndex(known));
  }

  /** The lock against a line whose user has a role there, or null. */
  public @Nullable Refusal lockOn(Line line) {
    Refusal lock = knowledge.get().lockOn(line.user(), line.device());
    return lock == null || lacksARole(line.user(), line.device()) ? null : lock;
  }

  /** Throws {@link Refused} if the outlook keeps the principal from any token for the device. */
  public void checkMint(String principal, String device) {
    Knowledge known = knowledge.get();
    if (known.isWhole()) {
      return;
    }
    // The shard has the roles that this view is slow to build, and judges those itself.
    Refusal refusal =
        known.hasNotices() && lacksARole(principal, device)
            ? Refusal.NO_ROLE
            : known.lockOn(principal, device);
    if (refusal == null && known.isOverdue() && known.estate().devices().get(device) == null) {
      refusal = Refusal.NO_LEASE;
    }
    if (refusal != null || awaits(device)) {
      throw new Refused(refusal != null ? refusal : Refusal.NO_STORE);
    }
  }

  /**
   * A shard of this region dates and names a token by its view. Throws {@link Refused} if a notice
   * has already ended such a token, so that its client tries again.
   */
  public void checkOffer(LoginName name, Minted token, Device device) {
    Knowledge known = knowledge.get();
    if (known.isWhole()) {
      return;
    }
    boolean sharesItsFate = device.platform().lineKind() == LineKind.SHARED && !name.isOfASignIn();
    if (known.outlook().marks().newestOnEveryLogin("", device.name()) > known.view().index()
        || (sharesItsFate && retiresTheStandingName(name, device))
        || (name.isOfASignIn()
            && retiresTheNameOf(token, known)
            && !NameRules.isItsOwn(name, token))) {
      throw new Refused(
          Refusal.NO_STORE, "The device's region is catching up with a revocation. Try again.");
    }
  }

  /** The first test spares most mints the work of applying the notices. */
  private static boolean retiresTheNameOf(Minted token, Knowledge known) {
    long index = known.view().index();
    return known.outlook().marks().newestOnTokens(token.signIn().principal(), token.device())
            > index
        && known.forLogins().marks().newestOnTokensBeside(token) > index;
  }

  /** Whether a notice has retired the standing name that the view gives this user. */
  public boolean retiresTheStandingName(LoginName name, Device device) {
    Knowledge known = knowledge.get();
    return !known.isWhole()
        && known.outlook().marks().newestOnLogins(name.principal(), device.name())
            > known.view().index();
  }

  /**
   * The command, with what the outlook has against its token. The shard still decides, so that each
   * copy of the request gets one answer (P2). It is made only after any wait, so that the device's
   * key and the attributes of the reply go by the view that ended the doubt.
   */
  public CompletableFuture<StoreCommand.Redeem> vet(
      Line line,
      boolean inAnEmergency,
      Supplier<StoreCommand.Redeem> redeem,
      StoreClient shard,
      long deadlineMs) {
    return outwaitDoubts(line.user(), line.device(), deadlineMs - DECISION_MS)
        .thenCompose(_ -> vetNow(redeem.get(), inAnEmergency, shard, deadlineMs));
  }

  private CompletableFuture<StoreCommand.Redeem> vetNow(
      StoreCommand.Redeem redeem, boolean inAnEmergency, StoreClient shard, long deadlineMs) {
    Knowledge known = knowledge.get();
    Outlook outlook = known.outlook();
    Line line = redeem.line();
    if (redeem.locked().isPresent()) {
      return completedFuture(redeem);
    }
    if (awaits(line)) {
      return completedFuture(redeem.unsure());
    }
    if (outlook.isEmpty()) {
      return completedFuture(redeem);
    }
    if (lacksARole(
        line.user(), line.device(), redeem.occasion(lease.timeMs()).inAnEmergency(inAnEmergency))) {
      return completedFuture(redeem.forbidden(Refusal.NO_ROLE));
    }
    if (!outlook.concerns(line, known.view())) {
      return completedFuture(redeem);
    }
    return loop.call(() -> shard.findToken(redeem.hash(), deadlineMs - loop.monotonicMs()))
        .thenApply(
            token ->
                token.isEmpty()
                    ? redeem.unsure()
                    : token.map(outlook.marks()::against).map(redeem::forbidden).orElse(redeem));
  }

  /**
   * What the shard says of the lines by all that is known here. A line whose box is about to move
   * gets no summary, as if it had moved.
   *
   * @param committed whether denials are wanted too
   */
  public CompletableFuture<LiveLines> read(
      StoreClient shard, List<Line> lines, boolean committed, long timeoutMs) {
    Knowledge known = knowledge.get();
    if (!committed && lines.stream().noneMatch(known::concerns)) {
      return shard.liveLines(known.view().index(), lines, timeoutMs);
    }
    List<Boolean> moving = lines.stream().map(this::awaits).toList();
    return shard
        .confirmLines(known, lines, timeoutMs)
        .thenApply(
            live ->
                new LiveLines(
                    IntStream.range(0, lines.size())
                        .mapToObj(i -> live.summaries().get(i).filter(_ -> !moving.get(i)))
                        .toList()));
  }

  /** The moves up to this index have come, or are not yet due. */
  private long coveredIndex(Knowledge known) {
    return Math.max(known.view().index(), loop.monotonicMs() < wholeLeaseEndMs ? healedAt : 0);
  }

  private boolean lacksARole(String principal, String device) {
    return lacksARole(principal, device, Occasion.at(lease.timeMs()));
  }

  private boolean lacksARole(String principal, String device, Occasion occasion) {
    return estate().privilege(principal, device, occasion) == Policy.NO_ROLE;
  }
}
