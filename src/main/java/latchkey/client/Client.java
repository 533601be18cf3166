package latchkey.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.CloseRequest;
import latchkey.api.ClusterReply;
import latchkey.api.EnrolmentRequest;
import latchkey.api.ExplainReply;
import latchkey.api.ExplainRequest;
import latchkey.api.InvitationReply;
import latchkey.api.InvitationRequest;
import latchkey.api.Json;
import latchkey.api.LineSpec;
import latchkey.api.LocksReply;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import latchkey.api.MarksRequest;
import latchkey.api.Outcome;
import latchkey.api.Problem;
import latchkey.api.ResealRequest;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.api.StatusReply;
import latchkey.api.SubjectKind;
import latchkey.api.TokenReply;
import latchkey.api.TokenRequest;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Calls the API of any of several servers. It keeps to one, and moves on when that one gives no
 * answer or a 5xx. A call tries each server at most once, so with one server it is one attempt.
 *
 * <p>A future fails with {@link ProblemException} or {@link NoAnswerException}. Safe for any
 * thread.
 */
public final class Client {
  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(5);

  private final Transport transport;
  private final List<URI> servers;
  private final Duration timeout;
  private volatile int preferred;

  public Client(Transport transport, List<URI> servers) {
    this(transport, servers, Duration.ofSeconds(10));
  }

