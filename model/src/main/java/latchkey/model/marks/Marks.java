package latchkey.model.marks;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import latchkey.model.Refusal;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.FormerNames;
import latchkey.model.estate.Principal;
import latchkey.model.tables.Packing;
import latchkey.model.tables.Table;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * Every mark in force. Immutable, and safe to share between threads.
 *
 * @param horizon marks up to this index are forgotten, so a credential from before it is refused
 * @param standings by subject id, for principals, devices and keys
 */
public record Marks(long horizon, Table<String, Standing> standings, Fingerprints credentials) {
  public static final Packing<String, Standing> STANDINGS =
      Packing.flat(Standing.class, Standing::subjectId, it -> it.sort().trait);

  public static final Marks NONE = new Marks(0, Table.empty(STANDINGS), Fingerprints.EMPTY);

  /** What a walk through the standings looks for. */
  public enum Sort {
    LOCKED(0),
    REVOKED_KEY(1),
    FORMER_NAME(2),
    OTHER(3);

    private final int trait;

    Sort(int trait) {
      this.trait = trait;
    }
  }

  /**
   * What the marks on a principal, device or key add up to.
   *
   * @param revokedAt what it had before this index is dead
   * @param lockedAt the index of its newest standing lock, or 0
   * @param olderLocks the others that stand, the oldest first
   */
  public record Standing(
      String subjectId, long revokedAt, long lockedAt, @Since(5) List<Lock> olderLocks) {
    /** Below level 6, one more takes the place of the newest. */
    private static final int MAX_LOCKS = 32;

    public Standing(String subjectId, long revokedAt, long lockedAt) {
      this(subjectId, revokedAt, lockedAt, List.of());
    }

    /** The oldest comes first. */
    public Stream<Lock> locks() {
      return lockedAt == 0
          ? Stream.empty()
          : Stream.concat(
              olderLocks.stream(), Stream.of(new Lock(Subject.ofId(subjectId), lockedAt)));
    }

    private Sort sort() {
      if (lockedAt != 0) {
        return Sort.LOCKED;
      }
      return revokedAt == FOR_GOOD
          ? Sort.REVOKED_KEY
          : FormerNames.isANote(this) ? Sort.FORMER_NAME : Sort.OTHER;
    }

    private Standing locked(long index, int level) {
      long kept =
          Feature.FINAL_ENDINGS.isOnAt(level)
              ? Long.MAX_VALUE
              : Feature.SEPARATE_LOCKS.isOnAt(level) ? MAX_LOCKS - 1 : 0;
      List<Lock> older = locks().filter(it -> it.index() != index).limit(kept).toList();
      return new Standing(subjectId, Math.max(revokedAt, index), index, older);
    }

    private Standing unlocked(long index) {
      List<Lock> left = locks().filter(it -> it.index() != index).toList();
      return left.isEmpty()
          ? new Standing(subjectId, revokedAt, 0)
          : new Standing(
              subjectId, revokedAt, left.getLast().index(), left.subList(0, left.size() - 1));
    }
  }

  /** A lock that stands, and the index that it was saved at. */
  public record Lock(Subject subject, long index) {}

  /** A revoked key stays revoked: it never expires, and whoever stole it could sign in again. */
  private static final long FOR_GOOD = Long.MAX_VALUE;

  /** Starts the id of the standing that a principal has as an admin. No subject's id does. */
  private static final String AS_ADMIN = "admin:";

  /** Starts the id of a logout, so that it never stands in for a revocation of its sign-in. */
  private static final String LOGOUT = "logout:";

  /** Starts the id of a note by {@link #withStrays}. */
  private static final String STRAY = "stray:";

  /** Starts the id under which the end of a local lock is noted. No subject's id does. */
  private static final String SETTLED = "local:";

  public static Marks of(long horizon, List<Standing> standings, Fingerprints credentials) {
    var table = NONE.standings.edit();
    standings.forEach(standing -> table.put(standing.subjectId(), standing));
    return new Marks(horizon, table.done(), credentials);
  }

  /** The index of the subject's newest standing lock, or 0. */
  public long lockOn(Subject subject) {
    Standing standing = standings.get(subject.id());
    return standing == null ? 0 : standing.lockedAt();
  }

  /** Those that stand beside it, the oldest first. */
  public List<Lock> olderLocksOn(Subject subject) {
    Standing standing = standings.get(subject.id());
    return standing == null ? List.of() : standing.olderLocks();
  }

  /** In no order. */
  public Stream<Standing> standings(Sort sort) {
    return standings.valuesWhere(it -> it == sort.trait);
  }

