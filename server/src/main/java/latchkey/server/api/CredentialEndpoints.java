package latchkey.server.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.Emergency;
import latchkey.model.credentials.SignIn;
import latchkey.server.Broker;
import latchkey.server.api.http.Browsers;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Rejection;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;
import latchkey.server.login.Mints.MintedToken;
import latchkey.server.signin.SignIns;
import latchkey.server.signin.SignIns.SignedIn;
import org.jspecify.annotations.Nullable;

/** Sign-ins and tokens: small, frequent, and handled on the connection's own thread. */
record CredentialEndpoints(Broker broker, SsoEndpoints sso) {

  private static final List<String> SIGN_IN_FIELDS =
      List.of("user", "password", "code", "request_id", "key", "proof", "place");
  private static final List<String> TOKEN_FIELDS = List.of("device", "stand_in");
  private static final List<String> TOKEN_FLAGS = List.of("stand_in");

  List<Endpoint> all() {
    return List.of(
        Endpoint.post(
            "/v1/sign-ins",
            _ -> Bodies.SMALL_BYTES,
            call -> signIn(call).thenApply(signedIn -> reply(signedIn, call.isFromConsole()))),
        Endpoint.post(
            "/v1/tokens",
            _ -> Bodies.SMALL_BYTES,
            call -> mint(call).thenApply(CredentialEndpoints::reply)));
  }

  private CompletableFuture<SignedIn> signIn(Call call) {
    Map<String, String> fields = StreamedJson.strings(call.body(), SIGN_IN_FIELDS);

    String requestId = fields.remove("request_id");
    String place = fields.remove("place");
    if (place != null && (place.isEmpty() || !fields.containsKey("key"))) {
      throw Refused.invalid("A place is any text but an empty one, and goes with a job's key.");
    }
    String proof = fields.get("proof");
    if (proof != null) {
      if (fields.size() > 1) {
        throw Refused.invalid("A proof comes with no user, password, code or key.");
      }
      return sso.required().signIn(proof, orRandom(requestId), call.source());
    }
    String key = fields.get("key");
    if (key == null) {
      return broker
          .identities()
          .signIns()
          .withCode(
              Specs.required(fields.get("user"), "user"),
              Specs.required(fields.get("password"), "password"),
              Specs.required(fields.get("code"), "code"),
              orRandom(requestId),
              call.source())
          .exceptionallyCompose(
              failure -> {
                Refused refused = Refused.in(failure);
                return CompletableFuture.failedFuture(
                    refused == null ? failure : SignIns.asTold(refused));
              });
    }
    if (fields.size() > 1) {
      throw Refused.invalid("Give either a key, or a user with a password and a code.");
    }
    return tellingOfACut(
        broker.identities().signIns().withKey(key, place == null ? "" : place, call.source()),
        Refusal.BAD_CREDENTIALS);
  }

  /** Two requests without an id must not pass for retries of each other, and share a code. */
  private static String orRandom(@Nullable String requestId) {
    return requestId == null ? UUID.randomUUID().toString() : Specs.requestId(requestId);
  }

  private CompletableFuture<MintedToken> mint(Call call) {
    String credential = call.bearer();
    Map<String, String> fields = StreamedJson.strings(call.body(), TOKEN_FIELDS, TOKEN_FLAGS);
    String device = Specs.required(fields.get("device"), "device");
    boolean standIn = Boolean.parseBoolean(fields.get("stand_in"));
    CompletableFuture<MintedToken> minted =
        broker.mints().mint(credential, device, standIn, call.source(), call.thread());
    return minted.exceptionallyCompose(failure -> retold(failure, credential, device));
  }

  /** Only its own region has a word on an emergency sign-in, and a client should go on to that. */
  private CompletableFuture<MintedToken> retold(
      Throwable failure, String credential, String device) {
    Emergency emergency =
        Refused.reasonOf(failure) == Refusal.OVERLOADED
            ? null
            : SignIn.verifyEitherKind(credential, broker.keyring())
                .map(SignIn::emergency)
                .orElse(null);
    if (emergency != null) {
      return CompletableFuture.failedFuture(
          emergency.region() == broker.layout().indexOf(broker.region())
              ? failure
              : Rejection.inACut(new Refused(Refusal.OTHER_REGION)));
    }
    return tellingOfACut(CompletableFuture.<MintedToken>failedFuture(failure), Refusal.NO_ROLE)
        .exceptionallyCompose(
            told -> CompletableFuture.failedFuture(namingTheRegion(told, device)));
  }

  /** So that the client can try that region's servers, and then ask for a stand-in. */
  private Throwable namingTheRegion(Throwable failure, String device) {
    Refused refused = Refused.in(failure);
    return refused == null || refused.refusal() != Refusal.NO_STORE
        ? failure
        : broker
            .mints()
            .otherRegionOf(device)
            .<Throwable>map(region -> Rejection.forWantOf(region, refused))
            .orElse(failure);
  }

  /** A key, a device or a grant may be newer than the view, and so may an unlock. */
  private <T> CompletableFuture<T> tellingOfACut(CompletableFuture<T> answer, Refusal ifUnknown) {
    return answer.exceptionallyCompose(
        failure -> {
          Refused refused = Refused.in(failure);
          return CompletableFuture.failedFuture(
              refused != null
                      && (refused.refusal() == ifUnknown || isASavedLock(refused.refusal()))
                      && mayLackRecords()
                  ? Rejection.inACut(refused)
                  : failure);
        });
  }

  private boolean mayLackRecords() {
    return broker.status().standing() == Standing.CUT || !broker.knowledge().isWhole();
  }

  /** No client is led around a local lock, which other regions know nothing of. */
  private boolean isASavedLock(Refusal refusal) {
    return (refusal == Refusal.LOCKED || refusal == Refusal.DEVICE_LOCKED)
        && broker.localLocking().here().all().isEmpty();
  }

  static Reply reply(SignedIn signedIn, boolean inACookie) {
    Reply reply =
        Reply.json(
            StreamedJson.object(
                json -> {
                  if (!inACookie) {
                    json.writeStringProperty("credential", signedIn.credential());
                  }
                  json.writeStringProperty("id", signedIn.signIn().subject().id());
                  json.writeStringProperty("expires_at", time(signedIn.signIn().expiresAtMs()));
                }));
    return inACookie ? Browsers.keeping(signedIn.credential(), reply) : reply;
  }

  private static Reply reply(MintedToken minted) {
    return Reply.json(
        StreamedJson.object(
            json -> {
              json.writeStringProperty("token", minted.token().text());
              json.writeStringProperty("id", minted.id());
              json.writeStringProperty("user", minted.user());
              json.writeStringProperty("expires_at", time(minted.expiresAtMs()));
              if (!minted.standingUser().isEmpty()) {
                json.writeStringProperty("standing_user", minted.standingUser());
              }
              if (!minted.standIn().isEmpty()) {
                json.writeStringProperty("stand_in", minted.standIn());
              }
            }));
  }

  private static String time(long unixMs) {
    return Instant.ofEpochMilli(unixMs).toString();
  }
}
