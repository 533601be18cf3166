package latchkey.simulation.machine;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.LinkException;
import latchkey.runtime.Loop;

/** One process's calls. A service that fails has a bug, and ends the run. */
public record SimulatedLink(
    Network network, SimulatedProcess caller, Map<SimulatedProcess, Long> transferEndedAtMs)
    implements Link {
  /** A shorter reply holds up no other, so it earns them no time. */
  private static final int LONG_BYTES = 64 << 10;

  public SimulatedLink(Network network, SimulatedProcess caller) {
    this(network, caller, new HashMap<>());
  }

  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    return callAs(caller.machine().identity(), processId, lane, request, timeoutMs);
  }

  @Override
  public boolean isShakingHands(String processId) {
    return network.isShakingHands(network.machine(processId), caller.machine());
  }

  /** A carrier that gets no answer gives none. */
  @Override
  public CompletableFuture<byte[]> callThrough(
      String carrier, String processId, Lane lane, byte[] request, long timeoutMs) {
    long waitMs =
        network.msUntilOpen(
            List.of(
                caller,
                network.machine(carrier).process(),
                network.machine(processId).process(),
                lane));
    if (waitMs > 0) {
      var waited = new CompletableFuture<Void>();
      caller.schedule(Math.min(waitMs, timeoutMs), () -> waited.complete(null));
      return waited.thenCompose(
          _ ->
              waitMs < timeoutMs
                  ? callThrough(carrier, processId, lane, request, timeoutMs - waitMs)
                  : CompletableFuture.failedFuture(
                      new LinkException("timed out before it was sent")));
    }
    return send(
        carrier,
        lane,
        request,
        via ->
            new SimulatedLink(network, via)
                .callAs(caller.machine().identity(), processId, lane, request, timeoutMs)
                .exceptionallyCompose(_ -> new CompletableFuture<>()),
        timeoutMs);
  }

  private CompletableFuture<byte[]> callAs(
      Identity origin, String processId, Lane lane, byte[] request, long timeoutMs) {
    return send(
        processId, lane, request, callee -> callee.service().handle(origin, request), timeoutMs);
  }

  private CompletableFuture<byte[]> send(
      String processId,
      Lane lane,
      byte[] request,
      Function<SimulatedProcess, CompletableFuture<byte[]>> work,
      long timeoutMs) {
    network.scheduler().note(Arrays.hashCode(request));
    SimulatedProcess to = network.machine(processId).process();
    if (lane != Lane.BULK) {
      return call(to, request.length, work, timeoutMs);
    }
    Function<SimulatedProcess, CompletableFuture<byte[]>> unlessLost =
        callee ->
            caller.machine().losesBulkTo(callee.machine())
                ? new CompletableFuture<>()
                : work.apply(callee);
    return new Exchange<>(to, unlessLost, timeoutMs, true).begin(request.length);
  }

  /** Does the work on the callee's loop, and brings back its result. */
  public <T> CompletableFuture<T> call(
      SimulatedProcess callee,
      int requestBytes,
      Function<SimulatedProcess, CompletableFuture<T>> work,
      long timeoutMs) {
    return new Exchange<>(callee, work, timeoutMs, false).begin(requestBytes);
  }

  private final class Exchange<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final SimulatedProcess callee;
    final Function<SimulatedProcess, CompletableFuture<T>> work;
    final long timeoutMs;
    final boolean isATransfer;
    Loop.Timer timeout;

    Exchange(
        SimulatedProcess callee,
        Function<SimulatedProcess, CompletableFuture<T>> work,
        long timeoutMs,
        boolean isATransfer) {
      this.callee = callee;
      this.work = work;
      this.timeoutMs = timeoutMs;
      this.isATransfer = isATransfer;
      timeout = caller.schedule(timeoutMs, this::timeOut);
    }

    CompletableFuture<T> begin(int requestBytes) {
      network.send(caller.machine(), callee.machine(), requestBytes, this::arrive);
      return result;
    }

    /** As on a real link, a transfer's time starts again when a long one ahead of it ends. */
    void timeOut() {
      Long endedAtMs = isATransfer ? transferEndedAtMs.get(callee) : null;
      long leftMs = endedAtMs == null ? 0 : endedAtMs + timeoutMs - caller.monotonicMs();
      if (leftMs > 0) {
        timeout = caller.schedule(leftMs, this::timeOut);
      } else {
        fail("timed out");
      }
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
                    if (isATransfer && bytes >= LONG_BYTES && !result.isDone()) {
                      transferEndedAtMs.put(callee, caller.monotonicMs());
                    }
                    outcome.run();
                  }));
    }

    void fail(String why) {
      result.completeExceptionally(new LinkException(why));
    }
  }
}
