package latchkey.drill.load.client;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import latchkey.api.ChangeReply;
import latchkey.api.Json;
import latchkey.api.Problem;
import latchkey.api.SignInReply;
import latchkey.api.TokenReply;
import latchkey.client.Client;
import latchkey.client.NoAnswerException;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Clock;
import latchkey.model.names.LoginName;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * What one HTTPS request came to, in the history's terms.
 *
 * @param waitUs how long its {@code Retry-After} asks the client to wait
 */
public record Heard<T>(Answer answer, int status, String reason, @Nullable T reply, long waitUs) {
  /** An outcome that asks for no wait. */
  Heard(Answer answer, int status, String reason, @Nullable T reply) {
    this(answer, status, reason, reply, 0);
  }

  public static <T> Heard<T> from(Response response, Class<T> shape) {
    int status = response.status();
    try {
      if (status == 200) {
        return new Heard<>(Answer.YES, status, "", Json.readReply(response.body(), shape));
      }
      String code = String.valueOf(Json.readReply(response.body(), Problem.class).code());
      Answer answer =
          switch (status) {
            case 429, 503 -> Answer.UNAVAILABLE;
            case 504 -> Answer.UNKNOWN;
            default -> status / 100 == 4 ? Answer.NO : Answer.MALFORMED;
          };
      return new Heard<>(answer, status, code, null, response.retryAfterS() * Clock.SECOND);
    } catch (JacksonException e) {
      return new Heard<>(Answer.MALFORMED, status, "not the API's JSON", null);
    }
  }

  public static <T> Heard<T> nothing(Throwable failure, Request request, long tookUs) {
    RuntimeException cause = Client.unwrap(failure);
    if (!(cause instanceof NoAnswerException silence)) {
      throw cause;
    }
    boolean late = tookUs >= MICROSECONDS.convert(request.timeout());
    Answer answer = late ? Answer.TIMEOUT : silence.sent() ? Answer.BROKEN : Answer.UNREACHED;
    return new Heard<>(answer, 0, "", null);
  }

  /** Other sign-ins' tokens would be refused under such a name. A stand-in's has no other. */
  Heard<T> checkingItsStandingName() {
    return reply instanceof TokenReply token
            && token.standIn() == null
            && LoginName.parse(requireNonNullElse(token.standingUser(), "")).isOfASignIn()
        ? new Heard<>(Answer.MALFORMED, status, "standing_user is a sign-in's name", null)
        : this;
  }

  String id() {
    return switch (reply) {
      case SignInReply signIn -> signIn.id();
      case TokenReply token -> token.id();
      case null, default -> "";
    };
  }

  long index() {
    return reply instanceof ChangeReply change && change.index() != null ? change.index() : 0;
  }
}
