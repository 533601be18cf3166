package latchkey.server.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.credentials.SshSignature;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;
import latchkey.server.signin.EmergencySignIns;
import latchkey.server.signin.Extensions;
import tools.jackson.core.JsonGenerator;

/** The sign-in by SSH key inside a cut, and the extension past the ceiling. */
record EmergencyEndpoints(Broker broker) {
  private static final List<String> SIGN_IN_FIELDS =
      List.of("user", "challenge", "signature", "password");

  List<Endpoint> all() {
    return List.of(
        Endpoint.post("/v1/emergency/challenges", _ -> Bodies.SMALL_BYTES, this::challenge),
        Endpoint.post("/v1/emergency/sign-ins", _ -> Bodies.SMALL_BYTES, this::signIn),
        Endpoint.post("/v1/emergency/extensions", _ -> Bodies.SMALL_BYTES, this::extend));
  }

  private CompletableFuture<Reply> challenge(Call call) {
    String user = StreamedJson.strings(call.body(), List.of("user")).get("user");
    return broker
        .identities()
        .emergencySignIns()
        .challenge(Specs.required(user, "user"))
        .thenApply(
            challenge ->
                Reply.json(
                    StreamedJson.object(
                        json -> {
                          json.writeStringProperty("challenge", challenge);
                          json.writeStringProperty("namespace", EmergencySignIns.NAMESPACE);
                          json.writeStringProperty("region", broker.region());
                        })));
  }

  private CompletableFuture<Reply> extend(Call call) {
    String credential = call.bearer();
    Map<String, String> fields =
        StreamedJson.strings(call.body(), List.of("request_id", "duration", "reason"));
    return broker
        .identities()
        .extensions()
        .ask(
            credential,
            Specs.requestId(fields.get("request_id")),
            Settings.parseDuration(Specs.required(fields.get("duration"), "duration")).toMillis(),
            Specs.reason(fields.get("reason")),
            call.source())
        .thenApply(answer -> Reply.json(StreamedJson.object(json -> write(answer, json))));
  }

  private void write(Extensions.Answer answer, JsonGenerator json) {
    json.writeStringProperty("state", answer.word());
    json.writeStringProperty("region", broker.region());
    json.writeArrayPropertyStart("people");
    answer.people().forEach(json::writeString);
    json.writeEndArray();
    json.writeStringProperty("until", Instant.ofEpochMilli(answer.untilMs()).toString());
  }

  private CompletableFuture<Reply> signIn(Call call) {
    Map<String, String> fields = StreamedJson.strings(call.body(), SIGN_IN_FIELDS);
    SshSignature signature =
        SshSignature.parse(Specs.required(fields.get("signature"), "signature"))
            .orElseThrow(() -> Refused.invalid("'signature' is what ssh-keygen -Y sign prints."));
    return broker
        .identities()
        .emergencySignIns()
        .signIn(
            Specs.required(fields.get("user"), "user"),
            Specs.required(fields.get("challenge"), "challenge"),
            signature,
            fields.getOrDefault("password", ""),
            call.source())
        .thenApply(signedIn -> CredentialEndpoints.reply(signedIn, false));
  }
}
