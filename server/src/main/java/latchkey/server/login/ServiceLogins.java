package latchkey.server.login;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.feed.Knowledge;
import latchkey.feed.ServiceRules;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.ServicePassword;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Account;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.server.Core;
import latchkey.server.decide.Asker;
import latchkey.store.tokens.Redemption;

/**
 * Trades a service's password for a token, which never leaves this server. From there on its login
 * is like any other: marks, grants, limits and audit records all apply.
 */
public record ServiceLogins(Core core, Mints mints, Logins logins) {
  /** As {@link Logins#redeem}, but each copy of a request is a login of its own. */
  public CompletableFuture<Redemption> logIn(
      Asker asker, Token password, byte[] protocolId, Logins.Offer attributes) {
    long deadlineMs = core.loop.monotonicMs() + Core.HOLD_MS;
    CompletableFuture<Redemption> login =
        tokenFor(asker, password, deadlineMs)
            .handle(
                (token, failure) ->
                    failure != null
                        ? refuse(asker, Refused.reasonOf(failure))
                        : logins
                            .redeem(asker, token.text(), protocolId, attributes)
                            .thenApply(ServiceLogins::unlessTheTokenWasLost))
            .thenCompose(Function.identity());
    return core.failingAfter(Core.DEVICE_PATIENCE_MS, Refusal.NO_STORE, login);
  }

  /** Whoever has no right password is a stranger. */
  private CompletableFuture<Redemption> refuse(Asker asker, Refusal why) {
    String[] fields =
        asker.auditFields(
            "outcome",
            why.code(),
            core.userNames.loggable(asker.user()),
            "protocol",
            asker.protocol());
    if (why == Refusal.BAD_CREDENTIALS || why.undecided() || why == Refusal.STALE) {
      core.audit.noteStranger(asker.device().name(), "redeem", fields);
    } else {
      core.audit.note("redeem", fields);
    }
    return why.undecided()
        ? CompletableFuture.failedFuture(new Refused(why))
        : CompletableFuture.completedFuture(Redemption.refused(why, ""));
  }

  /** A shard that has restarted since the mint says nothing against the password. */
  private static Redemption unlessTheTokenWasLost(Redemption answer) {
    if (answer.refusal().orElse(null) == Refusal.UNKNOWN_TOKEN) {
      throw new Refused(Refusal.NO_STORE);
    }
    return answer;
  }

  /** Fails with {@link Refused}, by the deadline. */
  private CompletableFuture<Token> tokenFor(Asker asker, Token typed, long deadlineMs) {
    String service = asker.line().user();
    CompletableFuture<Token> minted =
        core.loop
            .call(() -> core.lease.require(deadlineMs - core.loop.monotonicMs()))
            .thenCompose(_ -> core.foresight.outwaitDoubts(service, "", deadlineMs))
            .thenApply(_ -> signIn(asker, new ServicePassword(service, typed)))
            .thenCompose(
                signIn ->
                    mints.mint(
                        signIn.credential(core.keyring),
                        asker.device().name(),
                        asker.address().toString()))
            .thenApply(Mints.MintedToken::token);
    return core.failingAfter(deadlineMs - core.loop.monotonicMs(), Refusal.NO_STORE, minted);
  }

  /** On a device that was marked the shard decides, and tells the name that works there. */
  private static boolean mayBeItsName(ServicePassword password, Line line, Knowledge known) {
    LoginName first = password.loginName();
    LoginName current =
        known
            .forLogins()
            .names()
            .passwordName(password.service(), password.stored().serial(), line.device());
    return first.equals(current) ? first.equals(line.loginName()) : line.loginName().isOfASignIn();
  }

  private SignIn signIn(Asker asker, ServicePassword password) {
    Knowledge known = core.knowledge();
    String service = password.service();
    if (known.unbuilt().doubtsAccount(service, known.view())) {
      throw new Refused(Refusal.NO_LEASE);
    }
    Account account = known.estate().accounts().get(service);
    if (account == null || !account.isAService() || !mayBeItsName(password, asker.line(), known)) {
      throw new Refused(Refusal.BAD_CREDENTIALS);
    }
    JobKey.Stored stored =
        account.accept(password.stored(), asker.remoteAddress(), core.lease.timeMs());
    long epoch = known.epochFor(service);
    return ServiceRules.signInBy(service, stored, epoch, known.view().saltAt(epoch));
  }
}
