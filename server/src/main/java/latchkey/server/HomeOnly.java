package latchkey.server;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import latchkey.consensus.Surroundings;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.LinkException;

/**
 * A link that dials no other region while the condition holds. It is for a crowd's calls to the
 * directory during a cut, whose handshakes would all complete at the heal. The region's own member
 * passes those calls on, as soon as it can.
 */
record HomeOnly(Surroundings around, BooleanSupplier holds) implements Link {
  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    return holds.getAsBoolean()
            && !around.layout().membersIn(around.self().region()).contains(processId)
        ? around
            .loop()
            .after(timeoutMs)
            .thenCompose(_ -> failedFuture(new LinkException(processId + ": not asked in a cut")))
        : around.link().call(processId, lane, request, timeoutMs);
  }

  @Override
  public int levelOf(String processId) {
    return around.link().levelOf(processId);
  }
}
