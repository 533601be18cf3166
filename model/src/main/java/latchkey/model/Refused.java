package latchkey.model;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A refusal on its way to the caller. The message is fit to show, and holds no secret. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;
  private final boolean unsent;

  public Refused(Refusal refusal) {
    this(refusal, refusal.message());
  }

  public Refused(Refusal refusal, String message) {
    this(refusal, message, false);
  }

  private Refused(Refusal refusal, String message, boolean unsent) {
    super(message, null, false, false);
    this.refusal = refusal;
    this.unsent = unsent;
  }

  /** For a request that has never left this process. */
  public static Refused unsent(Refusal refusal) {
    return new Refused(refusal, refusal.message(), true);
  }

  public static boolean isUnsent(@Nullable Throwable failure) {
    Refused refused = failure == null ? null : in(failure);
    return refused != null && refused.unsent;
  }

  public static Refused invalid(String message) {
    return new Refused(Refusal.INVALID, message);
  }

  /** The refusal that a future failed with, or null if it failed for another reason. */
  public static @Nullable Refused in(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof Refused refused ? refused : null;
  }

  /**
   * Why a future failed. A failure that is no refusal is a bug: it is logged, and decides nothing.
   */
  public static Refusal reasonOf(Throwable failure) {
    Refused refused = in(failure);
    if (refused == null) {
      LoggerFactory.getLogger(Refused.class).error("A request failed unexpectedly", failure);
    }
    return refused == null ? Refusal.INTERNAL : refused.refusal();
  }

  /** The same result, except that any refusal which decided nothing becomes this one. */
  public static <T> CompletableFuture<T> ifUndecided(CompletableFuture<T> result, Refusal instead) {
    return result.exceptionallyCompose(
        failure -> {
          Refused refused = in(failure);
          boolean undecided = refused != null && refused.refusal().undecided();
          return CompletableFuture.failedFuture(undecided ? new Refused(instead) : failure);
        });
  }

  public Refusal refusal() {
    return refusal;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
