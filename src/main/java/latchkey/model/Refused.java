package latchkey.model;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A refusal on its way to the caller. The message is fit to show, and holds no secret. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;

  public Refused(Refusal refusal) {
    this(refusal, refusal.message());
  }

  public Refused(Refusal refusal, String message) {
    super(message, null, false, false);
    this.refusal = refusal;
  }

  public static Refused invalid(String message) {
    return new Refused(Refusal.INVALID, message);
  }

  /** The refusal that a future failed with, or null if it failed for another reason. */
  public static @Nullable Refused in(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof Refused refused ? refused : null;
  }

  public Refusal refusal() {
    return refusal;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
