package latchkey.simulation.check;

import static latchkey.simulation.Invariant.A_MINT_OFFERS_ITS_PLATFORMS_NAME;
import static latchkey.simulation.Invariant.A_RETIRED_NAME_IS_REFUSED;
import static latchkey.simulation.Invariant.A_SIGN_IN_KEEPS_ITS_NAME;
import static latchkey.simulation.Invariant.A_SIGN_IN_NAME_HAS_ONE_OWNER;
import static latchkey.simulation.Invariant.THE_PLAIN_NAME_COMES_BACK;
import static latchkey.simulation.world.Outcome.BARRED;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import latchkey.model.credentials.SignIn;
import latchkey.simulation.Tally;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Login;

/** The names that mints offer, and the names that logins and look-ups must not get through with. */
final class NameCheck {
  private record Owner(SignIn signIn, String device, String standIn) {
    Owner(History.Mint mint) {
      this(mint.signIn(), mint.device().name(), mint.attempt().value().standIn());
    }
  }

  private final Judge judge;
  private final Names names;
  private final Lines lines;
  private final Retirements retirements;
  private final Tally tally;
  private final Map<String, Owner> owners = new HashMap<>();
  private final Map<Owner, History.Mint> lastMints = new HashMap<>();

  NameCheck(Judge judge, Names names, Lines lines) {
    this.lines = lines;
    this.judge = judge;
    this.names = names;
    retirements = judge.retirements();
    tally = judge.tally();
  }

  void checkHistory() {
    History history = judge.world().history();
    history.mints.stream().filter(mint -> mint.attempt().outcome().isYes()).forEach(this::check);
    for (Login login : history.logins) {
      if (login.firstDecided() != null) {
        checkRedemption(login);
      }
      login.shells.stream()
          .flatMap(shell -> shell.lookUps.stream())
          .filter(lookUp -> lookUp.outcome().isDecided())
          .forEach(lookUp -> checkLookUp(lookUp, login));
    }
  }

  private void check(History.Mint mint) {
    Span views = judge.views(mint.attempt());

    String principal = mint.signIn().principal();
    String device = mint.device().name();
    Box box = judge.boxOf(mint);
    boolean plain = mint.attempt().value().user().equals(principal);
    boolean hasThePlainName = !retirements.mayLackThePlainName(principal, device, views);
    if (mint.isStoodIn() && !box.isJunos()) {
      checkSignInName(mint, views);
    } else if (names.gaveTheTokensOwnName(mint)) {
      tally.check(
          A_SIGN_IN_NAME_HAS_ONE_OWNER,
          owners.put(mint.attempt().value().user(), new Owner(mint)) == null,
          inWords(mint));
    } else if (!names.mayShareLines(device, views)
        || (hasThePlainName
            && (box.isLinux() || names.isAlways(device, views, it -> !Names.sharesLines(it))))) {
      tally.check(
          A_MINT_OFFERS_ITS_PLATFORMS_NAME,
          plain
              || (box.isLinux()
                  && (names.mayGoAroundAMissedShell(mint) || names.mayOfferASpareName(mint))),
          inWords(mint));
    } else if (!names.isAlways(device, views, Names::sharesLines)) {
      return;
    } else if (!names.mayOfferTheStandingName(mint)) {
      checkSignInName(mint, views);
    } else if (retirements.surelyLackThePlainName(principal, device, views)) {
      tally.check(A_MINT_OFFERS_ITS_PLATFORMS_NAME, !plain, inWords(mint));
    }
  }

  private void checkSignInName(History.Mint mint, Span views) {
    String name = mint.attempt().value().user();
    var owner = new Owner(mint);
    tally.check(
        A_MINT_OFFERS_ITS_PLATFORMS_NAME, !name.equals(mint.signIn().principal()), inWords(mint));
    tally.check(
        A_SIGN_IN_NAME_HAS_ONE_OWNER,
        owners.computeIfAbsent(name, _ -> owner).equals(owner),
        inWords(mint));
    History.Mint last = lastMints.put(owner, mint);
    if (last != null
        && !retirements.mayChangeTheSignInName(mint, views.through(judge.views(last.attempt())))) {
      tally.check(
          A_SIGN_IN_KEEPS_ITS_NAME, name.equals(last.attempt().value().user()), inWords(mint));
    }
  }

