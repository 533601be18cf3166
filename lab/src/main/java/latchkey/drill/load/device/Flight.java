package latchkey.drill.load.device;

import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;

/** One exchange from its first byte to its end, which comes exactly once. */
final class Flight {
  private static final Map<String, String> CODES =
      Stream.of(Refusal.values()).collect(Collectors.toMap(Refusal::message, Refusal::code));

  final long deadlineUs;

  /** Whether the device must reply to what the server says next. */
  boolean awaitsPrompt;

  /** Null once it has ended. */
  private @Nullable BiConsumer<Answer, String> then;

  private Runnable hangUp = () -> {};

  Flight(long deadlineUs, BiConsumer<Answer, String> then) {
    this.deadlineUs = deadlineUs;
    this.then = then;
  }

  boolean hasEnded() {
    return then == null;
  }

  /** Sets what frees the exchange's socket, or its place on one. */
  void onEnd(Runnable hangUp) {
    this.hangUp = hangUp;
  }

  void end(Answer answer, String message) {
    BiConsumer<Answer, String> listener = then;
    if (listener != null) {
      then = null;
      listener.accept(answer, message.isEmpty() ? "" : CODES.getOrDefault(message, message));
      hangUp.run();
    }
  }
}
