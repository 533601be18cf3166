package latchkey.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import latchkey.api.ChangeReply;
import latchkey.api.MarkSpec;
import latchkey.api.MarksRequest;
import latchkey.api.Outcome;
import latchkey.api.SignInReply;
import latchkey.api.SubjectKind;
import latchkey.client.Client;
import latchkey.client.ProblemException;
import latchkey.model.Refusal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey logout}. */
@Command(
    description = {
      "End your sign-in, even an expired one, with its tokens and logins, and delete it from disk.",
      "Your other sign-ins and their shells go on."
    },
    footer = {
      "",
      "Unless the logout is saved (exit 0), the sign-in stays on disk so that you can try again."
    })
final class LogoutCommand implements Callable<Integer> {
  private static final String EXPIRY_NOTE =
      "A shell that was left open under your standing name may still work beside another of your logins. To rule that out, run: latchkey logout --revoke";

  private static final Set<String> ALREADY_DEAD =
      Set.of(Refusal.REVOKED.code(), Refusal.LOCKED.code());

  /**
   * Refusals that leave the sign-in's logins alive, and that no retry will change. Only a server of
   * an older release refuses a logout for its expiry.
   */
  private static final Set<String> UNUSABLE =
      Set.of(Refusal.SIGN_IN_EXPIRED.code(), Refusal.BAD_SIGN_IN.code());

  @Option(
      names = "--revoke",
      description =
          "Revoke the sign-in, which also ends all of your shells under your standing name. It works after a logout too.")
  private boolean revoke;

  @Mixin private final ServerOptions where = new ServerOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Optional<SavedSignIn> saved = SavedSignIn.load();
    if (saved.isEmpty() && !revoke) {
      String detail = "You were not signed in, so nothing was sent.";
      output.report(new ChangeReply(Outcome.SAVED, null, null, detail), detail);
      return 0;
    }
    ChangeReply reply = end(saved.isPresent() ? saved.get() : loggedOut());
    if (reply.outcome() == Outcome.SAVED) {
      Files.deleteIfExists(SavedSignIn.loggedOutFile());
      if (revoke) {
        Files.deleteIfExists(SavedSignIn.file());
      } else {
        Files.move(SavedSignIn.file(), SavedSignIn.loggedOutFile(), ATOMIC_MOVE);
      }
      output.report(reply, "Signed out.");
      String note = revoke ? reply.detail() : EXPIRY_NOTE;
      if (reply.index() != null && note != null && !output.isJson()) {
        output.warn(note);
      }
    } else {
      output.report(reply, "Not signed out: " + reply.detail());
    }
    return ChangeOptions.exitCode(reply.outcome());
  }

  private static SavedSignIn loggedOut() throws IOException {
    return SavedSignIn.load(SavedSignIn.loggedOutFile())
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "there is no sign-in here, so nothing was revoked. An admin can run: latchkey revoke NAME"));
  }

  private ChangeReply end(SavedSignIn saved) throws IOException {
    if (!revoke) {
      try {
        return send("logout", saved);
      } catch (ProblemException e) {
        // A cluster that has not been upgraded knows only revocations.
        if (!e.problem().code().equals(Refusal.INVALID.code())) {
          throw e;
        }
      }
    }
    revoke = true;
    return send("revoke", saved);
  }

  private ChangeReply send(String kind, SavedSignIn saved) throws IOException {
    SignInReply signIn = saved.signIn();
    var mark = MarkSpec.of(kind, SubjectKind.SIGN_IN, signIn.id(), "logout");
    try (var connection = where.connectFor(saved)) {
      return Connection.await(
          connection
              .client()
              .mark(signIn.credential(), new MarksRequest(Client.newRequestId(), List.of(mark))));
    } catch (ProblemException e) {
      if (UNUSABLE.contains(e.problem().code())) {
        String why =
            "the cluster does not take this sign-in, so nothing was revoked. Its open logins go on unless an admin revokes ";
        return new ChangeReply(Outcome.REFUSED, null, null, why + signIn.id());
      }
      if (!ALREADY_DEAD.contains(e.problem().code())) {
        throw e;
      }
      return new ChangeReply(Outcome.SAVED, null, null, null);
    }
  }
}
