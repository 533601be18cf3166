package latchkey.feed;

import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.Place;
import latchkey.model.estate.Tenure;
import latchkey.model.marks.Fate;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.model.names.Retirement;
import latchkey.model.names.Retirements;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.Platform;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Which login names are current under one view, and what has become of a login.
 *
 * <p>Two logins have the same tagged name only if no mark that could hit either came between them.
 * So a mark that hits one is later than both, and retires the name of both. No accounting record,
 * clock or state of a shard enters into this.
 */
public final class NameRules {
  private final View view;
  private final Marks marks;
  private final Retirements retirements;

  NameRules(View view) {
    this.view = view;
    marks = view.marks();
    retirements = view.retirements();
  }

  /** The name under which only the tokens of this one's sign-in work on its device. */
  public LoginName signInName(Minted token) {
    if (ServiceRules.isAPasswords(token.signIn(), view.estate())) {
      return passwordName(token.signIn().principal(), token.signIn().keySerial(), token.device());
    }
    LoginName name =
        LoginName.ofSignIn(
            token.signIn(), token.device(), retirements.salt().on(signInNameIndex(token)));
    return token.signIn().isForAnEmergency() ? name.forAnEmergency() : name;
  }

  /** A service's password has one name on all devices, but for those that a mark has reached. */
  public LoginName passwordName(String service, long serial, String device) {
    long index = markedAt(device);
    return index == 0
        ? LoginName.ofPassword(service, serial)
        : LoginName.ofPassword(service, serial, retirements.salt().on(index));
  }

  /** The newest mark on the device, or on an earlier record of one of its boxes; or 0. */
  private long markedAt(String device) {
    Retirement retirement = retirements.ofDevice(device);
    return Math.max(retirement.retaggedAt(), retirement.boxSweptAt());
  }

  /**
   * The name under which all of the principal's tokens work: the plain one, unless it is retired or
   * an upstream's.
   */
  public LoginName standingName(String principal, String device) {
    return isPlainRetired(principal, device) || hasAnUpstream(device)
        ? taggedStandingName(principal, device)
        : new LoginName(principal, 0);
  }

  /** It works beside the plain name too. */
  public LoginName taggedStandingName(String principal, String device) {
    return tagged(principal, retaggedAt(principal, device));
  }

  /** The name that a mint offers on such a device, unless its shard knows better. */
  public LoginName offered(Minted token, Platform platform) {
    String principal = token.signIn().principal();
    if (token.signIn().isForAnEmergency()) {
      return platform.takesOnlyItsOwnAccounts() ? new LoginName(principal, 0) : signInName(token);
    }
    if (ServiceRules.isAPasswords(token.signIn(), view.estate())) {
      return signInName(token);
    }
    boolean hasAnUpstream = hasAnUpstream(token.device());
    if (platform.lineKind() != LineKind.SHARED && !hasAnUpstream) {
      boolean inTwoRegions = platform.lineKind() == LineKind.OWN_PORT && hasCrossed(token.device());
      return inTwoRegions ? standingName(principal, token.device()) : new LoginName(principal, 0);
    }
    return platform.looksUpBeforeLogin()
            || platform.lineKind() == LineKind.UNASKED
            || !token.namesItsSignIn()
        ? standingName(principal, token.device())
        : signInName(token);
  }

  /**
   * Whether a mint should offer the token's {@linkplain #isItsOwn own name}. A region that was
   * called lost may let a login onto a port unseen, and under any other name the revocation of that
   * login would have to end a good shell too.
   */
  public boolean needsItsOwnName(Minted token) {
    return hasTwoHomes(token.device()) && mayHaveItsOwnName(token);
  }

  /** Whether no other token works under this name, so that no other token's mark bears on it. */
  public static boolean isItsOwn(LoginName name, Minted token) {
    return name.isOfASignIn() && name.equals(LoginName.ofToken(token.signIn(), token.serial()));
  }

