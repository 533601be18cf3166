package latchkey.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.estate.Device;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.Platform;
import latchkey.server.login.Mints.MintedToken;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Shell;

/** What kind of name a login was typed under, and whether that name was current. */
final class Names {
  private static final long SHORTEST_CLAIM_MS = 60_000;

  /** A principal that has had this many sign-in names on an NX-OS device gets the standing one. */
  private static final int NXOS_NAMES = 16;

  private final Judge judge;
  private final History history;
  private final Retirements retirements;
  private final Map<History.Mint, Boolean> overTheLimit = new HashMap<>();

  Names(Judge judge) {
    this.judge = judge;
    history = judge.world().history();
    retirements = judge.retirements();
  }

  /** Whether the device had such a platform in each of these views. */
  boolean isAlways(String device, Span span, Predicate<Platform> such) {
    return judge.inventory().named(device, span).map(Device::platform).allMatch(such);
  }

  /** A port of its own counts as shared while a region that the box has left may still serve it. */
  boolean mayShareLines(String device, Span span) {
    return !isAlways(device, span, it -> !sharesLines(it))
        || (!isAlways(device, span, it -> it.lineKind() == LineKind.UNASKED)
            && (judge.inventory().changesRegion(device, span.to())
                || judge.losesItsHome(device, new Span(0, span.to()))));
  }

  static boolean sharesLines(Platform platform) {
    return platform.lineKind() == LineKind.SHARED;
  }

  /** Whether the mint may have offered the standing name, or the plain one. */
  boolean mayOfferTheStandingName(History.Mint mint) {
    if (mint.isStoodIn()) {
      return judge.boxOf(mint).isJunos();
    }
    return judge
        .inventory()
        .named(mint.device().name(), judge.views(mint.attempt()))
        .map(Device::platform)
        .anyMatch(
            it ->
                !sharesLines(it)
                    || it.equals(Platform.LINUX)
                    || (it.equals(Platform.NXOS)
                        && overTheLimit.computeIfAbsent(mint, this::mayBeOverTheLimit)));
  }

  /** A mint gives such a name on a port of its own, once the device's region has been lost. */
  boolean gaveTheTokensOwnName(History.Mint mint) {
    String device = mint.device().name();
    Span views = judge.views(mint.attempt());
    return !mint.isStoodIn()
        && LoginName.parse(mint.attempt().value().user()).isOfASignIn()
        && isAlways(device, views, it -> it.lineKind() == LineKind.OWN_PORT)
        && judge.losesItsHome(device, new Span(0, views.to()));
  }

  boolean isSurelyASignInName(Login login) {
    return !login.hasThePlainName()
        && login.hasTheOfferedName()
        && (login.hasASignInName() || !mayOfferTheStandingName(login.mint()));
  }

  /** Whether the name may be one that its token does not work under, in any of these views. */
  boolean mayBeOutOfUse(Login login, Span span) {
    History.Mint mint = login.mint();
    String device = mint.device().name();
    Span sinceTheMint = judge.views(mint.attempt()).through(span);
    if (mint.isStoodIn() && !login.hasTheOfferedName()) {
      return true;
    }
    if (login.hasThePlainName()) {
      return mayShareLines(device, sinceTheMint)
          && (mayLackThePlainName(login, span) || mayMeetAMissedShell(login, span));
    }
    return !(login.hasTheOfferedName() || login.hasTheStandingName())
        || mayBeRetired(login, sinceTheMint);
  }

  /** A revoked shell that asks after the close of its name keeps its line. */
  private boolean mayMeetAMissedShell(Login login, Span span) {
    return missedShells(login.mint(), span, login.decidedMs())
        .anyMatch(other -> other != login && Lines.mayShare(other, login, login.mint().device()));
  }

  /** A mint then offers the tagged standing name in place of the plain one. */
  boolean mayGoAroundAMissedShell(History.Mint mint) {
    Attempt<?> asked = mint.attempt();
    return missedShells(mint, judge.views(asked), asked.endedMs()).findAny().isPresent();
  }