  private void checkRedemption(Login login) {
    var answer = login.firstDecided();
    String device = login.mint().device().name();
    Span views = judge.redemptionViews(login);
    if (login.mint().isStoodIn() && !login.hasTheOfferedName() && !login.box().isJunos()) {
      judge.denied(A_SIGN_IN_NAME_HAS_ONE_OWNER, answer, login);
      return;
    }
    if (!names.isAlways(device, views, Names::sharesLines)) {
      return;
    }
    Owner owner = owners.get(login.caller().user());
    if (owner != null && !owner.equals(new Owner(login.mint()))) {
      judge.denied(A_SIGN_IN_NAME_HAS_ONE_OWNER, answer, login);
    } else if (isSurelyRetired(login, views)) {
      judge.denied(A_RETIRED_NAME_IS_REFUSED, answer, login);
    } else if (login.hasThePlainName()
        && !names.mayBeOutOfUse(login, views)
        && retirements.revoke(login.principal(), new Span(0, views.from()))) {
      tally.check(
          THE_PLAIN_NAME_COMES_BACK, answer.outcome() != BARRED, () -> answer + " for " + login);
    }
  }

  /** A Linux host makes an account for each name that its look-up is told of. */
  private void checkLookUp(Attempt<?> lookUp, Login login) {
    String device = login.mint().device().name();
    Span views = judge.views(lookUp);
    if (judge.inventory().in(views).anyMatch(it -> !it.nameAt(lookUp.source()).equals(device))) {
      return;
    }
    if (isSurelyRetired(login, views)) {
      if (lines.beside(login, lookUp).noneMatch(it -> lines.mayBeLive(it, lookUp, views.from()))) {
        judge.denied(A_RETIRED_NAME_IS_REFUSED, lookUp, login);
      }
    } else if (!lookUp.outcome().isYes()) {
      boolean cause =
          switch (lookUp.outcome()) {
            case STALE -> judge.mayBeStale(lookUp, lookUp.endedMs());
            case LOCKED, DEVICE_LOCKED ->
                judge.mayBeLocked(lookUp, login.mint(), List.of(lookUp), views.from());
            default ->
                names.mayBeOutOfUse(login, views)
                    || (login.mint().isStoodIn() && mayHaveEnded(login, lookUp));
          };
      judge.hasCause(lookUp, cause, "a look-up before " + login);
    }
  }

  /**
   * A stand-in's name is known for as long as its token, or the login that this opened, is good.
   */
  private boolean mayHaveEnded(Login login, Attempt<?> lookUp) {
    long byMs = lookUp.endedMs();
    if (judge.revocations().mayKill(login.mint(), byMs)
        || judge.losesItsHome(login.mint(), lookUp)) {
      return true;
    }
    if (login.decidedMs() <= lookUp.beganMs() && login.firstDecided().outcome().isYes()) {
      return byMs >= lines.earliestEndMs(login) || lines.mayBeForgotten(login, byMs);
    }
    long lifetimeMs = judge.world().settings().tokenLifetime().toMillis();
    return new Outages(judge).mayDoubt(login, byMs)
        || byMs >= login.mint().attempt().beganMs() + lifetimeMs - Conditions.CLOCK_SLACK_MS;
  }

  private boolean isSurelyRetired(Login login, Span views) {
    History.Mint mint = login.mint();
    return login.hasThePlainName()
        ? retirements.surelyLackThePlainName(login.principal(), mint.device().name(), views)
        : names.isSurelyRetired(login, new Span(judge.views(mint.attempt()).to(), views.from()));
  }

  private static Supplier<String> inWords(History.Mint mint) {
    return () ->
        "%s named %s on %s for %s"
            .formatted(
                mint.attempt(),
                mint.attempt().value().user(),
                mint.device().name(),
                mint.signIn().subject().id());
  }
}