  /** The newest lock of each locked subject, in no order. */
  public Stream<Lock> locks() {
    return standings(Sort.LOCKED)
        .map(standing -> new Lock(Subject.ofId(standing.subjectId()), standing.lockedAt()));
  }

  /** Every key that is revoked for good, in no order. */
  public Stream<Subject> revokedKeys() {
    return standings
        .values()
        .filter(standing -> standing.revokedAt() == FOR_GOOD)
        .map(standing -> Subject.ofId(standing.subjectId()));
  }

  /**
   * The index at which the local lock was saved or lifted, or 0. The horizon drops this note only
   * together with its author's sign-in, so no lock is saved twice.
   */
  public long settledAt(LocalLock lock) {
    return settledAt(lock.number());
  }

  public long settledAt(long localLock) {
    Standing standing = standings.get(SETTLED + localLock);
    return standing == null ? 0 : standing.revokedAt();
  }

  public boolean settles(LocalLock lock) {
    return settledAt(lock) != 0;
  }

  /** Why this sign-in cannot be used now, or null. Its logins outlive its expiry, not its marks. */
  public @Nullable Refusal againstUse(SignIn signIn, long nowMs) {
    return nowMs >= signIn.expiresAtMs() ? Refusal.SIGN_IN_EXPIRED : against(signIn);
  }

  /** Why this sign-in is dead, or null if no mark hits it. */
  public @Nullable Refusal against(SignIn signIn) {
    Refusal refusal = revocationOf(signIn);
    return refusal == null && hasLoggedOut(signIn) ? Refusal.REVOKED : refusal;
  }

  public boolean hasLoggedOut(SignIn signIn) {
    return loggedOutAt(signIn) != 0;
  }

  /** Whether any of the principal's sign-ins has logged out since the horizon. */
  public boolean hasALogoutOf(String principal) {
    return newestLogoutOf(principal) != 0;
  }

  public long newestLogoutOf(String principal) {
    return credentials.indexOf(LOGOUT + ownerId(principal, ""));
  }

  /** The index of its logout, or of its place's since it was issued; or 0. */
  public long loggedOutAt(SignIn signIn) {
    long own = credentials.indexOf(LOGOUT + signIn.subject().id());
    if (own != 0 || signIn.keySerial() == 0 || SignIn.placeOf(signIn.serial()) == 0) {
      return own;
    }
    long ofItsPlace = credentials.indexOf(LOGOUT + placeId(signIn.subject()));
    return ofItsPlace > signIn.epoch() ? ofItsPlace : 0;
  }

  /** The same as {@link #against(SignIn)}, but for its own logout. */
  public @Nullable Refusal revocationOf(SignIn signIn) {
    Refusal refusal =
        against(Subject.principal(signIn.principal()), signIn.epoch(), Refusal.LOCKED);
    if (refusal == null && signIn.keySerial() != 0) {
      refusal =
          against(
              Subject.key(signIn.principal(), signIn.keySerial()), signIn.epoch(), Refusal.LOCKED);
    }
    return refusal == null && credentials.contains(signIn.subject()) ? Refusal.REVOKED : refusal;
  }

  /** Why this token, and the login that it opened, are dead; or null if no mark hits them. */
  public @Nullable Refusal against(Minted token) {
    return againstItself(token, against(token.signIn()));
  }

  /** The same, but for the logout of its sign-in. */
  public @Nullable Refusal revocationOf(Minted token) {
    return againstItself(token, revocationOf(token.signIn()));
  }

  private @Nullable Refusal againstItself(Minted token, @Nullable Refusal ofItsSignIn) {
    Refusal refusal = ofItsSignIn;
    if (refusal == null) {
      refusal = against(Subject.device(token.device()), token.mintIndex(), Refusal.DEVICE_LOCKED);
    }
    return refusal == null && credentials.contains(token.subject()) ? Refusal.REVOKED : refusal;
  }

  /**
   * Whether a mark in force revokes this sign-in. Unlike {@link #against}, it ignores the horizon.
   */
  public boolean names(SignIn signIn) {
    return revokedAt(Subject.principal(signIn.principal())) > signIn.epoch()
        || (signIn.keySerial() != 0
            && revokedAt(Subject.key(signIn.principal(), signIn.keySerial())) > signIn.epoch())
        || credentials.contains(signIn.subject());
  }

  /** The same for a token. */
  public boolean names(Minted token) {
    return names(token.signIn())
        || revokedAt(Subject.device(token.device())) > token.mintIndex()
        || credentials.contains(token.subject());
  }