  /** The timeout is for one attempt. Changes of the estate get five minutes. */
  public Client(Transport transport, List<URI> servers, Duration timeout) {
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("a client needs at least one server");
    }
    this.transport = transport;
    this.servers = List.copyOf(servers);
    this.timeout = timeout;
  }

  public static String newRequestId() {
    return UUID.randomUUID().toString();
  }

  public CompletableFuture<SignInReply> signIn(SignInRequest request) {
    return call(new Request("/v1/sign-ins", null, Json.write(request), timeout), SignInReply.class);
  }

  public CompletableFuture<TokenReply> mint(String credential, String device) {
    byte[] body = Json.write(new TokenRequest(device));
    return call(new Request("/v1/tokens", credential, body, timeout), TokenReply.class);
  }

  public CompletableFuture<InvitationReply> invite(String credential, String user) {
    byte[] body = Json.write(new InvitationRequest(user));
    return call(new Request("/v1/invitations", credential, body, timeout), InvitationReply.class);
  }

  /** Fails unless the invitation can be used now. */
  public CompletableFuture<InvitationReply> invitation(String invitation) {
    return call(new Request("/v1/invitation", invitation, null, timeout), InvitationReply.class);
  }

  /** Completes with the outcome, or fails if the request itself is wrong or not allowed. */
  public CompletableFuture<ChangeReply> enrol(String invitation, EnrolmentRequest request) {
    return change(new Request("/v1/enrolments", invitation, Json.write(request), timeout));
  }

  public CompletableFuture<StatusReply> status() {
    return call(new Request("/v1/status", null, null, timeout), StatusReply.class);
  }

  public CompletableFuture<ClusterReply> cluster(String credential) {
    return call(new Request("/v1/cluster", credential, null, timeout), ClusterReply.class);
  }

  public CompletableFuture<LocksReply> locks(String credential, SubjectKind subject, String name) {
    String path = "/v1/locks?" + subject.field() + "=" + URLEncoder.encode(name, UTF_8);
    return call(new Request(path, credential, null, timeout), LocksReply.class);
  }

  /** One page. {@code after} is null, or the {@code next} of the page before. */
  public CompletableFuture<LoginsReply> logins(
      String credential, LoginsQuery query, @Nullable String after, int limit) {
    String path =
        "/v1/logins?limit=%d&index=%d&unstoppable=%b"
                .formatted(limit, query.index(), query.unstoppable())
            + parameter("principal", query.principal())
            + parameter("device", query.device())
            + parameter("after", after);
    return call(new Request(path, credential, null, timeout), LoginsReply.class);
  }

  public CompletableFuture<LineSpec> closeLine(String credential, CloseRequest request) {
    byte[] body = Json.write(request);
    return call(new Request("/v1/closed-lines", credential, body, timeout), LineSpec.class);
  }

  public CompletableFuture<ExplainReply> explain(String credential, ExplainRequest request) {
    byte[] body = Json.write(request);
    return call(new Request("/v1/explanations", credential, body, timeout), ExplainReply.class);
  }

  /** Completes with the outcome, or fails if the request itself is wrong or not allowed. */
  public CompletableFuture<ChangeReply> mark(String credential, MarksRequest request) {
    return change(new Request("/v1/marks", credential, Json.write(request), timeout));
  }

  /** Completes with the outcome, or fails if the request itself is wrong or not allowed. */
  public CompletableFuture<ChangeReply> apply(String credential, ChangesRequest request) {
    return change(new Request("/v1/changes", credential, Json.write(request), BULK_TIMEOUT));
  }

  /** Completes with the outcome, or fails if the request itself is wrong or not allowed. */
  public CompletableFuture<ChangeReply> reseal(String credential, ResealRequest request) {
    return change(new Request("/v1/reseals", credential, Json.write(request), BULK_TIMEOUT));
  }

  /**
   * A refusal speaks for one attempt only. Once any attempt may have been appended, only "saved"
   * settles the matter.
   */
  private CompletableFuture<ChangeReply> change(Request request) {
    var doubt = new AtomicReference<@Nullable RuntimeException>();
    Consumer<RuntimeException> noteDoubt =
        failure -> {
          if (mayStillApply(failure)) {
            doubt.set(failure);
          }
        };
    return attempt(request, preferred, servers.size(), noteDoubt)
        .thenApply(body -> Json.readReply(body, ChangeReply.class))
        .exceptionallyCompose(
            thrown -> {
              RuntimeException failure = unwrap(thrown);
              RuntimeException doubted = doubt.get();
              if (doubted != null) {
                return completedFuture(
                    new ChangeReply(Outcome.UNKNOWN, null, null, doubted.getMessage()));
              }
              return anotherServerMayDo(failure)
                  ? completedFuture(
                      new ChangeReply(Outcome.REFUSED, null, null, failure.getMessage()))
                  : failedFuture(failure);
            });
  }

  private static String parameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value, UTF_8);
  }

  private static boolean mayStillApply(RuntimeException failure) {
    return switch (failure) {
      case NoAnswerException silence -> silence.sent();
      case ProblemException error ->
          error.problem().status() >= 500 && error.problem().outcome() != Outcome.REFUSED;
      default -> true;
    };
  }

  /** Whether a failure is the server's rather than the request's. */
  public static boolean anotherServerMayDo(RuntimeException failure) {
    return !(failure instanceof ProblemException error) || error.problem().status() >= 500;
  }

  private <T> CompletableFuture<T> call(Request request, Class<T> reply) {
    return attempt(request, preferred, servers.size(), failure -> {})
        .thenApply(body -> Json.readReply(body, reply));
  }

  private CompletableFuture<byte[]> attempt(
      Request request, int server, int serversLeft, Consumer<RuntimeException> onFailure) {
    return transport
        .send(servers.get(server), request)
        .thenApply(Client::bodyOf)
        .exceptionallyCompose(
            thrown -> {
              RuntimeException failure = unwrap(thrown);
              onFailure.accept(failure);
              if (!anotherServerMayDo(failure)) {
                return failedFuture(failure);
              }
              int next = (server + 1) % servers.size();
              preferred = next;
              return serversLeft == 1
                  ? failedFuture(failure)
                  : attempt(request, next, serversLeft - 1, onFailure);
            });
  }

  private static byte[] bodyOf(Response response) {
    if (response.status() == 200) {
      return response.body();
    }
    throw new ProblemException(problemIn(response));
  }

  /** A proxy in front of the servers may answer with something that is no problem document. */
  private static Problem problemIn(Response response) {
    String title = "HTTP status " + response.status();
    var foreign = new Problem(title, response.status(), "foreign_reply", title, null, null);
    try {
      Problem problem = Json.readReply(response.body(), Problem.class);
      return problem != null && problem.status() == response.status() ? problem : foreign;
    } catch (JacksonException e) {
      return foreign;
    }
  }

  /** The exception that a future of this client failed with. */
  public static RuntimeException unwrap(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof RuntimeException failure ? failure : new CompletionException(cause);
  }
}
