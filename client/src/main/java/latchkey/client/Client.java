package latchkey.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import latchkey.api.AuditQuery;
import latchkey.api.AuditReply;
import latchkey.api.BackupReply;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.CloseNamesRequest;
import latchkey.api.CloseRequest;
import latchkey.api.ClusterReply;
import latchkey.api.DecisionRequest;
import latchkey.api.DrainReply;
import latchkey.api.DrainRequest;
import latchkey.api.EnrolmentRequest;
import latchkey.api.ExplainReply;
import latchkey.api.ExplainRequest;
import latchkey.api.GrowthReply;
import latchkey.api.GrowthRequest;
import latchkey.api.InvitationReply;
import latchkey.api.InvitationRequest;
import latchkey.api.Json;
import latchkey.api.LevelReply;
import latchkey.api.LineSpec;
import latchkey.api.ListReply;
import latchkey.api.LocalLocksReply;
import latchkey.api.LocksReply;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import latchkey.api.MarksRequest;
import latchkey.api.Outcome;
import latchkey.api.Problem;
import latchkey.api.RequestsReply;
import latchkey.api.ResealRequest;
import latchkey.api.RetiredNamesReply;
import latchkey.api.RevertRequest;
import latchkey.api.RoleRequest;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.api.Sso;
import latchkey.api.StatusReply;
import latchkey.api.SubjectKind;
import latchkey.api.SyncRequest;
import latchkey.api.TokenReply;
import latchkey.api.UpgradeRequest;
import latchkey.api.WhoamiReply;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Calls the API of any of several servers. It keeps to one, and moves on when that one gives no
 * answer, a 5xx, or a refusal that a cut may have made untrue. A call tries each server once. If it
 * is told to wait, or is turned away before its handshake, it goes round again after a wait, for as
 * long as its timeout allows. Servers that were lately silent are tried last, and a mint asks for a
 * stand-in once no server of its device's region serves.
 *
 * <p>A future fails with {@link ProblemException} or {@link NoAnswerException}. That of a change
 * completes with its outcome instead, unless the request itself is wrong or not allowed. Safe for
 * any thread.
 */
public final class Client {
  static final String FOREIGN_REPLY = "foreign_reply";

  private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(5);

  /** How long a search may wait for the records of a server or a member that has just died. */
  private static final Duration SEARCH_WAITS = Duration.ofSeconds(15);

  /** A server may wait for the provider's discovery document, its token and its keys in turn. */
  private static final Duration PROVIDER_WAITS = Duration.ofSeconds(30);

  private final Transport transport;
  private final List<URI> servers;
  private final Duration timeout;
  private final OptionalLong begunNanos;
  private final Regions regions;
  private final RollCall rollCall;
  private volatile int preferred;

  public Client(Transport transport, List<URI> servers) {
    this(transport, servers, Duration.ofSeconds(10));
  }

  /** The timeout is for one attempt. Changes of the estate get five minutes. */
  public Client(Transport transport, List<URI> servers, Duration timeout) {
    this(
        transport,
        servers,
        timeout,
        OptionalLong.empty(),
        new Regions(Regions.Saved.NOTHING, InstantSource.system()));
  }