  /** Whether a mark on the token, its sign-in or its key may have come after this index. */
  public boolean singleOutAfter(Minted token, long index) {
    SignIn signIn = token.signIn();
    return credentials.indexOf(token.subject().id()) > index
        || credentials.indexOf(signIn.subject().id()) > index
        || (signIn.keySerial() != 0
            && isRevokedForGood(Subject.key(signIn.principal(), signIn.keySerial()))
            && newestOnSignIns(signIn.principal()) > index);
  }

  /** Whether a mark in force is on the very token with this id. */
  public boolean namesToken(String id) {
    return credentials.indexOf(id) != 0;
  }

  /** The index of the newest mark on the principal, or on any of its keys or sign-ins; or 0. */
  public long newestOnSignIns(String principal) {
    return Math.max(
        revokedAt(Subject.idOfPrincipal(principal)), credentials.indexOf(ownerId(principal, "")));
  }

  /**
   * The index of the newest mark on the device, or on any of the principal's tokens for it; or 0.
   */
  public long newestOnTokens(String principal, String device) {
    return Math.max(
        revokedAt(Subject.device(device)), credentials.indexOf(ownerId(principal, device)));
  }

  /**
   * The newer of those two: that of the last mark which may hit a login of the one on the other.
   */
  public long newestOnLogins(String principal, String device) {
    return Math.max(newestOnSignIns(principal), newestOnTokens(principal, device));
  }

  /** The index of the newest mark on the principal itself or the device itself; or 0. */
  public long newestOnEveryLogin(String principal, String device) {
    return Math.max(revokedAt(Subject.idOfPrincipal(principal)), revokedAt(Subject.device(device)));
  }

  /** Notes whose credentials the marks name, for shards that no longer know them one by one. */
  public Marks withOwnersOf(List<Mark> marks, long index) {
    List<String> owners =
        marks.stream()
            .filter(mark -> mark.kind().revokes())
            .map(Mark::subject)
            .filter(it -> it.kind().isCredential() || it.kind() == Subject.Kind.KEY)
            .map(it -> ownerId(it.principal(), it.device()))
            .distinct()
            .toList();
    return new Marks(horizon, standings, credentials.with(owners, index));
  }

  /** Notes marks on these tokens, which a home that was called lost may have redeemed. */
  public Marks withStrays(List<Subject> tokens, long index) {
    List<String> ids =
        tokens.stream().map(it -> STRAY + ownerId(it.principal(), it.device())).toList();
    return new Marks(horizon, standings, credentials.with(ids, index));
  }

  /** As {@link #newestOnLogins}, but of the principal's tokens only {@link #withStrays} count. */
  public long newestOnStrayLogins(String principal, String device) {
    return Math.max(
        Math.max(newestOnSignIns(principal), revokedAt(Subject.device(device))),
        credentials.indexOf(STRAY + ownerId(principal, device)));
  }

  /** The index of the newest mark on any token of this one's sign-in for its device, or 0. */
  public long newestOnTokensBeside(Minted token) {
    return credentials.indexOf(
        tokensId(token.signIn().principal(), token.device(), token.serial()));
  }

  /**
   * Notes the sign-ins of the tokens among these. The horizon drops such a note only once it has
   * passed that sign-in too, so no name that can still be used goes back to an older tag.
   */
  public Marks withSignInsOf(List<Subject> revoked, long index) {
    List<String> ids =
        revoked.stream()
            .filter(it -> it.kind() == Subject.Kind.TOKEN)
            .map(it -> tokensId(it.principal(), it.device(), it.serial()))
            .toList();
    return new Marks(horizon, standings, credentials.with(ids, index));
  }

  public Marks with(List<Mark> marks, long index) {
    return with(marks, index, Level.NEWEST);
  }

  public Marks with(List<Mark> marks, long index, int level) {
    var table = standings.edit();
    var revoked = new ArrayList<String>();
    for (Mark mark : marks) {
      if (mark.subject().kind().isCredential()) {
        revoked.add((mark.kind() == Mark.Kind.LOGOUT ? LOGOUT : "") + mark.subject().id());
        if (mark.kind() == Mark.Kind.LOGOUT && Feature.FINAL_ENDINGS.isOnAt(level)) {
          revoked.add(LOGOUT + ownerId(mark.subject().principal(), ""));
        }
        if (mark.kind() == Mark.Kind.LOGOUT
            && SignIn.placeOf(mark.subject().serial()) != 0
            && Feature.LOGOUT_BY_PLACE.isOnAt(level)) {
          revoked.add(LOGOUT + placeId(mark.subject()));
        }
      } else {
        String id = mark.subject().id();
        Standing old = Objects.requireNonNullElse(table.get(id), new Standing(id, 0, 0));
        table.put(id, marked(old, mark, index, level));
      }
      if (mark.kind().revokes() && mark.lock() != 0) {
        table.put(SETTLED + mark.lock(), new Standing(SETTLED + mark.lock(), index, 0));
      }
    }
    return new Marks(horizon, table.done(), credentials.with(revoked, index));
  }

