package latchkey.server.api;

import java.util.List;
import latchkey.api.ExplainRequest;
import latchkey.feed.View;
import latchkey.model.Account;
import latchkey.model.Names;
import latchkey.model.Need;
import latchkey.model.Refusal;
import latchkey.model.Refused;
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
              broker.signIns().authenticate(call.bearer(), Need.READ);
              return BODY_BYTES;
            },
            call ->
                broker
                    .signIns()
                    .judge(call.bearer(), Need.READ)
                    .thenApplyAsync(_ -> explain(call))));
  }

  private Reply explain(Call call) {
    ExplainRequest request = Bodies.read(call.body(), ExplainRequest.class);
    View view = broker.view();
    String user = Names.principal(Specs.required(request.user(), "user"));
    Account account = view.estate().accounts().get(user);
    if (account == null) {
      throw new Refused(Refusal.UNKNOWN_SUBJECT, "There is no principal " + user + ".");
    }
    var explanation =
        new Explanation(view, account.principal(), Specs.knownDevice(view, request.device()));
    return Bodies.reply(explanation.of(Specs.required(request.command(), "command")));
  }
}
