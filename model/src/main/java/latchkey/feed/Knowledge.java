package latchkey.feed;

import java.util.List;
import java.util.function.Function;
import latchkey.model.Refusal;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Authority;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * All that one process knows against a request. A lease may rest on all four parts, so whoever
 * grants anything asks here, and not the view. Take it after reading the lease. Immutable.
 */
public record Knowledge(LocalLocks localLocks, Unbuilt unbuilt, Outlook outlook, View view) {
  public Knowledge(LocalLocks localLocks, Outlook outlook, View view) {
    this(localLocks, Unbuilt.NONE, outlook, view);
  }

  /** Whether the view has all that the process knows to be saved, and must enforce by now. */
  public boolean isWhole() {
    return !hasNotices() && !isOverdue();
  }

  /** Whether notices or outlines tell of changes that the view lacks. */
  public boolean hasNotices() {
    return outlook.reach() > view.index();
  }

  /** Whether the view is so slow to be built that it lacks changes which are due. */
  public boolean isOverdue() {
    return unbuilt.isOverdue(view);
  }

  /** The index that a shard must have reached to decide a mint or a login of these two. */
  public long indexFor(String principal, String device) {
    return Math.max(view.index(), unbuilt.newestMarkOn(principal, device, view));
  }

  /** Whether the view's word on this line may be out of date, so that its shard must be asked. */
  public boolean concerns(Line line) {
    return concerns(line, 0, 0);
  }

  /** The same for the word of a shard whose view had one index, and whose notices had another. */
  public boolean concerns(Line line, long markIndex, long noticedIndex) {
    return outlook.concerns(line, view, noticedIndex)
        || unbuilt.newestMarkOn(line.user(), line.device(), view)
            > Math.max(markIndex, noticedIndex)
        || unbuilt.doubtsRights(line.user(), line.device(), view);
  }

  /** Up to this index, every mark is known, or its subject is in doubt. */
  public long index() {
    return Math.max(outlook.reach(), view.index());
  }

  /** The estate that gives rights. */
  public Estate estate() {
    return outlook.estateOver(view);
  }

  /** A notice of a move, one from below level 6, or an outline may not say what becomes of that. */
  public boolean hasNoFallback(Device device) {
    Device now = estate().devices().get(device.name());
    return device.noFallback()
        && now != null
        && now.noFallback()
        && !unbuilt.doubtsRights("", device.name(), view)
        && (isWhole()
            || (Feature.NOTICES_EVERYWHERE.isOnAt(view.level())
                && !outlook.isOutlined()
                && !outlook.movesAnyBoxOf(now, view.index())));
  }

  /** The view with every known mark. It serves to judge logins and locks, and for nothing else. */
  public View forLogins() {
    return outlook.marksOver(view);
  }

  /**
   * The saved locks and revoked keys that are enforced, for lists. A device's lock stands until the
   * view itself has its unlock.
   */
  public Marks enforcedMarks() {
    if (!hasNotices()) {
      return view.marks();
    }
    Marks marks = forLogins().marks();
    for (Notice notice : outlook.after(view.index()).notices()) {
      for (Mark mark : notice.marks()) {
        if (mark.kind() == Mark.Kind.UNLOCK
            && mark.subject().kind() == Subject.Kind.DEVICE
            && marks.lockOn(mark.subject()) == 0
            && view.marks().lockOn(mark.subject()) != 0) {
          var lock = new Mark(Mark.Kind.LOCK, mark.subject(), 0);
          marks = marks.with(List.of(lock), view.marks().lockOn(mark.subject()));
        }
      }
    }
    return marks;
  }

  public Authority authorityOf(SignIn signIn) {
    return Authority.of(estate(), signIn.principal());
  }

  /** Why this sign-in cannot be used in this region at this time, or null. */
  public @Nullable Refusal againstUse(SignIn signIn, long nowMs) {
    Refusal refusal = againstAMint(signIn, nowMs);
    return refusal == null && unbuilt.doubtsSignIns(signIn.principal(), view)
        ? Refusal.NO_LEASE
        : refusal;
  }

