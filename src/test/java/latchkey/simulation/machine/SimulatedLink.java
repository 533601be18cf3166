package latchkey.simulation.machine;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.LinkException;
import latchkey.runtime.Loop;

/** One process's calls. A service that fails has a bug, and ends the run. */
public record SimulatedLink(Network network, SimulatedProcess caller) implements Link {
  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    network.scheduler().note(Arrays.hashCode(request));
    return call(
        network.machine(processId).process(),
        request.length,
        callee ->
            lane == Lane.BULK && caller.machine().losesBulkTo(callee.machine())
                ? new CompletableFuture<>()
                : callee.service().handle(caller.machine().identity(), request),
        timeoutMs);
  }

  /** Does the work on the callee's loop, and brings back its result. */
  public <T> CompletableFuture<T> call(
      SimulatedProcess callee,
      int requestBytes,
      Function<SimulatedProcess, CompletableFuture<T>> work,
      long timeoutMs) {
    var exchange = new Exchange<>(callee, work, timeoutMs);
    network.send(caller.machine(), callee.machine(), requestBytes, exchange::arrive);
    return exchange.result;
  }

  private final class Exchange<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final SimulatedProcess callee;
    final Function<SimulatedProcess, CompletableFuture<T>> work;
    final Loop.Timer timeout;

    Exchange(
        SimulatedProcess callee,
        Function<SimulatedProcess, CompletableFuture<T>> work,
        long timeoutMs) {
      this.callee = callee;
      this.work = work;
      timeout = caller.schedule(timeoutMs, () -> fail("timed out"));
    }

    void arrive() {
      if (callee.service() == null) {
        reply(0, () -> fail("connection refused"));
      } else {
        callee.receive(() -> work.apply(callee).whenComplete(this::answer));
      }
    }

    void answer(T answer, Throwable failure) {
      if (failure != null) {
        network.scheduler().fail(failure);
      } else {
        reply(answer instanceof byte[] bytes ? bytes.length : 0, () -> result.complete(answer));
      }
    }

    void reply(int bytes, Runnable outcome) {
      network.send(
          callee.machine(),
          caller.machine(),
          bytes,
          () ->
              caller.receive(
                  () -> {
                    timeout.cancel();
                    outcome.run();
                  }));
    }

    void fail(String why) {
      result.completeExceptionally(new LinkException(why));
    }
  }
}