  private boolean mayHaveItsOwnName(Minted token) {
    Device device = view.estate().devices().get(token.device());
    return Feature.PORTS_BY_TOKEN.isOnAt(view.level())
        && device != null
        && device.platform().lineKind() == LineKind.OWN_PORT
        && !token.signIn().isForAnEmergency()
        && !ServiceRules.isAPasswords(token.signIn(), view.estate());
  }

  /**
   * The last tagged name is one even beside the plain name, as after a close or an upstream. So are
   * its spares.
   */
  public boolean isStanding(LoginName name, String device) {
    if (name.isPlain()) {
      return !isPlainRetired(name.principal(), device) && !hasAnUpstream(device);
    }
    long index = retaggedAt(name.principal(), device);
    // An upgrade may reach a mirror just ahead of its salt.
    boolean mayRepeat = Eras.of(retirements.begunAt()) > 0 && retirements.salt().drawnAt() == 0;
    LoginName tagged = tagged(name.principal(), index);
    return !mayRepeat
        && (Feature.SPARE_NAMES.isOnAt(view.level())
            ? name.isASpareOf(tagged)
            : name.equals(tagged));
  }

  /** Whether a lost history may have used this view's indexes, and so its tags. */
  public boolean needSalt() {
    return Eras.of(view.index()) > 0
        && retirements.salt().drawnAt()
            < Math.max(retirements.begunAt(), retirements.era().retiredAt());
  }

  /** Whether the principal, the device or the era waits for a close. */
  public boolean isPlainRetired(String principal, String device) {
    return retirements.ofPrincipal(principal).isOpen()
        || retirements.ofDevice(device).isOpen()
        || retirements.era().isOpen();
  }

  /**
   * Whether a close has brought the line's plain name back. A revoked shell that the admin has
   * missed would run under the line's next login.
   */
  public boolean isBackAfterAClose(Line line) {
    return line.kind() == LineKind.SHARED
        && line.number() == 0
        && plainRetiredAt(line.user(), line.device()) != 0
        && Feature.FINAL_ENDINGS.isOnAt(view.level())
        && isStanding(line.loginName(), line.device());
  }

  /** The newest index that a close of the principal or of the device has named, or 0. */
  public long closeSaw(String principal, String device) {
    return Math.max(
        retirements.ofPrincipal(principal).closeSaw(), retirements.ofDevice(device).closeSaw());
  }

  /** Whether this token, if nothing else is against it, may be redeemed under the line's name. */
  public boolean takes(Minted token, Line line) {
    LoginName name = line.loginName();
    if (name.isNumbered() || (name.isPlain() && hasAnUpstream(line.device()))) {
      return false;
    }
    if (token.signIn().isForAnEmergency() || line.isForAnEmergency()) {
      return name.equals(signInName(token)) || (name.isPlain() && getsAllAtItsLogin(line));
    }
    return switch (line.kind()) {
      case SHARED -> isCurrent(name, token);
      case OWN_PORT ->
          isCurrent(name, token)
              || (name.isPlain()
                  && !mayBeShared(tenureOf(line), token)
                  && !hasTwoHomes(token.device()));
      // A shell that logged in over RADIUS may ask about commands over TACACS+. Under the tag of
      // another sign-in, or of a future index, it would get rights that its own mark does not end.
      case UNASKED -> name.isPlain() || !mayAskAboutCommands(line) || isCurrent(name, token);
    };
  }

  /**
   * What has become of the login that this token opened.
   *
   * @param redeemedAt the index of the view that took it
   * @param inDoubt a newer login may have replaced it on its own port, unseen by its shard
   */
  public Fate fate(Minted token, Line line, long redeemedAt, boolean inDoubt) {
    Fate byMarks = fateByMarks(token);
    return byMarks != Fate.REVOKED && isRetired(token, line, redeemedAt, inDoubt)
        ? Fate.RETIRED
        : byMarks;
  }

  /** Whether a login that took the line's port unseen, after this index, may have been revoked. */
  public boolean mayBeRevokedUnseen(Line line, long index) {
    return plainRetiredAt(line.user(), line.device()) > index
        && (!Feature.PORTS_BY_TOKEN.isOnAt(view.level()) || mayBeHitSince(line, index, true));
  }

