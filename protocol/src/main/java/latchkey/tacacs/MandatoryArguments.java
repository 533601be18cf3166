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

  static CompletableFuture<AuthorizationReply> authorize(
      AuthorizationRequest request, int sessionId, Client client) {
    List<String> asked = request.arguments().all();
    CompletableFuture<AuthorizationReply> decision = client.authorize(request, sessionId);
    for (int i = 0; i < asked.size(); i++) {
      String argument = asked.get(i);
      if (!isHandled(argument) && isMandatory(argument)) {
        return decision.thenApply(reply -> narrowed(reply, asked));
      }
    }
    return decision;
  }

  private static AuthorizationReply narrowed(AuthorizationReply reply, List<String> asked) {
    if (reply.status() != AuthorizationReply.Status.PASS_ADD) {
      return reply;
    }
    Stream<String> granted =
        Stream.concat(
            asked.stream().filter(MandatoryArguments::isHandled), reply.arguments().all().stream());
    return new AuthorizationReply(
        AuthorizationReply.Status.PASS_REPLACE, new Arguments(granted.toList()), reply.message());
  }

  private static boolean isHandled(String argument) {
    for (String name : HANDLED) {
      if (Arguments.isNamed(argument, name)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isMandatory(String argument) {
    int equals = argument.indexOf('=');
    return equals >= 0 && argument.lastIndexOf('*', equals) < 0;
  }
}
