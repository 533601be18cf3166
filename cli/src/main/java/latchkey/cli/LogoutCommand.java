package latchkey.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Comparator.comparing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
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
import latchkey.config.SecretFile;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey logout}. */
@Command(
    description = {
      "End your sign-in, even an expired one, with its tokens and logins, and delete it from disk.",
      "With a job's key, also end those that token, ssh and the Python client made with it here.",
      "Your other sign-ins and their shells go on."
    },
    footer = {
      "",
      "Unless the logout is saved (exit 0), the sign-in stays on disk so that you can try again."
    })
final class LogoutCommand implements Callable<Integer> {
  private static final String EXPIRY_NOTE =
      "A shell that was left open under your standing name may still work beside another of your logins. To rule that out, run: latchkey logout --revoke";

  private static final String NOT_TAKEN =
      "the cluster does not take this sign-in, so nothing was revoked. Its open logins go on unless an admin revokes ";

  private static final String UNTIL_THE_HEAL =
      "no logout can be saved in a cut. The emergency sign-in is deleted from disk, and its open shells end at the heal.";
  private static final String NEEDS_THE_KEY =
      "the job has also minted with its key, and those logins go on. Give that key by --key-file or LATCHKEY_KEY";

  private static final Duration LOGINS_OUTLIVE = Duration.ofDays(1);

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
  @Mixin private final KeyOption key = new KeyOption();
  @Mixin private final Output output = new Output();

  private boolean worthARetry;

  @Override
  public Integer call() throws IOException {
    JobSignIns job = key.get().map(JobSignIns::new).orElse(null);
    var ofTheKey = new LinkedHashSet<SignInReply>();
    if (job != null) {
      ofTheKey.addAll(job.notEnded());
      ofTheKey.addAll(revoke ? job.loggedOut() : List.of());
    }
    boolean hasAHome = job == null || Files.isExecutable(SavedSignIn.folder().resolve("."));
    Optional<SavedSignIn> saved = hasAHome ? SavedSignIn.load() : Optional.empty();
    if (hasAHome && saved.isEmpty() && revoke) {
      saved = SavedSignIn.load(SavedSignIn.loggedOutFile());
    }
    if (job == null && saved.map(SavedSignIn::region).isPresent()) {
      return dropTheEmergencyOne(saved.get());
    }
    Optional<ChangeReply> unnoted =
        job == null || canKeepSignIns() ? Optional.empty() : endTheUnnoted(job, saved);
    if (unnoted.filter(it -> it.outcome() != Outcome.SAVED).isPresent()) {
      return report(unnoted.get());
    } else if (saved.isEmpty() && ofTheKey.isEmpty()) {
      return unnoted.isPresent() ? report(unnoted.get()) : reportNothingToEnd(job);
    }
    var signIns = new ArrayList<>(ofTheKey);
    saved.ifPresent(it -> signIns.add(it.signIn()));
    ChangeReply reply;
    try (var connection = connect(saved)) {
      reply = endAll(connection.client(), signIns);
    }
    if (job != null && !ofTheKey.isEmpty() && !worthARetry) {
      job.ended(List.copyOf(ofTheKey), revoke);
    }
    if (reply.outcome() == Outcome.SAVED && saved.isPresent()) {
      if (JobSignIns.hasOthersBeside(SavedSignIn.folder(), saved.get().signIn(), revoke)) {
        return report(new ChangeReply(Outcome.REFUSED, null, null, NEEDS_THE_KEY));
      }
      putTheSavedOneAway();
    }
    return report(reply);
  }

  /** No mark can be saved in a cut, and none is needed after it. */
  private int dropTheEmergencyOne(SavedSignIn saved) throws IOException {
    boolean isOver;
    try (var connection = where.connectFor(saved)) {
      isOver = connection.hasHealedSince(saved.signIn());
    }
    Files.delete(SavedSignIn.file());
    return report(
        isOver
            ? new ChangeReply(Outcome.SAVED, null, null, null)
            : new ChangeReply(Outcome.REFUSED, null, null, UNTIL_THE_HEAL));
  }

