package latchkey.cli;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.api.ChangeReply;
import latchkey.api.Diff;
import latchkey.api.Json;
import latchkey.api.Outcome;
import latchkey.api.Replay;
import latchkey.client.Client;
import latchkey.client.NoAnswerException;
import latchkey.client.ProblemException;
import latchkey.model.DatedIds;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that change the directory share: the request id, and the three outcomes. */
final class ChangeOptions {
  static final String EXIT_CODES =
      "%nExits 0 if saved, 3 if refused, 4 if the outcome is unknown, and 1 on an error.";

  private record Report(
      Outcome outcome,
      String requestId,
      @Nullable Long index,
      @Nullable Diff diff,
      @Nullable String detail,
      @Nullable Enforcement enforcement,
      @Nullable String region,
      @Nullable List<String> members,
      @Nullable Replay replay) {}

  /** One request for a change. */
  interface Submission {
    CompletableFuture<ChangeReply> send(Client client, String credential, String requestId);
  }

  /** Asks how far a change that was saved at this index has come. */
  interface FollowUp {
    /**
     * {@code members} are the subjects that the reply names, in groups or as revoked by an edit.
     */
    @Nullable Enforcement ask(Client client, String credential, long index, List<String> members);
  }

  @Option(
      names = "--retry",
      paramLabel = "ID",
      description = "Ask again about a change whose outcome was unknown.")
  private @Nullable String retryId;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  /** Sends the change, prints what became of it, and returns the exit code. */
  int submit(Submission submission) throws IOException {
    return submit(submission, null, "");
  }

  /** The same for a local lock. */
  int submitHere(Submission submission) throws IOException {
    String requestId = requireNonNullElse(retryId, Client.newRequestId());
    try (Connection connection = connect()) {
      return print(
          Connection.await(
              submission.send(connection.client(), connection.keyOrCredential(), requestId)),
          requestId,
          null);
    } catch (ProblemException e) {
      return unsent(e);
    }
  }

  /**
   * The follow-up cannot change the exit code, and in text the outcome is printed before it.
   *
   * @param ifStale what to do instead, where a region past the ceiling signs no key in
   */
  int submit(Submission submission, @Nullable FollowUp followUp, String ifStale)
      throws IOException {
    return submit(submission, followUp, ifStale, _ -> Client.newRequestId());
  }

  /** The same for a change that must not reach past what its sender could have seen. */
  int submitDated(Submission submission) throws IOException {
    return submit(submission, null, "", ChangeOptions::datedId);
  }

  /** A server that is not current may lack the very lock that is meant. */
  private static String datedId(Client client) {
    String id = Client.newRequestId();
    return Connection.await(
        client
            .status()
            .thenApply(it -> it.state().equals("current") ? DatedIds.of(id, it.markIndex()) : id));
  }

  private int submit(
      Submission submission,
      @Nullable FollowUp followUp,
      String ifStale,
      Function<Client, String> newId)
      throws IOException {
    try (Connection connection = connect()) {
      Client client = connection.client();
      return connection.signedIn(
          credential -> {
            String requestId = retryId != null ? retryId : newId.apply(client);
            ChangeReply reply = Connection.await(submission.send(client, credential, requestId));
            Long index = reply.index();
            Diff diff = reply.diff();
            List<String> members =
                requireNonNullElse(diff == null ? reply.members() : diff.revoked(), List.of());
            return followUp == null || index == null
                ? print(reply, requestId, null)
                : printWith(
                    () -> followUp.ask(client, credential, index, members), reply, requestId);
          });
    } catch (NoAnswerException | ProblemException e) {
      return unsent(e, ifStale);
    }
  }

  private int printWith(Supplier<Enforcement> question, ChangeReply reply, String requestId) {
    if (output.isJson()) {
      return print(reply, requestId, answerTo(question));
    }
    int exitCode = print(reply, requestId, null);
    Enforcement enforcement = answerTo(question);
    if (enforcement != null) {
      output.report(enforcement, enforcement.describe());
    }
    return exitCode;
  }

  /**
   * The same for a change that was turned away, or never sent because a request before it failed.
   */
  int unsent(RuntimeException failure) {
    return unsent(failure, "");
  }

