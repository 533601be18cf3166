package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import latchkey.model.Refusal;
import latchkey.model.Refused;

/** Limits how much work each principal has under way, so that none fills a queue. */
final class Shares {
  private final int most;
  private final Map<String, Integer> underWay = new ConcurrentHashMap<>();

  Shares(int most) {
    this.most = most;
  }

  <T> CompletableFuture<T> run(String principal, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> result =
        underWay.merge(principal, 1, Integer::sum) > most
            ? failedFuture(new Refused(Refusal.OVERLOADED))
            : completedFuture(work).thenCompose(Supplier::get);
    return result.whenComplete(
        (_, _) -> underWay.computeIfPresent(principal, (_, count) -> count > 1 ? count - 1 : null));
  }
}