  /**
   * What the region's other shards must have reached before a login is taken on this line, or 0.
   * One that lacks both a revocation and the box's new record could still let a revoked shell onto
   * the port, and no later mark would end the good login that it then ran under.
   */
  public long neededByOtherShards(Line line) {
    boolean atRisk =
        line.kind() == LineKind.OWN_PORT
            && line.number() == 0
            && isPlainRetired(line.user(), line.device());
    Tenure tenure = atRisk ? tenureOf(line) : null;
    return tenure == null || !isRecent(tenure.leftAt())
        ? 0
        : Math.min(tenure.leftAt(), plainRetiredAt(line.user(), line.device()));
  }

  /** The index at which the line's record took the address of its box, or 0. */
  public long movedAt(Line line) {
    Tenure tenure = tenureOf(line);
    return tenure == null ? 0 : tenure.takenAt();
  }

  /** The newest mark on a record that had taken the line's box out of its network, or 0. */
  public long boxSweptAt(Line line) {
    long newest = retirements.ofDevice(line.device()).boxSweptAt();
    Place place = newest == 0 ? null : view.estate().lastPlaceOf(line.device());
    if (place == null) {
      return 0;
    }
    // An address that the box has left may have been swept again since, for another box.
    return view.estate().lineages().staysOf(line).stream()
        .filter(it -> !it.record().isHost())
        .mapToLong(it -> Math.min(newest, retirements.tenures().sweptAt(it.box(), it.record())))
        .reduce(boxSweptAt(line, place.prefix()), Math::max);
  }

  /** A box keeps its logins when its record grows from its address to a network, or shrinks. */
  private long boxSweptAt(Line line, Prefix now) {
    Lineage.Origin left = view.estate().lineages().lastRenumbering(line.device());
    Prefix former = left == null ? now : left.from().place().prefix();
    if (line.box().isEmpty()) {
      return now.isHost() ? 0 : retirements.tenures().sweptAt(former, now);
    }
    return retirements
        .tenures()
        .sweptAt(Prefix.parse(line.box()), former.contains(now) ? former : now);
  }

  /** An edit that ends a device's logins leaves a mark too, which kills its unspent tokens. */
  private Fate fateByMarks(Minted token) {
    if (view.marksFor(token.signIn()).revocationOf(token) == null) {
      return marks.hasLoggedOut(token.signIn()) ? Fate.ENDED : Fate.LIVE;
    }
    Retirement device = retirements.ofDevice(token.device());
    boolean onlyEdited =
        device.endedAt() > token.mintIndex()
            && device.sweptAt() <= token.mintIndex()
            && marks.lockOn(Subject.device(token.device())) == 0
            && marks.revocationOf(token.signIn()) == null
            && !marks.namesToken(token.subject().id());
    return onlyEdited ? Fate.ENDED : Fate.REVOKED;
  }

  private boolean isRetired(Minted token, Line line, long redeemedAt, boolean inDoubt) {
    if (line.kind() == LineKind.UNASKED) {
      return false;
    }
    if (boxSweptAt(line) > redeemedAt) {
      return true;
    }
    if (LoginName.isSignInTag(line.number())) {
      long retiredAt = signInNameRetiredAt(token);
      if (retiredAt > redeemedAt && isItsOwn(line.loginName(), token)) {
        return everyNameRetiredAt(token.device()) > redeemedAt;
      }
      // Unlike a sign-in's, a password's name is the same under two records of one box.
      return retiredAt > redeemedAt
          || (ServiceRules.isAPasswords(token.signIn(), view.estate())
              && retirements.ofDevice(token.device()).retaggedAt() > redeemedAt);
    }
    if (line.number() != 0 && mayBeOnAnothersPort(token, line)) {
      return true;
    }
    if (LoginName.isTag(line.number())) {
      return retaggedAt(line.user(), line.device()) > redeemedAt
          && mayBeHitSince(line, redeemedAt, inDoubt);
    }
    boolean retiredSince = plainRetiredAt(line.user(), line.device()) > redeemedAt;
    if (retiredSince
        && (line.kind() == LineKind.SHARED ? mayBeHitSince(line, redeemedAt, inDoubt) : inDoubt)) {
      return true;
    }
    // Nobody knows on which boxes a numbered name was barred.
    boolean revokedSomewhere =
        retiredSince || line.number() != 0 || isPlainRetired(line.user(), line.device());
    Tenure tenure = revokedSomewhere ? tenureOf(line) : null;
    if (tenure == null) {
      return false;
    }
    // The shard of the box's former record may have lagged, and taken a newer login.
    boolean hadTwoRecords = isRecent(tenure.leftAt());
    return mayBeShared(tenure, token)
        || (line.kind() == LineKind.OWN_PORT && isEndedByTwoHomes(line, redeemedAt, inDoubt))
        || (retiredSince && hadTwoRecords);
  }

