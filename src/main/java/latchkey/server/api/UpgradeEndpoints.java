package latchkey.server.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.api.LevelReply;
import latchkey.api.UpgradeRequest;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.wire.Level;

/** Lets an admin commit this server's feature level. */
record UpgradeEndpoints(Broker broker) {
  List<Endpoint> all() {
    return List.of(
        Endpoint.post(
            "/v1/upgrades",
            call -> {
              broker.signIns().admitAdmin(call.bearer(), "upgrade", call.source());
              return Bodies.SMALL_BYTES;
            },
            call -> CompletableFuture.completedFuture(call).thenComposeAsync(this::upgrade)));
  }

  private CompletableFuture<Reply> upgrade(Call call) {
    boolean dryRun = Bodies.read(call.body(), UpgradeRequest.class).dryRun();
    return broker
        .signIns()
        .judgeAdmin(call.bearer(), "upgrade", call.source())
        .thenCompose(
            by ->
                dryRun
                    ? broker.upgrades().check().thenApply(_ -> broker.view().level())
                    : broker.upgrades().commit(by, call.source()).thenApply(_ -> Level.NEWEST))
        .thenApplyAsync(level -> Bodies.reply(new LevelReply(level, Level.NEWEST)));
  }
}