  private Connection connect(Optional<SavedSignIn> saved) throws IOException {
    return saved.isPresent() ? where.connectFor(saved.get()) : where.connect(null);
  }

  /** Empty if the cluster cannot. */
  private Optional<ChangeReply> endTheUnnoted(JobSignIns job, Optional<SavedSignIn> saved)
      throws IOException {
    try (var connection = connect(saved)) {
      return new UnnotedSignIns(connection.client(), key.get().orElseThrow(), job).end(revoke);
    } catch (ProblemException e) {
      if (!ALREADY_DEAD.contains(e.problem().code())) {
        throw e;
      }
      return Optional.of(new ChangeReply(Outcome.SAVED, null, null, null));
    }
  }

  /** A full disk keeps none either. */
  private static boolean canKeepSignIns() {
    try {
      SecretFile.createFolder(SavedSignIn.folder());
      Path probe = Files.createTempFile(SavedSignIn.folder(), null, ".draft");
      try {
        Files.write(probe, new byte[1]);
      } finally {
        Files.delete(probe);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void putTheSavedOneAway() throws IOException {
    Files.deleteIfExists(SavedSignIn.loggedOutFile());
    if (revoke) {
      Files.deleteIfExists(SavedSignIn.file());
    } else {
      Files.move(SavedSignIn.file(), SavedSignIn.loggedOutFile(), ATOMIC_MOVE);
    }
  }

  private int reportNothingToEnd(@Nullable JobSignIns job) throws IOException {
    if (job != null && !job.hasASpareFolder() && !canKeepSignIns()) {
      throw new IllegalStateException(
          "LATCHKEY_HOME cannot be written, and TMPDIR has no note of the job's sign-ins, so any that it made go on. An admin can run: latchkey revoke NAME. After latchkey upgrade, a logout needs no note");
    }
    if (revoke) {
      throw new IllegalStateException(
          "there is no sign-in here, so nothing was revoked. An admin can run: latchkey revoke NAME");
    }
    String detail = "You were not signed in, so nothing was sent. A job must give its key.";
    output.report(new ChangeReply(Outcome.SAVED, null, null, detail), detail);
    return 0;
  }

  private int report(ChangeReply reply) {
    if (reply.outcome() == Outcome.SAVED) {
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

  /**
   * The newest goes first. Gives a failure if there is one, and otherwise the last that was saved.
   */
  private ChangeReply endAll(Client client, List<SignInReply> signIns) {
    var result = new ChangeReply(Outcome.SAVED, null, null, null);
    for (SignInReply signIn :
        signIns.stream().sorted(comparing(SignInReply::expiresAt).reversed()).toList()) {
      try {
        ChangeReply reply = end(client, signIn);
        if (reply.outcome() != Outcome.SAVED) {
          worthARetry = true;
          return reply;
        }
        result = result.outcome() == Outcome.SAVED ? reply : result;
      } catch (ProblemException e) {
        if (UNUSABLE.contains(e.problem().code())) {
          result = new ChangeReply(Outcome.REFUSED, null, null, NOT_TAKEN + signIn.id());
          // These may be another cluster's servers. But an old note must not fail every logout.
          worthARetry |= signIn.expiresAt().isAfter(Instant.now().minus(LOGINS_OUTLIVE));
        } else if (!ALREADY_DEAD.contains(e.problem().code())) {
          throw e;
        }
      }
    }
    return result;
  }

  private ChangeReply end(Client client, SignInReply signIn) {
    if (!revoke) {
      try {
        return send(client, "logout", signIn);
      } catch (ProblemException e) {
        // A cluster that has not been upgraded knows only revocations.
        if (!e.problem().code().equals(Refusal.INVALID.code())) {
          throw e;
        }
      }
    }
    revoke = true;
    return send(client, "revoke", signIn);
  }

  private static ChangeReply send(Client client, String kind, SignInReply signIn) {
    var mark = MarkSpec.of(kind, SubjectKind.SIGN_IN, signIn.id(), "logout");
    return Connection.await(
        client.mark(signIn.credential(), new MarksRequest(Client.newRequestId(), List.of(mark))));
  }
}
