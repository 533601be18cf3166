package latchkey.server.api;

import java.util.List;
import latchkey.api.ExplainRequest;
import latchkey.feed.Knowledge;
import latchkey.feed.View;
import latchkey.model.estate.Principal;
import latchkey.model.policy.Need;
import latchkey.model.policy.Occasion;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;

/** Tells whoever may read what the policy says of a command. */
record PolicyEndpoints(Broker broker) {
  /** Holds the longest command that can be permitted, with every character escaped. */
  private static final int BODY_BYTES = 64 << 10;

  List<Endpoint> all() {
    return List.of(
        Endpoint.post(
            "/v1/explanations",
            call -> {
              broker.bearers().authenticate(call.bearer(), Need.READ);
              return BODY_BYTES;
            },
            call ->
                broker
                    .bearers()
                    .judge(call.bearer(), Need.READ)
                    .thenApplyAsync(_ -> explain(call))));
  }

  private Reply explain(Call call) {
    ExplainRequest request = Bodies.read(call.body(), ExplainRequest.class);
    Knowledge known = broker.knowledge();
    View view = known.view();
    Principal user = Specs.knownPrincipal(view, Specs.required(request.user(), "user"));
    long timeMs = request.at() == null ? broker.timeMs() : GrantSpecs.timeMs(request.at(), "at");
    var explanation =
        new Explanation(
            known,
            user,
            Specs.knownDevice(view, request.device()),
            new Occasion(timeMs, request.fromAddress(), Boolean.TRUE.equals(request.emergency())));
    return Bodies.reply(
        explanation.of(
            Specs.required(request.command(), "command"),
            Specs.listed(request.arguments(), "arguments")));
  }
}
