package latchkey.lab.demo;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import latchkey.api.ChangeReply;
import latchkey.client.Client;
import latchkey.client.ProblemException;
import latchkey.model.Refusal;

/**
 * What a client or a device was told, with the reason: a denial for the wrong one proves nothing.
 *
 * @param decided false if asking again may give another answer
 */
public record Answer(String word, boolean decided) {
  public static final Answer YES = new Answer("yes", true);

  static Answer no(Refusal reason) {
    return new Answer("no (" + reason.code() + ")", !reason.undecided());
  }

  static Answer none(Exception failure) {
    return new Answer("nothing (" + failure.getMessage() + ")", false);
  }

  /** A device is given the reason only in words. */
  static Answer saying(String message) {
    return Arrays.stream(Refusal.values())
        .filter(reason -> message.contains(reason.message()))
        .map(Answer::no)
        .findFirst()
        .orElse(new Answer("no (" + message + ")", true));
  }

  /** Waits for an API call, and hands on what a yes brings. */
  public static <T> Answer to(CompletableFuture<T> call, Consumer<T> keep) {
    return call.thenAccept(keep).thenApply(_ -> YES).exceptionally(Answer::from).join();
  }

  static Answer toChange(CompletableFuture<ChangeReply> call) {
    return switch (call.join().outcome()) {
      case SAVED -> YES;
      case REFUSED -> no(Refusal.NO_MAJORITY);
      default -> no(Refusal.UNKNOWN_OUTCOME);
    };
  }

  private static Answer from(Throwable thrown) {
    RuntimeException failure = Client.unwrap(thrown);
    return failure instanceof ProblemException refused
        ? new Answer("no (" + refused.problem().code() + ")", refused.problem().status() < 500)
        : none(failure);
  }
}
