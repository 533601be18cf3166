package latchkey.link;

import java.util.concurrent.CompletableFuture;

/** Answers other processes' requests. */
public interface Service {
  /**
   * Called on the process's loop, and must not block. If this throws, or the result fails, the
   * caller gets a {@link LinkException}.
   */
  CompletableFuture<byte[]> handle(Identity caller, byte[] request);

  /** One of this caller's connections has closed. Called on the process's loop. */
  default void left(Identity caller) {}
}
