package latchkey.tacacs;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a permit from covering a mandatory argument that nobody judged (RFC 8907 §6.1).
 *
 * <p>PASS_ADD would grant all of the request, even an {@code autocmd=} or a {@code priv-lvl=}. FAIL
 * would shut out a device that only adds a word of its own. PASS_REPL grants what the reply lists.
 */
final class MandatoryArguments {
  /** The first three decide. The others describe the request, and ask for nothing. */
  private static final String[] HANDLED = {"cmd-arg", "cmd", "service", "protocol", "task_id"};

  private MandatoryArguments() {}

  static CompletableFuture<AuthorizationReply> authorize(Request request, Client client) {
    if (!request.requiresMoreThan(HANDLED)) {
      return client.authorize(request);
    }
    List<String> handled = request.named(HANDLED);
    return client.authorize(request).thenApply(reply -> narrowed(reply, handled));
  }

  /** What a request waited for may have come, though its own decision is far back in a queue. */
  static AuthorizationReply atTheDeadline(Request request, Client client) {
    AuthorizationReply permit = client.promptPermit(request);
    if (permit == null) {
      return client.outOfTime();
    }
    return request.requiresMoreThan(HANDLED) ? narrowed(permit, request.named(HANDLED)) : permit;
  }

  private static AuthorizationReply narrowed(AuthorizationReply reply, List<String> handled) {
    if (reply.status() != AuthorizationReply.Status.PASS_ADD) {
      return reply;
    }
    Stream<String> granted = Stream.concat(handled.stream(), reply.arguments().all().stream());
    return new AuthorizationReply(
        AuthorizationReply.Status.PASS_REPLACE, new Arguments(granted.toList()), reply.message());
  }
}
