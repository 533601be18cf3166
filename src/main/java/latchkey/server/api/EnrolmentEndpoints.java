package latchkey.server.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.api.ChangeReply;
import latchkey.api.InvitationReply;
import latchkey.api.Json;
import latchkey.api.Outcome;
import latchkey.model.Invitation;
import latchkey.server.Broker;
import latchkey.server.Enrolments;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;

/** Invitations and enrolments. Replies are bound to JSON off the loop, as the first is slow. */
final class EnrolmentEndpoints {
  private static final int MAX_BODY_BYTES = 8 << 10;
  private static final List<String> ENROLMENT_FIELDS =
      List.of("request_id", "password", "totp_secret", "code");

  private final Broker broker;

  EnrolmentEndpoints(Broker broker) {
    this.broker = broker;
  }

  List<Endpoint> all() {
    return List.of(
        new Endpoint("POST", "/v1/invitations", _ -> MAX_BODY_BYTES, this::invite),
        Endpoint.get(
            "/v1/invitation",
            call -> broker.enrolments().check(call.bearer()).thenApplyAsync(this::reply)),
        new Endpoint(
            "POST",
            "/v1/enrolments",
            _ -> MAX_BODY_BYTES,
            call -> ChangeEndpoints.answer(enrol(call))));
  }

  private CompletableFuture<Reply> invite(Call call) {
    String credential = call.bearer();
    String user = StreamedJson.strings(call.body(), List.of("user")).get("user");
    return broker
        .enrolments()
        .invite(credential, Specs.required(user, "user"), call.source())
        .thenApplyAsync(this::reply);
  }

  private CompletableFuture<ChangeReply> enrol(Call call) {
    String invitation = call.bearer();
    Map<String, String> fields = StreamedJson.strings(call.body(), ENROLMENT_FIELDS);
    var choice =
        new Enrolments.Choice(
            Specs.requestId(Specs.required(fields.get("request_id"), "request_id")),
            Specs.required(fields.get("password"), "password"),
            Specs.required(fields.get("totp_secret"), "totp_secret"),
            Specs.required(fields.get("code"), "code"));
    return broker
        .enrolments()
        .enrol(invitation, choice, call.source())
        .thenApplyAsync(saved -> new ChangeReply(Outcome.SAVED, saved.index(), null, null));
  }

  private Reply reply(Invitation invitation) {
    return Reply.json(
        Json.write(
            new InvitationReply(
                invitation.text(broker.keyring()),
                invitation.invitee().subject().id(),
                invitation.user(),
                Instant.ofEpochMilli(invitation.invitee().expiresAtMs()))));
  }
}