  /**
   * Whether the token's port may hold a shell that its shard never saw. Another box may be at the
   * address, or its former region may be cut off and still take logins. All logins from that time
   * have expired before the horizon passes the edit.
   */
  private boolean mayBeShared(@Nullable Tenure tenure, Minted token) {
    return tenure != null && (tenure.takenAt() > token.mintIndex() || isRecent(tenure.crossedAt()));
  }

  /**
   * Whether what retired a standing name after this index may have hit a shell on the line's box. A
   * mark on a token for another device cannot, unless the box may once have been that device.
   */
  private boolean mayBeHitSince(Line line, long index, boolean inDoubt) {
    Tenure tenure = tenureOf(line);
    return tenure == null
        || Math.max(tenure.takenAt(), tenure.leftAt()) != 0
        || view.estate().lineages().of(line.device()) != null
        || Math.max(marks.horizon(), newestThatMayShare(line, index, inDoubt)) > index
        || retirements.ofDevice(line.device()).retaggedAt() > index
        || retirements.era().retaggedAt() > index;
  }

  /**
   * The newest mark on a login that may share the line with one from this index. A token from after
   * its region was called lost cannot take a port unseen: only this login's home can redeem it.
   */
  private long newestThatMayShare(Line line, long index, boolean inDoubt) {
    Device device = view.estate().devices().get(line.device());
    return line.kind() == LineKind.OWN_PORT
            && !inDoubt
            && device != null
            && view.drains().splitsOf(device.region()) != 0
            && view.drains().splitAt(device.region()) <= index
        ? marks.newestOnStrayLogins(line.user(), line.device())
        : marks.newestOnLogins(line.user(), line.device());
  }

  /**
   * Since the mint, the record has taken an address from another. If the box stayed there, this
   * line's port may hold a shell that has ended. Under the plain name that ends no login, since the
   * other record's shard can say.
   */
  public boolean mayBeOnAnothersPort(Minted token, Line line) {
    Lineages lineages = view.estate().lineages();
    Tenure tenure =
        line.kind() == LineKind.OWN_PORT
                && Feature.FINAL_ENDINGS.isOnAt(view.level())
                && lineages.of(line.device()) != null
            ? tenureOf(line)
            : null;
    return tenure != null
        && tenure.takenAt() > token.mintIndex()
        && isRecent(tenure.leftAt())
        && lineages.namesBehind(line.device()).size() > 1;
  }

  private boolean hasCrossed(String device) {
    return isRecent(retirements.ofDevice(device).crossedAt()) || hasTwoHomes(device);
  }

  /** A region that was called lost may only be cut off, and still take logins. */
  private boolean hasTwoHomes(String device) {
    return isRecent(splitAt(device));
  }

  /**
   * For a port whose plain name is retired. A login since the split was taken as on a shared line.
   */
  private boolean isEndedByTwoHomes(Line line, long redeemedAt, boolean inDoubt) {
    return hasTwoHomes(line.device())
        && (redeemedAt < splitAt(line.device()) || mayBeHitSince(line, redeemedAt, inDoubt));
  }

  /** When the device's region was called lost, or 0. */
  public long splitAt(String device) {
    Device record = view.drains().all().isEmpty() ? null : view.estate().devices().get(device);
    return record == null ? 0 : view.drains().splitAt(record.region());
  }