  private int unsent(RuntimeException failure, String ifStale) {
    if (!Client.anotherServerMayDo(failure) && !leavesARetryOpen(failure)) {
      throw failure;
    }
    boolean stale =
        failure instanceof ProblemException told
            && told.problem().code().equals(Refusal.STALE.code());
    String detail = failure.getMessage() + (stale && !ifStale.isEmpty() ? " " + ifStale : "");
    var reply = new ChangeReply(Outcome.REFUSED, null, null, detail);
    return print(reply, requireNonNullElse(retryId, Client.newRequestId()), null);
  }

  /** The first attempt may be the very change that took its author's key or rights away. */
  private boolean leavesARetryOpen(RuntimeException failure) {
    return retryId != null
        && failure instanceof ProblemException told
        && (told.problem().status() == HTTP_UNAUTHORIZED
            || told.problem().status() == HTTP_FORBIDDEN);
  }

  Connection connect() throws IOException {
    return cluster.connect().urgently();
  }

  boolean printsJson() {
    return output.isJson();
  }

  private @Nullable Enforcement answerTo(Supplier<Enforcement> question) {
    try {
      return question.get();
    } catch (RuntimeException e) {
      warn("It is saved, but there is no report on it: " + Commands.describe(e));
      return null;
    }
  }

  private int print(ChangeReply reply, String requestId, @Nullable Enforcement enforcement) {
    // A refusal speaks for this attempt alone: the first one may still apply.
    Outcome outcome =
        retryId != null && reply.outcome() == Outcome.REFUSED ? Outcome.UNKNOWN : reply.outcome();
    String verdict =
        switch (outcome) {
          case SAVED ->
              "Saved at index "
                  + reply.index()
                  + (reply.detail() == null ? "." : ". " + reply.detail());
          case LOCAL ->
              "Locked in %s only. This is a local lock, which its servers enforce. It becomes an ordinary lock once the region reaches the directory, if you still have the right."
                  .formatted(reply.region());
          case CHECKED ->
              "This was a dry run. Nothing was changed."
                  + (reply.detail() == null ? "" : " " + reply.detail());
          case REFUSED -> "Refused: " + reply.detail();
          case UNKNOWN ->
              "Unknown: %s%nRun the same command again with --retry %s"
                  .formatted(reply.detail(), requestId);
        };
    if (reply.members() != null) {
      verdict += "%nThe groups hold: %s".formatted(String.join(" ", reply.members()));
    }
    Replay replay = reply.replay();
    if (replay != null) {
      verdict = ReplayText.of(replay) + verdict;
    }
    output.report(
        new Report(
            outcome,
            requestId,
            reply.index(),
            reply.diff(),
            reply.detail(),
            enforcement,
            reply.region(),
            reply.members(),
            replay),
        reply.diff() == null || output.isJson() ? verdict : describe(reply.diff()) + verdict);
    Stream.ofNullable(reply.diff())
        .flatMap(diff -> Stream.ofNullable(diff.warnings()))
        .flatMap(List::stream)
        .forEach(warning -> warn("Warning: " + warning));
    return replay == null ? exitCode(outcome) : ReplayText.exitCode(replay);
  }

  void warn(String text) {
    output.warn(text);
  }

  static int exitCode(Outcome outcome) {
    return switch (outcome) {
      case SAVED, CHECKED, LOCAL -> 0;
      case REFUSED -> 3;
      case UNKNOWN -> 4;
    };
  }

  private static void appendValues(
      StringBuilder text, String sign, @Nullable Map<String, Object> values) {
    if (values != null) {
      text.append("     ").append(sign).append(' ');
      text.append(new String(Json.write(values), UTF_8)).append('\n');
    }
  }

  private static String describe(Diff diff) {
    var text = new StringBuilder();
    for (Diff.Entry entry : diff.entries()) {
      String fields = entry.fields().isEmpty() ? "" : ": " + String.join(", ", entry.fields());
      text.append("%-6s %s %s%s%n".formatted(entry.action(), entry.kind(), entry.name(), fields));
      appendValues(text, "-", entry.before());
      appendValues(text, "+", entry.after());
    }
    int unlisted = diff.added() + diff.changed() + diff.removed() - diff.entries().size();
    if (unlisted > 0 && !diff.entries().isEmpty()) {
      text.append("and %d more%n".formatted(unlisted));
    }
    if (diff.revoked() != null) {
      diff.revoked().forEach(id -> text.append("revoke ").append(id).append('\n'));
    }
    return text
        + "%d added, %d changed, %d removed, %d unchanged.%n"
            .formatted(diff.added(), diff.changed(), diff.removed(), diff.unchanged());
  }
}
