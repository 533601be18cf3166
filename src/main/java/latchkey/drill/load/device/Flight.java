package latchkey.drill.load.device;

import java.util.Map;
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
  private final Network network;
  private final BiConsumer<Answer, String> then;
  private Runnable hangUp = () -> {};
  private boolean awaitsPrompt;

  Flight(Network network, long deadlineUs, BiConsumer<Answer, String> then) {
    this.network = network;
    this.deadlineUs = deadlineUs;
    this.then = then;
  }

  /** Sets what frees the exchange's socket, or its place on one. */
  void onEnd(Runnable hangUp) {
    this.hangUp = hangUp;
  }

  /** Says whether the device must reply to what the server says next. */
  void awaitPrompt(boolean awaits) {
    if (awaits != awaitsPrompt) {
      awaitsPrompt = awaits;
      network.countPrompts(awaits ? 1 : -1);
    }
  }

  void end(Answer answer, String message) {
    if (network.forget(this)) {
      awaitPrompt(false);
      then.accept(answer, message.isEmpty() ? "" : CODES.getOrDefault(message, message));
      hangUp.run();
    }
  }
}