  /** Notes that these principals ceased to be admins. That ends none of their own logins. */
  public Marks withDemoted(List<String> principals, long index) {
    if (principals.isEmpty()) {
      return this;
    }
    var table = standings.edit();
    principals.forEach(name -> table.put(AS_ADMIN + name, new Standing(AS_ADMIN + name, index, 0)));
    return new Marks(horizon, table.done(), credentials);
  }

  /** Whether the principal has ceased to be an admin since this index, if only for a while. */
  public boolean wasDemotedSince(String principal, long index) {
    Standing standing = standings.get(AS_ADMIN + principal);
    return standing != null && index < standing.revokedAt();
  }

  /** Notes that these principals have left their names. See {@link FormerNames}. */
  public Marks withLeft(List<Principal> left, long index) {
    return withNotesOn(left.stream().flatMap(FormerNames::leaving).toList(), index);
  }

  public Marks withNotesOn(List<FormerNames.Holder> holders, long index) {
    if (holders.isEmpty()) {
      return this;
    }
    var table = standings.edit();
    holders.forEach(it -> table.put(it.id(), new Standing(it.id(), index, 0)));
    return new Marks(horizon, table.done(), credentials);
  }

  public FormerNames formerNames() {
    return new FormerNames(this);
  }

  public boolean isRevokedForGood(Subject key) {
    Standing standing = standings.get(key.id());
    return standing != null && standing.revokedAt() == FOR_GOOD;
  }

  /** For judging alone. What those locks revoked stays revoked, and a later lock stands. */
  public Marks withoutLocksBefore(Subject subject, long index) {
    long lockedAt = lockOn(subject);
    if (lockedAt == 0 || lockedAt >= index) {
      return this;
    }
    var table = standings.edit();
    table.put(subject.id(), new Standing(subject.id(), revokedAt(subject), 0));
    return new Marks(horizon, table.done(), credentials);
  }

  /** Moves the horizon up, and drops the marks that it makes needless. */
  public Marks withHorizon(long later) {
    if (later <= horizon) {
      return this;
    }
    var table = standings.edit();
    Stream.concat(standings(Sort.FORMER_NAME), standings(Sort.OTHER))
        .filter(standing -> standing.revokedAt() <= later)
        .filter(standing -> !formerNames().isUnderALock(standing))
        .forEach(standing -> table.remove(standing.subjectId()));
    return new Marks(later, table.done(), credentials.after(later));
  }

  private static Standing marked(Standing old, Mark mark, long index, int level) {
    String id = old.subjectId();
    return switch (mark.kind()) {
      case REVOKE ->
          new Standing(
              id,
              mark.subject().kind() == Subject.Kind.KEY ? FOR_GOOD : index,
              old.lockedAt(),
              old.olderLocks());
      case LOCK -> old.locked(index, level);
      case UNLOCK -> old.unlocked(mark.lock());
      case LOGOUT -> throw new IllegalArgumentException("a sign-in has no standing");
    };
  }

  private @Nullable Refusal against(Subject subject, long issuedAt, Refusal ifLocked) {
    Standing standing = standings.get(subject.id());
    if (standing != null && standing.lockedAt() != 0) {
      return ifLocked;
    }
    long deadBefore = standing == null ? horizon : Math.max(horizon, standing.revokedAt());
    return issuedAt < deadBefore ? Refusal.REVOKED : null;
  }

  private long revokedAt(Subject subject) {
    return revokedAt(subject.id());
  }

  private long revokedAt(String subjectId) {
    Standing standing = standings.get(subjectId);
    return standing == null ? 0 : standing.revokedAt();
  }

  private static String tokensId(String principal, String device, long serial) {
    return "tokens:" + (serial & Minted.SIGN_IN_BITS) + ':' + principal + ':' + device;
  }

  private static String placeId(Subject signIn) {
    return "place:" + SignIn.placeOf(signIn.serial()) + ':' + signIn.principal();
  }

  /** No subject has such an id. */
  private static String ownerId(String principal, String device) {
    return "owner:" + principal + ':' + device;
  }
}