  /** The same for a request that a shard judges too, once it has reached {@link #indexFor}. */
  public @Nullable Refusal againstAMint(SignIn signIn, long nowMs) {
    return localLocks.holds(signIn.principal())
        ? Refusal.LOCKED
        : orAhead(inView(it -> it.againstUse(signIn, nowMs)), signIn);
  }

  /**
   * The saved mark that has killed this sign-in, or that one may have; or null. It may miss a mark
   * on this one sign-in that is still to be built, so it suits only one that is new or that a shard
   * judges too.
   */
  public @Nullable Refusal markOn(SignIn signIn) {
    Refusal refusal = orAhead(inView(it -> it.marks().against(signIn)), signIn);
    return refusal == null && unbuilt.doubtsAccount(signIn.principal(), view)
        ? Refusal.NO_LEASE
        : refusal;
  }

  /** The epoch of a sign-in that begins now. A revocation or an unlock that came ahead is older. */
  public long epochFor(String principal) {
    long revokedAt = outlook.marks().newestOnSignIns(principal);
    if (!takesUnlocksAhead()) {
      return Math.max(view.index(), revokedAt);
    }
    return revokedAt != 0 || view.marks().lockOn(Subject.principal(principal)) != 0
        ? index()
        : view.index();
  }

  /** Whether something may have been taken from the two, and only a later view can say what. */
  public boolean doubts(String principal, String device) {
    return outlook.doubts(principal, device, view) || unbuilt.doubtsRights(principal, device, view);
  }

  /** The lock, saved or local, that keeps the principal from the device, or a doubt; or null. */
  public @Nullable Refusal lockOn(String principal, String device) {
    Refusal lock = localLocks.against(principal, device);
    lock = lock != null ? lock : lockIn(outlook.marks(), principal, device);
    lock = lock != null ? lock : inView(it -> lockIn(it.marks(), principal, device));
    boolean inDoubt = doubts(principal, device) || unbuilt.doubtsLocks(principal, device, view);
    return lock == null && inDoubt ? Refusal.NO_LEASE : lock;
  }

  public boolean isLocked(String principal) {
    Subject subject = Subject.principal(principal);
    return localLocks.against(principal, "") != null
        || outlook.marks().lockOn(subject) != 0
        || view.marks().lockOn(subject) != 0;
  }

  /** Whether a revoked shell may have the principal's plain name on the device. */
  public boolean isPlainRetired(String principal, String device) {
    return view.names().isPlainRetired(principal, device)
        || (!outlook.isEmpty()
            && (outlook.revokesAnythingOf(principal)
                || view.estate().lineages().namesBehind(device).stream()
                    .anyMatch(it -> outlook.marks().newestOnTokens(principal, it) != 0)));
  }

  /** The view's word, unless that is a principal's or a key's lock which a notice has lifted. */
  public @Nullable Refusal inView(Function<View, @Nullable Refusal> judge) {
    Refusal refusal = judge.apply(view);
    return refusal == Refusal.LOCKED && !isWhole() && takesUnlocksAhead()
        ? judge.apply(forLogins())
        : refusal;
  }

  /** At a lower level, shards and the servers of an earlier release wait for the unlock's delta. */
  private boolean takesUnlocksAhead() {
    return Feature.LOCKS_OUTLIVED_BY_SIGN_INS.isOnAt(view.level());
  }

  private @Nullable Refusal orAhead(@Nullable Refusal byTheView, SignIn signIn) {
    if (byTheView != null || outlook.isEmpty()) {
      return byTheView;
    }
    Refusal refusal = outlook.marks().against(signIn);
    return refusal == null && outlook.doubts(signIn.principal(), view) ? Refusal.NO_LEASE : refusal;
  }

  private static @Nullable Refusal lockIn(Marks marks, String principal, String device) {
    if (marks.lockOn(Subject.principal(principal)) != 0) {
      return Refusal.LOCKED;
    }
    return marks.lockOn(Subject.device(device)) != 0 ? Refusal.DEVICE_LOCKED : null;
  }
}