  private Client(
      Transport transport,
      List<URI> servers,
      Duration timeout,
      OptionalLong begunNanos,
      Regions regions) {
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("a client needs at least one server");
    }
    this.transport = transport;
    this.servers = List.copyOf(servers);
    this.timeout = timeout;
    this.begunNanos = begunNanos;
    this.regions = regions;
    rollCall = new RollCall(transport, this.servers, regions);
  }

  /**
   * A client whose requests all count their age from now. It is for one piece of work, such as a
   * sign-in and then an unlock, where a wait for the first makes the second late.
   */
  public Client beginningNow() {
    return new Client(transport, servers, timeout, OptionalLong.of(System.nanoTime()), regions);
  }

  /** A client that starts from what an earlier one learnt, and adds to it. */
  public Client knowing(Regions known) {
    return new Client(transport, servers, timeout, begunNanos, known);
  }

  public static String newRequestId() {
    return UUID.randomUUID().toString();
  }

  public CompletableFuture<SignInReply> signIn(SignInRequest request) {
    Request post = aged(post("/v1/sign-ins", null, request));
    return rounds(
        () -> Round.inTurn(inOrder(), regions, it -> rollCall.sendWhileItLives(it, post)),
        SignInReply.class,
        _ -> {},
        timeout.toMillis());
  }

  public CompletableFuture<Sso.AttemptReply> beginSso(String redirectUri) {
    return call(
        toTheProvider("/v1/sso/attempts", new Sso.AttemptRequest(redirectUri)),
        Sso.AttemptReply.class);
  }

  /** A server that failed may have spent the code, so the next one's refusal says nothing. */
  public CompletableFuture<Sso.ProofReply> proveSso(String attempt, String response) {
    Request request = toTheProvider("/v1/sso/proofs", new Sso.ProofRequest(attempt, response));
    var doubt = new AtomicReference<@Nullable RuntimeException>();
    Consumer<RuntimeException> noteDoubt =
        failure -> {
          if (failure instanceof ProblemException told
              && told.problem().code().equals("no_provider")) {
            doubt.compareAndSet(null, failure);
          }
        };
    return rounds(inTurn(request), Sso.ProofReply.class, noteDoubt, timeout.toMillis())
        .exceptionallyCompose(failure -> failedFuture(requireNonNullElse(doubt.get(), failure)));
  }

  private Request toTheProvider(String path, Object body) {
    return new Request(path, null, Json.write(body), timeout.plus(PROVIDER_WAITS));
  }

  public CompletableFuture<TokenReply> mint(String credential, String device) {
    return rounds(
        () ->
            new MintRound(
                rollCall,
                regions,
                inOrder(),
                device,
                body -> aged(post("/v1/tokens", credential, body))),
        TokenReply.class,
        _ -> {},
        timeout.toMillis());
  }

  /** It tells no age: it changes nothing, and only a caller who still waits gets the invitation. */
  public CompletableFuture<InvitationReply> invite(String credential, String user) {
    Request request = post("/v1/invitations", credential, new InvitationRequest(user));
    return call(request.begunAt(OptionalLong.empty()), InvitationReply.class);
  }

  /** Fails unless the invitation can be used now. */
  public CompletableFuture<InvitationReply> invitation(String invitation) {
    return call(get("/v1/invitation", invitation), InvitationReply.class);
  }

  public CompletableFuture<StatusReply> status() {
    return call(get("/v1/status", null), StatusReply.class);
  }

  public CompletableFuture<ClusterReply> cluster(String credential) {
    return call(get("/v1/cluster", credential), ClusterReply.class);
  }

  public CompletableFuture<ClusterReply> clusterWithShortSecrets(String credential) {
    return call(get("/v1/cluster?count=short_secrets", credential), ClusterReply.class);
  }

  public CompletableFuture<LocksReply> locks(String credential, SubjectKind subject, String name) {
    String path = "/v1/locks?" + subject.field() + "=" + URLEncoder.encode(name, UTF_8);
    return call(get(path, credential), LocksReply.class);
  }

  /** One page. {@code after} is null, or the {@code next} of the page before. */
  public CompletableFuture<LoginsReply> logins(
      String credential, LoginsQuery query, @Nullable String after, int limit) {
    String path =
        "/v1/logins?limit="
            + limit
            + parameter("index", query.index())
            + parameter("unstoppable", query.unstoppable())
            + parameter("principal", query.principal())
            + parameter("device", query.device())
            + parameter("after", after);
    return call(get(path, credential), LoginsReply.class);
  }

  /** One page of the caller's own logins. */
  public CompletableFuture<LoginsReply> ownLogins(String credential, @Nullable String after) {
    String path = "/v1/own-logins?limit=" + LoginsQuery.MAX_LIMIT + parameter("after", after);
    return call(get(path, credential), LoginsReply.class);
  }

  /** One page. {@code after} is null, or the {@code next} of the page before. */
  public CompletableFuture<AuditReply> audit(
      String credential, AuditQuery query, @Nullable String after, int limit) {
    String path =
        "/v1/audit?limit="
            + limit
            + parameter("user", query.user())
            + parameter("device", query.device())
            + parameter("event", query.event())
            + parameter("command", query.command())
            + parameter("outcome", query.outcome())
            + parameter("since", query.since())
            + parameter("until", query.until())
            + parameter("after", after);
    return call(new Request(path, credential, null, timeout.plus(SEARCH_WAITS)), AuditReply.class);
  }

  /**
   * One page of {@code principals}, {@code devices} or another list of records, of {@code locked}
   * or of {@code access}.
   *
   * @param query the parameters that {@code docs/openapi.yaml} gives for the list
   * @param after null, or the {@code next} of the page before
   */
  public CompletableFuture<ListReply> list(
      String credential,
      String list,
      Map<String, String> query,
      @Nullable String after,
      int limit) {
    var path = new StringBuilder("/v1/" + list + "?limit=" + limit + parameter("after", after));
    query.forEach((name, value) -> path.append(parameter(name, value)));
    return call(get(path.toString(), credential), ListReply.class);
  }

  public CompletableFuture<WhoamiReply> whoami(String credential) {
    return call(get("/v1/whoami", credential), WhoamiReply.class);
  }

  public CompletableFuture<RequestsReply> requests(String credential) {
    return call(get("/v1/requests", credential), RequestsReply.class);
  }

  /** The one entry of the reply's diff has the request's id for its name. */
  public CompletableFuture<ChangeReply> requestRole(String credential, RoleRequest request) {
    return change(post("/v1/role-requests", credential, request));
  }

  public CompletableFuture<ChangeReply> approve(String credential, DecisionRequest request) {
    return change(post("/v1/approvals", credential, request));
  }

  public CompletableFuture<ChangeReply> deny(String credential, DecisionRequest request) {
    return change(post("/v1/denials", credential, request));
  }

  public CompletableFuture<RetiredNamesReply> retiredNames(String credential) {
    return call(get("/v1/retired-names", credential), RetiredNamesReply.class);
  }

  public CompletableFuture<ChangeReply> closeNames(String credential, CloseNamesRequest request) {
    return change(post("/v1/closed-names", credential, request));
  }

  public CompletableFuture<LineSpec> closeLine(String credential, CloseRequest request) {
    return call(post("/v1/closed-lines", credential, request), LineSpec.class);
  }

  /**
   * A server of 0.3.0 knows no arguments. It judges a program's words joined, so it is sent those.
   */
  public CompletableFuture<ExplainReply> explain(String credential, ExplainRequest request) {
    return call(post("/v1/explanations", credential, request), ExplainReply.class)
        .exceptionallyCompose(
            failure ->
                request.arguments() != null
                        && unwrap(failure) instanceof ProblemException told
                        && told.problem().detail().contains("The fields are command, device, user.")
                    ? explain(
                        credential,
                        new ExplainRequest(request.user(), request.device(), request.command()))
                    : failedFuture(failure));
  }

  public CompletableFuture<ChangeReply> enrol(String invitation, EnrolmentRequest request) {
    return change(post("/v1/enrolments", invitation, request));
  }

  public CompletableFuture<ChangeReply> mark(String credential, MarksRequest request) {
    return change(post("/v1/marks", credential, request));
  }

  /** Locks in the region of the server that answers. A job's key will do for the credential. */
  public CompletableFuture<ChangeReply> lockHere(String credential, MarksRequest request) {
    return change(post("/v1/local-marks", credential, request));
  }

  /** A job's key will do for the credential. */
  public CompletableFuture<LocalLocksReply> localLocks(String credential) {
    return call(get("/v1/local-locks", credential), LocalLocksReply.class);
  }

  public CompletableFuture<ChangeReply> apply(String credential, ChangesRequest request) {
    return change(new Request("/v1/changes", credential, Json.write(request), BULK_TIMEOUT));
  }

  /** A dry run that also judges the recorded commands of a period, such as {@code 24h}. */
  public CompletableFuture<ChangeReply> replay(
      String credential, ChangesRequest request, String period) {
    String path = "/v1/changes?against=" + URLEncoder.encode(period, UTF_8);
    return change(new Request(path, credential, Json.write(request), REPLAY_TIMEOUT));
  }

  public CompletableFuture<ChangeReply> revert(String credential, RevertRequest request) {
    return change(new Request("/v1/reverts", credential, Json.write(request), BULK_TIMEOUT));
  }

  public CompletableFuture<ChangeReply> sync(String credential, SyncRequest request) {
    return change(new Request("/v1/syncs", credential, Json.write(request), BULK_TIMEOUT));
  }

  public CompletableFuture<ChangeReply> reseal(String credential, ResealRequest request) {
    return change(new Request("/v1/reseals", credential, Json.write(request), BULK_TIMEOUT));
  }

  /** Commits the feature level of the server that answers. It is safe to repeat. */
  public CompletableFuture<LevelReply> upgrade(String credential, UpgradeRequest request) {
    return call(
        new Request("/v1/upgrades", credential, Json.write(request), BULK_TIMEOUT),
        LevelReply.class);
  }

  /** The server that answers holds it until no piece has been asked for in a minute. */
  public CompletableFuture<BackupReply> beginBackup(String credential) {
    return call(post("/v1/backups", credential, Map.of()), BackupReply.class);
  }

  public CompletableFuture<BackupReply.Piece> backupPiece(String credential, String id, int piece) {
    String path = "/v1/backup-pieces?piece=" + piece + parameter("backup", id);
    return call(get(path, credential), BackupReply.Piece.class);
  }

  /** Adds shards to a region once their members are up. Repeat it to see how far that has got. */
  public CompletableFuture<GrowthReply> grow(String credential, GrowthRequest request) {
    return call(
        new Request("/v1/growths", credential, Json.write(request), BULK_TIMEOUT),
        GrowthReply.class);
  }

  /** Gives a region's devices another home, or takes them back. It may be repeated. */
  public CompletableFuture<DrainReply> drain(String credential, DrainRequest request) {
    return call(
        new Request("/v1/drains", credential, Json.write(request), BULK_TIMEOUT), DrainReply.class);
  }

  /** Where a region's devices have their home, and how far they have moved. */
  public CompletableFuture<DrainReply> drainOf(String credential, String region) {
    return drainOf(credential, region, 0);
  }

  /** The same, from a server that knows of the order with this {@link DrainReply#version}. */
  CompletableFuture<DrainReply> drainOf(String credential, String region, long version) {
    String query = URLEncoder.encode(region, UTF_8) + (version == 0 ? "" : "&version=" + version);
    return call(get("/v1/homes?region=" + query, credential), DrainReply.class);
  }

  private Request get(String path, @Nullable String credential) {
    return new Request(path, credential, null, timeout);
  }

  private Request post(String path, @Nullable String credential, Object body) {
    return new Request(path, credential, Json.write(body), timeout);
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
    return rounds(inTurn(request), ChangeReply.class, noteDoubt, timeout.toMillis())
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

  private static String parameter(String name, @Nullable Object value) {
    return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value.toString(), UTF_8);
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
    return rounds(inTurn(request), reply, _ -> {}, timeout.toMillis());
  }

  private Supplier<Round> inTurn(Request request) {
    return () -> Round.inTurn(inOrder(), regions, it -> rollCall.send(it, aged(request)));
  }

  private Request aged(Request request) {
    return begunNanos.isPresent() && request.begunNanos().isPresent()
        ? request.begunAt(begunNanos)
        : request;
  }

  private List<URI> inOrder() {
    var order = new ArrayList<>(servers);
    Collections.rotate(order, -preferred);
    return regions.silentLast(order);
  }

  /**
   * Each wait is up to half as long again as was asked, so that a crowd does not return at once.
   */
  private <T> CompletableFuture<T> rounds(
      Supplier<Round> rounds, Class<T> reply, Consumer<RuntimeException> onFailure, long leftMs) {
    long startNs = System.nanoTime();
    Round round = rounds.get();
    return round
        .next(null)
        .thenCompose(first -> attempt(round, first.orElseThrow(), reply, false, onFailure))
        .exceptionallyCompose(
            thrown -> {
              long askedMs = 1000L * waitAskedS(unwrap(thrown));
              long waitMs = askedMs + ThreadLocalRandom.current().nextLong(askedMs / 2 + 1);
              long thenLeftMs = leftMs - NANOSECONDS.toMillis(System.nanoTime() - startNs) - waitMs;
              return askedMs == 0 || thenLeftMs <= 0
                  ? failedFuture(thrown)
                  : completedFuture(rounds)
                      .thenComposeAsync(
                          same -> rounds(same, reply, onFailure, thenLeftMs),
                          delayedExecutor(waitMs, MILLISECONDS));
            });
  }

  /**
   * @param secondOpinion whether a cut server has refused it. That one is well, so later requests
   *     leave it only for one that decides
   */
  private <T> CompletableFuture<T> attempt(
      Round round,
      Round.Try sent,
      Class<T> reply,
      boolean secondOpinion,
      Consumer<RuntimeException> onFailure) {
    int server = servers.indexOf(sent.server());
    return sent.response()
        .thenApply(response -> read(sent.server(), response, reply))
        .whenComplete(
            (_, thrown) -> {
              if (secondOpinion && (thrown == null || isAVerdict(unwrap(thrown)))) {
                preferred = server;
              }
            })
        .exceptionallyCompose(
            thrown -> {
              RuntimeException failure = unwrap(thrown);
              onFailure.accept(failure);
              if (isAVerdict(failure)) {
                return failedFuture(failure);
              }
              boolean stays = secondOpinion || isFromACut(failure);
              if (!stays) {
                preferred = (server + 1) % servers.size();
              }
              return round
                  .next(failure)
                  .thenCompose(
                      next ->
                          attempt(round, next.orElseThrow(() -> failure), reply, stays, onFailure))
                  .exceptionallyCompose(later -> failedFuture(moreTelling(failure, unwrap(later))));
            });
  }

  private static boolean isAVerdict(RuntimeException failure) {
    return !anotherServerMayDo(failure) && !isFromACut(failure) && !isForeign(failure);
  }

  private static boolean isForeign(RuntimeException failure) {
    return failure instanceof ProblemException told && told.problem().code().equals(FOREIGN_REPLY);
  }

  private static boolean isFromACut(RuntimeException failure) {
    return failure instanceof ProblemException told && Boolean.TRUE.equals(told.problem().cut());
  }

  private static RuntimeException moreTelling(RuntimeException earlier, RuntimeException later) {
    return weightOf(earlier) > weightOf(later) ? earlier : later;
  }

  /**
   * A verdict says most, then a wait that may end in one, then a region's word on its own cut, then
   * any other reason, then silence.
   */
  private static int weightOf(RuntimeException failure) {
    if (isAVerdict(failure)) {
      return 4;
    }
    if (waitAskedS(failure) > 0) {
      return 3;
    }
    if (failure instanceof ProblemException told
        && told.problem().code().equals(Refusal.OTHER_REGION.code())) {
      return -1; // Even the silence of an emergency's own region says more.
    }
    if (isFromACut(failure) || isPastTheCeiling(failure)) {
      return 2;
    }
    return failure instanceof NoAnswerException ? 0 : 1;
  }

  public static boolean isPastTheCeiling(RuntimeException failure) {
    return failure instanceof ProblemException told
        && told.problem().code().equals(Refusal.STALE.code());
  }

  /** A server with no time for a handshake has no way to name a wait. */
  private static int waitAskedS(RuntimeException failure) {
    return switch (failure) {
      case ProblemException told -> told.retryAfterS();
      case NoAnswerException silence when silence.turnedAway() -> 1;
      default -> 0;
    };
  }

  /** A proxy in front of the servers may answer in words of its own, whatever the status. */
  static <T> T read(URI server, Response response, Class<T> reply) {
    int status = response.status();
    if (status == 200) {
      return parse(response, reply)
          .orElseThrow(() -> new NoAnswerException(server, true, "the reply is not this API's"));
    }
    String title = "HTTP status " + status;
    throw new ProblemException(
        parse(response, Problem.class)
            .filter(problem -> problem.status() == status)
            .orElse(new Problem(title, status, FOREIGN_REPLY, title, null, null)),
        response.retryAfterS());
  }

  private static <T> Optional<T> parse(Response response, Class<T> shape) {
    try {
      return Optional.ofNullable(Json.readReply(response.body(), shape));
    } catch (JacksonException e) {
      return Optional.empty();
    }
  }

  /** The exception that a future of this client failed with. */
  public static RuntimeException unwrap(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof RuntimeException failure ? failure : new CompletionException(cause);
  }
}
