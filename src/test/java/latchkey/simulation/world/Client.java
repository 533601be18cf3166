package latchkey.simulation.world;

import java.util.List;
import latchkey.consensus.Done;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Mark;
import latchkey.model.Subject;
import latchkey.server.SignIns.SignedIn;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.shells.Scope;
import latchkey.store.shells.Seen;

/** What a scenario does through one server. Each call lets the world run until its answer. */
public record Client(World world, Server server) {
  /** A job with its key, or an engineer with the present code. It must succeed. */
  public SignedIn signIn(String principal) {
    return attemptSignIn(principal).awaitYes();
  }

  public Outcome trySignIn(String principal) {
    return attemptSignIn(principal).await();
  }

  public Outcome trySignIn(History.Code code) {
    return world.history().signIn(server, code).await();
  }

  public Outcome tryMint(SignedIn signedIn, Device device) {
    return world.history().mint(server, signedIn, device).attempt().await();
  }

  /** Mints a token, and types it at a new port. The device has not asked about it yet. */
  public Shell connect(SignedIn signedIn, Device device) {
    return connect(signedIn, device, "tty" + world.history().nextNumber());
  }

  public Shell connect(SignedIn signedIn, Device device, String port) {
    History.Mint mint = world.history().mint(server, signedIn, device);
    mint.attempt().awaitYes();
    return world.history().shell(server, mint, port, "jump-host");
  }

  /** Types a token that was typed before, on the same line, which makes a new request. */
  public Shell reuse(Shell first) {
    return world.history().shell(server, first.mint(), first.asker().port(), "jump-host");
  }

  /** Everything from the sign-in to an open shell. It must succeed. */
  public Shell logIn(String principal, Device device) {
    return open(connect(signIn(principal), device));
  }

  public Shell logIn(SignedIn signedIn, Device device) {
    return open(connect(signedIn, device));
  }

  public Shell open(Shell shell) {
    shell.redeemAt(server).awaitYes();
    shell.startAt(server);
    return shell;
  }

  public Outcome redeem(Shell shell) {
    return shell.redeemAt(server).await();
  }

  public Outcome run(Shell shell, String command) {
    return shell.runAt(server, command).await();
  }

  /** An operator vouches to the home shard that no shell is left on this one's line. */
  public Outcome closeLineOf(Shell shell) {
    var home = new StoreClient(server.around(), world.layout().homeOf(shell.mint().device()));
    var close =
        new StoreCommand.Close(
            shell.asker().line(), Scope.LINE, Seen.everythingBefore(Long.MAX_VALUE));
    return server
        .ask(_ -> home.decide(0, () -> close, Done.class, 2000), _ -> Outcome.DONE)
        .await();
  }

  public Outcome revoke(String principal) {
    return revoke(Subject.principal(principal));
  }

  /** Revokes the token, and so the one login that it opened. */
  public Outcome revoke(Shell shell) {
    return revoke(Subject.parse(Subject.Kind.TOKEN, shell.mint().attempt().value().id()));
  }

  public Outcome revoke(Subject subject) {
    return send(world.history().marks(List.of(Mark.revoke(subject))));
  }

  /** The index of the lock, which must be saved. */
  public long lock(Subject subject) {
    Change change = world.history().marks(List.of(new Mark(Mark.Kind.LOCK, subject, 0)));
    return change.sendTo(server).awaitYes().index();
  }

  /** With 0, whichever locks stand. */
  public Outcome unlock(Subject subject, long lock) {
    return send(world.history().marks(List.of(new Mark(Mark.Kind.UNLOCK, subject, lock))));
  }

  public Outcome apply(Edit... edits) {
    return send(world.history().edits(List.of(edits)));
  }

  public Outcome send(Change change) {
    return change.sendTo(server).await();
  }

  private Attempt<SignedIn> attemptSignIn(String principal) {
    return Population.JOBS.contains(principal) || principal.equals(Population.MONITOR)
        ? world.history().signIn(server, principal)
        : world.history().signIn(server, world.code(principal, 0));
  }
}
