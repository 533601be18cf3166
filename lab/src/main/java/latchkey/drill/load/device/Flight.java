package latchkey.drill.load.device;

import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.model.Refusal;

/** One exchange from its first byte to its end, which comes exactly once. */
final class Flight {
  private static final Map<String, String> CODES =
      Stream.of(Refusal.values()).collect(Collectors.toMap(Refusal::message, Refusal::code));

  final long deadlineUs;

  /** Whether the device must reply to what the server says next. */
  boolean awaitsPrompt;

  private final Set<Flight> inFlight;
  private final BiConsumer<Answer, String> then;
  private Runnable hangUp = () -> {};

  Flight(Set<Flight> inFlight, long deadlineUs, BiConsumer<Answer, String> then) {
    this.inFlight = inFlight;
    this.deadlineUs = deadlineUs;
    this.then = then;
    inFlight.add(this);
  }

  /** Sets what frees the exchange's socket, or its place on one. */
  void onEnd(Runnable hangUp) {
    this.hangUp = hangUp;
  }

  void end(Answer answer, String message) {
    if (inFlight.remove(this)) {
      then.accept(answer, message.isEmpty() ? "" : CODES.getOrDefault(message, message));
      hangUp.run();
    }
  }
}
