package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.SECOND;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Session;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.plan.Stage;

/**
 * A connection on a shared line that seems to be gone, and is then revoked. Either it has been
 * silent until its login expired, or its only session has stopped. Its user tries to revive it with
 * fresh logins from the same address, and it is probed while those are open (P6).
 */
public final class OldShell {
  /** How long after the expiry all of that takes. */
  public static final long AFTERMATH_US = 10 * SECOND;

  private static final long SURELY_EXPIRED_US = 2 * SECOND;
  private static final long LINGER_US = SECOND;
  private static final long FRESH_LOGIN_US = 3 * SECOND;
  private static final double SIGN_IN_SHARE = 0.3;

  /** Of these shells, those whose user is back on the line before the mark comes. */
  private static final double EARLY_RETURN_SHARE = 0.3;

  private final Stage stage;
  private final Minter minter;
  private final Accounts accounts;
  private final Function<Shell, Script> scripts;
  private final Watch watch;
  private final Function<Mark, CompletableFuture<Boolean>> revoker;

  OldShell(
      Stage stage,
      Minter minter,
      Accounts accounts,
      Function<Shell, Script> scripts,
      Watch watch,
      Function<Mark, CompletableFuture<Boolean>> revoker) {
    this.stage = stage;
    this.minter = minter;
    this.accounts = accounts;
    this.scripts = scripts;
    this.watch = watch;
    this.revoker = revoker;
  }

  void outlive(Traffic.Target target, long lifetimeUs) {
    open(target, lifetimeUs + SURELY_EXPIRED_US, _ -> {});
  }

  /** Its further sessions are probed before the mark too, when they must work. */
  void linger(Traffic.Target target) {
    open(
        target,
        LINGER_US,
        script -> {
          script.endSession();
          watch.probeFor(script, LINGER_US);
        });
  }

  private void open(Traffic.Target target, long quietUs, Consumer<Script> opened) {
    Holder holder = accounts.drawAny(stage.random());
    if (holder == null) {
      return;
    }
    int region = target.device().region;
    String address = minter.remoteAddress(holder.principal(), region);
    var visit = new Visit(target, true, holder, region, address, Optional.empty());
    logIn(
        visit,
        script -> {
          opened.accept(script);
          stay(script, quietUs, () -> revoke(visit, script));
        });
  }

  private void revoke(Visit visit, Script old) {
    Session session = old.shell.session;
    if (stage.chance(EARLY_RETURN_SHARE)) {
      comeBack(visit, Optional.empty());
    }
    boolean signIn = stage.chance(SIGN_IN_SHARE);
    if (signIn) {
      accounts.lose(visit.holder());
    }
    old.stay();
    revoker
        .apply(
            signIn
                ? Mark.revoke(Mark.Subject.SIGN_IN, session.signIn())
                : Mark.revoke(Mark.Subject.TOKEN, old.shell.tokenId()))
        .thenAcceptAsync(
            saved -> {
              stay(old, Watch.PAST_DEADLINE_US, () -> tryToRevive(visit, old));
              old.leave();
            },
            stage.reactor());
  }

  private void tryToRevive(Visit visit, Script old) {
    comeBack(visit, Optional.of(old.shell.session.user()));
    comeBack(visit, Optional.empty());
    watch.probeFor(old, FRESH_LOGIN_US);
  }

  private void comeBack(Visit first, Optional<String> name) {
    Holder holder = accounts.holderOf(first.holder().principal());
    if (holder != null) {
      logIn(
          new Visit(first.target(), true, holder, first.region(), first.remoteAddress(), name),
          fresh -> watch.probeFor(fresh, FRESH_LOGIN_US));
    }
  }

  private void logIn(Visit visit, Consumer<Script> opened) {
    minter.mint(
        visit,
        stage.nowUs(),
        shell -> {
          Script script = scripts.apply(shell);
          script.logIn(false, () -> opened.accept(script));
        });
  }

  /** Keeps the shell open for so long, and then takes the next step if the run is still on. */
  private void stay(Script script, long forUs, Runnable next) {
    long dueUs = stage.nowUs() + forUs;
    if (dueUs < stage.plan().durationUs()) {
      script.stay();
      stage
          .reactor()
          .at(
              dueUs,
              () -> {
                next.run();
                script.leave();
              });
    }
  }
}