  /**
   * Whether an earlier mint of its principal for the box may be in the way of the plain name. A
   * mint then offers a spare standing name.
   */
  boolean mayOfferASpareName(History.Mint mint) {
    return mayOfferASpareName(mint, new HashSet<>(Set.of(mint)));
  }

  private boolean mayOfferASpareName(History.Mint mint, Set<History.Mint> asking) {
    Attempt<MintedToken> asked = mint.attempt();
    return asked.value().user().equals(asked.value().standingUser())
        && history.mints.stream()
            .filter(it -> !it.equals(mint) && it.attempt().wasTakenUp())
            .filter(it -> it.attempt().beganMs() <= asked.endedMs())
            .filter(it -> it.signIn().principal().equals(mint.signIn().principal()))
            .filter(it -> judge.boxOf(mint).names().contains(it.device().name()))
            .anyMatch(
                it ->
                    it.signIn().serial() == mint.signIn().serial()
                        ? mayHaveGivenASpareName(it, asked, asking)
                            || mayHaveALoginThatIsNoLongerItsOwn(it, asked)
                        : mayHoldThePlainName(it, asked));
  }

  /** Another sign-in is in the way only by a token or a login under that very name. */
  private boolean mayHoldThePlainName(History.Mint mint, Attempt<?> later) {
    return (!gaveATaggedName(mint) && mayStillClaimItsName(mint, later))
        || loginsOf(mint, later).anyMatch(Login::hasThePlainName);
  }

  /** A sign-in keeps it. One that overlaps the later mint needs a reason other than that mint. */
  private boolean mayHaveGivenASpareName(
      History.Mint mint, Attempt<?> later, Set<History.Mint> asking) {
    Attempt<MintedToken> asked = mint.attempt();
    if (!gaveATaggedName(mint)) {
      return !asked.outcome().isDecided();
    }
    String principal = mint.signIn().principal();
    return asked.endedMs() < later.beganMs()
        || retirements.mayLackThePlainName(principal, mint.device().name(), judge.views(asked))
        || mayGoAroundAMissedShell(mint)
        || (asking.add(mint) && mayOfferASpareName(mint, asking));
  }

  private static boolean gaveATaggedName(History.Mint mint) {
    return mint.attempt().outcome().isYes()
        && !mint.attempt().value().user().equals(mint.signIn().principal());
  }

  /** Twice the claim's length allows for the shard's clock. */
  private boolean mayStillClaimItsName(History.Mint mint, Attempt<?> later) {
    long claimMs = Math.max(judge.world().settings().tokenLifetime().toMillis(), SHORTEST_CLAIM_MS);
    Attempt<?> asked = mint.attempt();
    return asked.outcome().isYes()
        ? later.beganMs() - asked.endedMs() <= 2 * claimMs
        : !asked.outcome().isDecided();
  }

  /** It may have expired, ended in a move, be unknown to the shard, or have another name. */
  private boolean mayHaveALoginThatIsNoLongerItsOwn(History.Mint mint, Attempt<?> later) {
    long lifetimeMs = judge.world().settings().loginLifetime().toMillis();
    var lines = new Lines(judge, this);
    return loginsOf(mint, later)
        .anyMatch(
            it ->
                !it.hasThePlainName()
                    || mint.attempt().beganMs() + lifetimeMs <= later.endedMs()
                    || judge
                        .inventory()
                        .ends(
                            mint.device().name(),
                            judge.views(mint.attempt()).through(judge.views(later)))
                    || judge.losesItsHome(mint, later)
                    || lines.mayBeForgotten(it, later.endedMs()));
  }

  private Stream<Login> loginsOf(History.Mint mint, Attempt<?> later) {
    return history.logins.stream()
        .filter(it -> it.mint().equals(mint) && it.firstSentMs() <= later.endedMs());
  }

  /** The logins of the mint's principal that may have such a shell on its device. */
  private Stream<Login> missedShells(History.Mint mint, Span span, long byMs) {
    String principal = mint.signIn().principal();
    String device = mint.device().name();

    return history.logins.stream()
        .filter(it -> it.hasThePlainName() && it.principal().equals(principal))
        .filter(it -> it.firstSentMs() <= byMs && it.box().names().contains(device))
        .filter(
            it ->
                retirements.mayRetireThePlainName(
                    principal, device, judge.redemptionViews(it).through(span)))
        .filter(it -> it.shells.stream().anyMatch(shell -> maySeemOpen(shell, span, byMs)));
  }

