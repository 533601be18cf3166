package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import latchkey.link.Identity;
import latchkey.link.Service;

/**
 * A store member's side of the audit lane. Any server may search and take stock. All else is for
 * its own region.
 *
 * @param holds is told what each server's exporters have delivered, and gives what it was told
 *     before
 */
public record HolderService(
    String region,
    Holder copies,
    BooleanSupplier leads,
    BiFunction<String, Optional<Ranges>, Ranges> holds)
    implements Service {
  @Override
  public CompletableFuture<byte[]> handle(Identity caller, byte[] bytes) {
    AuditRequest request = AuditRequest.CODEC.decode(bytes);
    boolean asksOnly =
        request instanceof AuditRequest.Find || request instanceof AuditRequest.TakeStock;
    if (!caller.region().equals(region) && !(asksOnly && caller.kind() == Identity.Kind.SERVER)) {
      return failedFuture(new IllegalArgumentException(caller.id() + " may not ask for that"));
    }
    return switch (request) {
      case AuditRequest.Keep(Batch batch, boolean vital) ->
          copies.keep(batch, vital).thenApply(_ -> new byte[0]);
      case AuditRequest.TakeStock() ->
          copies
              .stock()
              .thenApply(
                  it -> new Stock(it.held(), it.roomBytes(), it.diskBytes(), leads.getAsBoolean()))
              .thenApply(AuditRequest.STOCK::encode);
      case AuditRequest.Read(Ranges wanted) ->
          copies.read(wanted).thenApply(AuditRequest.BATCH::encode);
      case AuditRequest.Find(Search search) ->
          copies.search(search).thenApply(AuditRequest.FOUND::encode);
      case AuditRequest.HoldBack(Optional<Ranges> delivered) ->
          completedFuture(AuditRequest.RANGES.encode(holds.apply(caller.id(), delivered)));
    };
  }
}
