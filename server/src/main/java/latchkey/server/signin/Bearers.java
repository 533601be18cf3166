package latchkey.server.signin;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.policy.Authority;
import latchkey.model.policy.Need;
import latchkey.server.Core;
import org.jspecify.annotations.Nullable;

/** Judges the credential that a request bears. Any thread may call it. */
public final class Bearers {
  private final Core core;

  public Bearers(Core core) {
    this.core = core;
  }

  /**
   * The sign-in, if it is live by marks and a time that a lease vouches for. A region past the
   * ceiling will do, and so will a cluster that awaits its upgrade, since this is how an operator
   * sees that.
   */
  public CompletableFuture<SignIn> judge(String credential) {
    return core.loop.call(
        () -> {
          signInOf(credential);
          return core.lease
              .awaitAtAnyLevel(Core.HOLD_MS)
              .thenCompose(standing -> outwaitDoubts(credential).thenApply(_ -> standing))
              .thenApply(
                  standing -> {
                    if (standing == Standing.UNSURE) {
                      throw new Refused(standing.refusal());
                    }
                    return authenticate(credential);
                  });
        });
  }

  /** The same, but an emergency sign-in will do while its cut lasts. It has no admin rights. */
  public CompletableFuture<SignIn> judgeEitherKind(String credential) {
    return core.loop.call(
        () -> {
          SignIn signIn = eitherKindOf(credential);
          if (!signIn.isForAnEmergency()) {
            return judge(credential);
          }
          long deadlineMs = core.loop.monotonicMs() + Core.HOLD_MS;
          return core.lease
              .await(Core.HOLD_MS)
              .thenCompose(_ -> core.foresight.outwaitDoubts(signIn, deadlineMs))
              .thenApply(
                  _ ->
                      switch (core.lease.standing()) {
                        case UNSURE -> throw new Refused(Refusal.NO_LEASE);
                        case CURRENT -> throw new Refused(Refusal.NOT_CUT);
                        case CUT, STALE -> unless(core.emergency.against(signIn), signIn);
                      })
              .thenApply(_ -> unless(core.againstUse(signIn), signIn));
        });
  }

  /**
   * The sign-in, if under a lease it is live and meets the need. Every admin request that the
   * directory does not judge passes here, once all of it has been read. Completes on the loop.
   */
  public CompletableFuture<SignIn> judge(String credential, Need need) {
    return core.loop.call(
        () -> {
          signInOf(credential);
          return core.lease
              .require(Core.HOLD_MS)
              .thenCompose(_ -> outwaitDoubts(credential))
              .thenApply(_ -> meeting(need, authenticate(credential)));
        });
  }

  /** The same for the upgrade, which is the one admin request that an old cluster takes. */
  public CompletableFuture<SignIn> judgeForTheUpgrade(String credential, String source) {
    CompletableFuture<SignIn> judged =
        core.loop.call(
            () -> {
              signInOf(credential);
              return core.lease
                  .requireAtAnyLevel(Core.HOLD_MS)
                  .thenApply(_ -> meeting(Need.ADMIN, authenticate(credential)));
            });
    return auditingARefusal(judged, credential, "upgrade", source);
  }

  /**
   * As {@link #judge(String, Need)}, and the refusal of a true sign-in is audited as this event.
   */
  public CompletableFuture<SignIn> judge(
      String credential, Need need, String event, String source) {
    return auditingARefusal(judge(credential, need), credential, event, source);
  }

  private CompletableFuture<SignIn> auditingARefusal(
      CompletableFuture<SignIn> judged, String credential, String event, String source) {
    return judged.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            auditRefusal(credential, event, source, Refused.reasonOf(failure));
          }
        });
  }

  /** The same, for a request that no narrower right allows. */
  public CompletableFuture<SignIn> judgeAdmin(String credential, String event, String source) {
    return judge(credential, Need.ADMIN, event, source);
  }

  /** The sign-in, unless this server knows it to be dead; then it throws {@link Refused}. */
  private SignIn authenticate(String credential) {
    SignIn signIn = signInOf(credential);
    return unless(core.againstUse(signIn), signIn);
  }

  private static SignIn unless(@Nullable Refusal refusal, SignIn signIn) {
    if (refusal != null) {
      throw new Refused(refusal);
    }
    return signIn;
  }

  /**
   * The same, and it must meet the need. With no lease this proves nothing: it serves to turn a
   * stranger away before reading a body.
   */
  public SignIn authenticate(String credential, Need need) {
    SignIn signIn = signInOf(credential);
    // A revocation needs no lease, so it must not wait for changes that are still to be built.
    return meeting(need, unless(core.againstAMint(signIn), signIn));
  }

  private SignIn meeting(Need need, SignIn signIn) {
    if (core.mirror.index() == 0) {
      throw new Refused(Refusal.NO_LEASE);
    }
    authorityOf(signIn).require(need);
    return signIn;
  }

  /** The same, for a request that is turned away unread. That of a true sign-in is audited. */
  public void admit(String credential, Need need, String event, String source) {
    try {
      authenticate(credential, need);
    } catch (Refused refused) {
      auditRefusal(credential, event, source, refused.refusal());
      throw refused;
    }
  }

  /** The same, for a request that no narrower right allows. */
  public void admitAdmin(String credential, String event, String source) {
    admit(credential, Need.ADMIN, event, source);
  }

  private CompletableFuture<?> outwaitDoubts(String credential) {
    return core.foresight.outwaitDoubts(
        signInOf(credential), core.loop.monotonicMs() + Core.HOLD_MS);
  }

  private Authority authorityOf(SignIn signIn) {
    return core.knowledge().authorityOf(signIn);
  }

  public void auditRefusal(String credential, String event, String source, Refusal refusal) {
    SignIn.verifyEitherKind(credential, core.keyring)
        .ifPresent(
            by ->
                core.auditRefusal(
                    Optional.of(by),
                    refusal,
                    event,
                    "sign_in",
                    by.subject().id(),
                    "source",
                    source));
  }

  /** The ordinary sign-in that this cluster issued as this credential, live or not. */
  public SignIn signInOf(String credential) {
    SignIn signIn = eitherKindOf(credential);
    if (signIn.isForAnEmergency()) {
      throw new Refused(
          Refusal.NOT_ADMIN,
          "An emergency sign-in only gets tokens and extends. For this, sign in as usual.");
    }
    return signIn;
  }

  private SignIn eitherKindOf(String credential) {
    return SignIn.verifyEitherKind(credential, core.keyring)
        .orElseThrow(() -> new Refused(Refusal.BAD_SIGN_IN));
  }
}
