package latchkey.drill;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Work that blocks, on threads that do not keep a failed drill alive. */
final class Background {
  private Background() {}

  static <T> CompletableFuture<T> start(Callable<T> work) {
    var result = new CompletableFuture<T>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                result.complete(work.call());
              } catch (ExecutionException e) {
                result.completeExceptionally(e.getCause());
              } catch (Exception e) {
                result.completeExceptionally(e);
              }
            });
    return result;
  }
}
