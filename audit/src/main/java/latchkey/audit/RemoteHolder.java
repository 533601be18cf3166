package latchkey.audit;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Lane;
import latchkey.link.Link;

/** A store member's copies, over the link. Results arrive on the link's loop. */
record RemoteHolder(Link link, String id, Lane lane) {
  private static final long STOCK_TIMEOUT_MS = 1000;
  private static final long TIMEOUT_MS = 4000;

  /** Counting yields the CPU to all else, and its answers are large. */
  private static final long COUNT_TIMEOUT_MS = 20_000;

  RemoteHolder(Link link, String id) {
    this(link, id, Lane.AUDIT);
  }

  CompletableFuture<Void> keep(Batch batch, boolean vital) {
    return ask(new AuditRequest.Keep(batch, vital), TIMEOUT_MS).thenAccept(_ -> {});
  }

  CompletableFuture<Void> append(Piece piece, boolean vital) {
    return ask(new AuditRequest.Append(piece, vital), TIMEOUT_MS).thenAccept(_ -> {});
  }

  CompletableFuture<Stock> stockFromAfar() {
    return ask(new AuditRequest.TakeStock(), TIMEOUT_MS).thenApply(AuditRequest.STOCK::decode);
  }

  CompletableFuture<Batch> read(Ranges wanted) {
    return ask(new AuditRequest.Read(wanted), TIMEOUT_MS).thenApply(AuditRequest.BATCH::decode);
  }

  CompletableFuture<Report> compare(
      long baseId, Optional<Unshared> unshared, List<String> writers, int level) {
    byte[] request = new AuditRequest.Compare(baseId, unshared, writers).encode(level);
    return link.call(id, lane, request, STOCK_TIMEOUT_MS)
        .thenApply(reply -> AuditRequest.REPORT.decode(reply, AuditRequest.levelOf(request)));
  }

  CompletableFuture<Holding> describe() {
    return ask(new AuditRequest.Describe(), STOCK_TIMEOUT_MS)
        .thenApply(AuditRequest.HOLDING::decode);
  }

  CompletableFuture<Sighting> look(Search search, int level) {
    return link.call(id, lane, new AuditRequest.Look(search).encode(level), TIMEOUT_MS)
        .thenApply(AuditRequest.SIGHTING::decode);
  }

  CompletableFuture<List<Ranges>> filesOf(Census census, int level) {
    return link.call(id, lane, new AuditRequest.ListFiles(census).encode(level), TIMEOUT_MS)
        .thenApply(reply -> AuditRequest.LISTED.decode(reply).files());
  }

  CompletableFuture<Counted> count(Census census, Ranges wanted, int level) {
    return link.call(
            id, lane, new AuditRequest.Count(census, wanted).encode(level), COUNT_TIMEOUT_MS)
        .thenApply(AuditRequest.COUNTED::decode);
  }

  CompletableFuture<Boolean> dispels(Doubt doubt) {
    return ask(new AuditRequest.Dispel(doubt), STOCK_TIMEOUT_MS)
        .thenApply(reply -> AuditRequest.DISPELLED.decode(reply).yes());
  }

  /** Gives what the member was told before. */
  CompletableFuture<Ranges> holdBack(Optional<Ranges> delivered) {
    return ask(new AuditRequest.HoldBack(delivered), TIMEOUT_MS)
        .thenApply(AuditRequest.RANGES::decode);
  }

  private CompletableFuture<byte[]> ask(AuditRequest request, long timeoutMs) {
    return link.call(id, lane, request.encode(AuditRequest.UNLABELLED), timeoutMs);
  }
}