  /** Whether an earlier home of the region's devices may not know that they have left it. */
  public boolean isSplit(String region) {
    return isRecent(view.drains().splitAt(region));
  }

  /** Whether the line's box may have shells from lately that another record or region lists. */
  public boolean hadAnotherHome(Line line) {
    Tenure tenure = tenureOf(line);
    return (tenure != null && isRecent(tenure.leftAt())) || hasTwoHomes(line.device());
  }

  /** Whether an upstream takes the logins under the line's name, which is not retired. */
  public boolean isLeftToAnUpstream(Line line) {
    return line.number() == 0
        && hasAnUpstream(line.device())
        && !isPlainRetired(line.user(), line.device());
  }

  /**
   * The index at which an upstream took over the line's name, if tokens could open shells under it
   * until then; or 0.
   */
  public long handedOverAt(Line line) {
    long index = retirements.ofDevice(line.device()).handedOverAt();
    return index != 0 && line.kind() != LineKind.UNASKED && isLeftToAnUpstream(line) ? index : 0;
  }

  /** A new era moves the horizon too, though no time has passed. */
  private boolean isRecent(long edit) {
    Retirement era = retirements.era();
    return edit > marks.horizon()
        || (edit != 0 && era.isOpen() && era.retiredAt() == marks.horizon());
  }

  private boolean isCurrent(LoginName name, Minted token) {
    if (splitAt(token.device()) != 0 && isItsOwn(name, token)) {
      return mayHaveItsOwnName(token);
    }
    return name.isOfASignIn()
        ? token.namesItsSignIn()
            && name.equals(
                name.standIn() < 0 ? signInName(token) : signInName(token).heldIn(name.standIn()))
        : isStanding(name, token.device());
  }

  private LoginName tagged(String principal, long index) {
    return LoginName.standing(principal, retirements.salt().on(index));
  }

  private long signInNameIndex(Minted token) {
    Retirement device = retirements.ofDevice(token.device());
    return newest(signInNameRetiredAt(token), device.endedAt(), device.boxSweptAt());
  }

  private long signInNameRetiredAt(Minted token) {
    return Math.max(marks.newestOnTokensBeside(token), everyNameRetiredAt(token.device()));
  }

  private long everyNameRetiredAt(String device) {
    return Math.max(retirements.ofDevice(device).sweptAt(), retirements.era().retiredAt());
  }

  /** The index of the newest change that retired the plain name, closed or not; or 0. */
  public long plainRetiredAt(String principal, String device) {
    return newest(
        retirements.ofPrincipal(principal).retiredAt(),
        retirements.ofDevice(device).retiredAt(),
        retirements.era().retiredAt());
  }

  /**
   * The same for the tagged standing name. Every revocation counts, but a new upstream does not.
   */
  public long retaggedAt(String principal, String device) {
    return newest(
        retirements.ofPrincipal(principal).retaggedAt(),
        retirements.ofDevice(device).retaggedAt(),
        retirements.era().retaggedAt());
  }

  private @Nullable Tenure tenureOf(Line line) {
    Device device = view.estate().devices().get(line.device());
    return device == null ? null : retirements.tenures().of(device, line);
  }

  private boolean hasAnUpstream(String device) {
    Device record =
        view.estate().upstreams().isEmpty() ? null : view.estate().devices().get(device);
    return record != null && record.hasAnUpstream();
  }

  /**
   * Elsewhere only the name says which grants count. But a stock {@code sshd} knows no name with a
   * tag.
   */
  private boolean getsAllAtItsLogin(Line line) {
    Device device = view.estate().devices().get(line.device());
    return line.isOverRadius()
        && device != null
        && (!device.platform().mayAskAboutCommands() || device.platform().checksAreAdvice());
  }

  private boolean mayAskAboutCommands(Line line) {
    Device device = view.estate().devices().get(line.device());
    return device == null || device.platform().mayAskAboutCommands();
  }

  private static long newest(long first, long second, long third) {
    return Math.max(first, Math.max(second, third));
  }
}
