package latchkey.server.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.feed.Knowledge;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Minted;
import latchkey.model.policy.Need;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;

/** The small questions by which the console keeps what it shows true. */
record ConsoleLookUps(Broker broker) {
  record TokenQuestion(String token) {}

  /** Each is a name or an address. */
  record DevicesQuestion(List<String> devices) {}

  private static final int MOST_DEVICES = 20;

  List<Endpoint> all() {
    return List.of(
        Endpoint.post("/console/token", this::admit, this::token),
        Endpoint.post("/console/devices", this::admit, this::devices));
  }

  private int admit(Call call) {
    broker.bearers().authenticate(call.bearer(), Need.SIGNED_IN);
    return Bodies.SMALL_BYTES;
  }

  /** Why the caller's token no longer works, or nothing while it does. */
  private CompletableFuture<Reply> token(Call call) {
    String text = Specs.required(Bodies.read(call.body(), TokenQuestion.class).token(), "token");
    Token token =
        Token.parse(text)
            .filter(it -> !it.isAServices())
            .filter(it -> broker.layout().has(it.shard()))
            .orElseThrow(() -> Refused.invalid("That is no token of this cluster's."));
    return broker
        .bearers()
        .judge(call.bearer())
        .thenCompose(
            by ->
                broker
                    .logins()
                    .unspent(token)
                    .thenApply(
                        found ->
                            found
                                .filter(it -> it.signIn().principal().equals(by.principal()))
                                .map(this::against)
                                .orElse("The token has been used.")))
        .thenApply(ended -> Bodies.reply(Map.of("ended", ended)));
  }

  private String against(Minted token) {
    Knowledge known = broker.knowledge();
    Refusal refusal = known.localLocks().against(token.signIn().principal(), token.device());
    if (refusal == null) {
      refusal = known.forLogins().against(token, Occasion.at(broker.timeMs()));
    }
    return switch (refusal) {
      case null -> "";
      case NO_ROLE -> "You no longer have a role on this device.";
      case REVOKED -> "The token has been revoked.";
      default -> refusal.message();
    };
  }

  /** It tells nothing of a device that the caller may neither read nor log in to. */
  private CompletableFuture<Reply> devices(Call call) {
    List<String> asked =
        Specs.listed(Bodies.read(call.body(), DevicesQuestion.class).devices(), "devices");
    if (asked.size() > MOST_DEVICES) {
      throw Refused.invalid("Ask about at most " + MOST_DEVICES + " devices.");
    }
    return broker.bearers().judge(call.bearer()).thenApply(by -> devices(asked, by));
  }

  private Reply devices(List<String> asked, SignIn by) {
    Knowledge known = broker.knowledge();
    Estate estate = known.estate();
    boolean mayRead = known.authorityOf(by).meets(Need.READ_DEVICES);
    var now = Occasion.at(broker.timeMs());
    return Bodies.reply(
        asked.stream()
            .flatMap(it -> find(it, estate).stream())
            .map(Device::name)
            .filter(it -> mayRead || estate.privilege(by.principal(), it, now) != Policy.NO_ROLE)
            .map(
                it ->
                    Map.of(
                        "name",
                        it,
                        "locked",
                        known.lockOn(by.principal(), it) == Refusal.DEVICE_LOCKED))
            .toList());
  }

  /** A device may be named like an address, and the name then wins. */
  private static Optional<Device> find(String text, Estate estate) {
    try {
      return Optional.ofNullable(estate.devices().get(Names.fold(text)))
          .or(() -> Optional.ofNullable(estate.deviceAt(Prefix.parse(text))));
    } catch (Refused _) {
      return Optional.empty();
    }
  }
}
