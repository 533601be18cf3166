package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import latchkey.api.ChangeReply;
import latchkey.api.Json;
import latchkey.api.Outcome;
import latchkey.api.ShapeErrors;
import latchkey.model.Refused;
import latchkey.server.Arrival;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Rejection;
import latchkey.server.api.http.Reply;
import tools.jackson.core.JacksonException;

/**
 * Reads and writes the endpoints' bodies. The first use of data binding is slow, so {@link #read}
 * and {@link #reply} belong neither on the broker's loop nor on a connection's thread.
 */
final class Bodies {
  /** What any caller may send. */
  static final int SMALL_BYTES = 8 << 10;

  private Bodies() {}

  static <T> T read(InputStream body, Class<T> shape) {
    try {
      return Specs.required(Json.readRequest(body, shape), "the body");
    } catch (JacksonException e) {
      throw Refused.invalid(ShapeErrors.describe(e));
    }
  }

  static Arrival arrival(Call call, Broker broker) {
    return broker.arrivals().of(call.waitedMs(), call::wasHeldUp);
  }

  static Reply reply(Object value) {
    return Reply.json(Json.write(value));
  }

  /** The reply to a change, which names its outcome even when it failed. */
  static CompletableFuture<Reply> replyToChange(CompletableFuture<ChangeReply> change) {
    return change
        .thenCompose(Bodies::written)
        .exceptionallyCompose(
            failure -> {
              Refused refused = Refused.in(failure);
              return failedFuture(refused == null ? failure : withOutcome(refused));
            });
  }

  /**
   * The news that a change is saved comes on the audit log's loop, and a whole inventory's diff
   * takes seconds to write. It gets a thread of its own, since a queue could refuse it or make it
   * wait behind another change.
   */
  private static CompletableFuture<Reply> written(ChangeReply change) {
    return change.outcome() == Outcome.SAVED && change.diff() != null
        ? supplyAsync(() -> reply(change), Thread.ofPlatform().daemon().name("api-diff")::start)
        : completedFuture(reply(change));
  }

  /** Only a 503 is sure that the change never left this server. */
  static Rejection withOutcome(Refused refused) {
    int status = refused.refusal().httpStatus();
    return Rejection.of(
        refused, status == 503 ? Outcome.REFUSED : status >= 500 ? Outcome.UNKNOWN : null);
  }
}