  /** By a request that was denied after a close. */
  private boolean maySeemOpen(Shell shell, Span span, long byMs) {
    Stream<Attempt<?>> denied =
        Stream.<Attempt<?>>concat(shell.commands.stream(), shell.execs.stream())
            .filter(it -> it.outcome() == Outcome.REVOKED || it.outcome() == Outcome.BARRED)
            .filter(it -> followsAClose(it, shell.login()));
    boolean stopsCome = !judge.inventory().hasBeenEdited(shell.mint().device().name(), span.to());
    return denied
        .filter(sign -> sign.sentMs() <= byMs)
        .anyMatch(sign -> !stopsCome || !new Listings(judge).surelyStopped(shell, sign, byMs));
  }

  private boolean followsAClose(Attempt<?> asked, Login login) {
    return history.closes.stream()
        .filter(
            it ->
                it.owner().principal().equals(login.principal())
                    || login.box().names().contains(it.owner().device()))
        .anyMatch(it -> it.isUnknown() || (it.isSaved() && it.index() <= judge.views(asked).to()));
  }

  boolean mayLackThePlainName(Login login, Span span) {
    return retirements.mayLackThePlainName(login.principal(), login.mint().device().name(), span);
  }

  /** Whether the login's name may have been retired between these views. */
  boolean mayBeRetired(Login login, Span span) {
    String device = login.mint().device().name();
    if (login.box().isJunos()
        || (login.hasTheOfferedName() && gaveTheTokensOwnName(login.mint()))) {
      return false;
    }
    if (login.hasThePlainName()) {
      return mayShareLines(device, span)
          && retirements.mayRetireThePlainName(login.principal(), device, span);
    }
    return (!isSurelyASignInName(login)
            && retirements.mayChangeTheStandingName(login.principal(), device, span))
        || (!login.hasTheStandingName() && retirements.mayChangeTheSignInName(login.mint(), span));
  }

  /** Whether it was retired after the first of these views, and up to the last. */
  boolean isSurelyRetired(Login login, Span span) {
    String device = login.mint().device().name();
    if (span.from() >= span.to() || !isAlways(device, span, Names::sharesLines)) {

      return false;
    }
    return (login.hasThePlainName() || login.hasTheStandingName())
        ? retirements.surelyRetireTheStandingName(login.principal(), device, span)
        : (isSurelyASignInName(login) && retirements.surelyRetireTheSignInName(login.mint(), span));
  }

  /** Whether a retirement between these views may have ended the login, which was open by then. */
  boolean mayBeEnded(Login login, Span span) {
    String device = login.mint().device().name();
    return mayBeRetired(login, span)
        && (!retirements.surelySpareStandingShells(login.principal(), device, span)
            || judge.inventory().hasBeenEdited(device, span.to()));
  }

  boolean isSurelyEnded(Login login, Span span) {
    return isSurelyRetired(login, span)
        && retirements.surelyEndStandingShells(
            login.principal(), login.mint().device().name(), span);
  }

  /** A mint that failed may have counted too, if it had time to reach the shard. */
  private boolean mayBeOverTheLimit(History.Mint mint) {
    return history.mints.stream()
            .filter(it -> it.attempt() != mint.attempt() && it.attempt().wasTakenUp())
            .filter(it -> it.attempt().beganMs() <= mint.attempt().endedMs())
            .filter(it -> it.signIn().principal().equals(mint.signIn().principal()))
            .filter(it -> it.device().name().equals(mint.device().name()))
            .map(History.Mint::attempt)
            .filter(
                it ->
                    it.outcome().isYes()
                        || !it.outcome().isDecided()
                        || it.beganMs() < it.endedMs())
            .map(it -> it.outcome().isYes() ? it.value().user() : it)
            .distinct()
            .count()
        >= NXOS_NAMES;
  }
}
