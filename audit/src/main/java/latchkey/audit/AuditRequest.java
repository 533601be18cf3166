package latchkey.audit;

import java.util.List;
import java.util.Optional;
import latchkey.wire.Codec;
import latchkey.wire.Since;

/** What a store member is asked on the audit lane, which is used from feature level 2 on. */
sealed interface AuditRequest {
  Codec<AuditRequest> CODEC = Codec.of(AuditRequest.class);
  Codec<AuditRequest> LABELLED = Codec.labelled(AuditRequest.class);
  Codec<Stock> STOCK = Codec.of(Stock.class);
  Codec<Batch> BATCH = Codec.of(Batch.class);
  Codec<Ranges> RANGES = Codec.of(Ranges.class);
  Codec<Found> FOUND = Codec.of(Found.class);
  Codec<Report> REPORT = Codec.of(Report.class);
  Codec<Holding> HOLDING = Codec.of(Holding.class);
  Codec<Dispelled> DISPELLED = Codec.of(Dispelled.class);
  Codec<Sighting> SIGHTING = Codec.of(Sighting.class);
  Codec<Listed> LISTED = Codec.of(Listed.class);
  Codec<Counted> COUNTED = Codec.of(Counted.class);

  /** Up to this level no request states its own, and all are written alike. */
  int UNLABELLED = 3;

  /** The level of the request, at which a {@link Report} in reply is written too. */
  static int levelOf(byte[] bytes) {
    return Math.max(UNLABELLED, Codec.levelOf(bytes));
  }

  static AuditRequest decode(byte[] bytes) {
    return levelOf(bytes) > UNLABELLED ? LABELLED.decode(bytes) : CODEC.decode(bytes, UNLABELLED);
  }

  /** The level must be one that every process supports. */
  default byte[] encode(int level) {
    return level > UNLABELLED ? LABELLED.encode(this, level) : CODEC.encode(this, UNLABELLED);
  }

  /** The reply is empty. */
  record Keep(Batch batch, boolean vital) implements AuditRequest {}

  /** The reply is a {@link Stock}. */
  record TakeStock() implements AuditRequest {}

  /** The reply is a {@link Batch}. */
  record Read(Ranges wanted) implements AuditRequest {}

  /** The reply is a {@link Found}. */
  record Find(Search search) implements AuditRequest {}

  /**
   * What the caller's exporters have all delivered, if it has any. The reply is the last such
   * {@link Ranges}.
   */
  record HoldBack(Optional<Ranges> delivered) implements AuditRequest {}

  /**
   * The reply is a {@link Report}. The caller has the base with this id, or gives 0.
   *
   * @param writers those whose records the report is to cover, or none for all
   */
  @Since(3)
  record Compare(long baseId, Optional<Unshared> unshared, @Since(4) List<String> writers)
      implements AuditRequest {}

  /** The reply is a {@link Holding}. */
  @Since(3)
  record Describe() implements AuditRequest {}

  /** The reply is a {@link Sighting}. */
  @Since(3)
  record Look(Search search) implements AuditRequest {}

  /** The reply is empty. */
  @Since(3)
  record Append(Piece piece, boolean vital) implements AuditRequest {}

  /** The reply is a {@link Dispelled}. */
  @Since(3)
  record Dispel(Doubt doubt) implements AuditRequest {}

  /** The reply is a {@link Listed}. */
  @Since(7)
  record ListFiles(Census census) implements AuditRequest {}

  /** The reply is a {@link Counted}. */
  @Since(7)
  record Count(Census census, Ranges wanted) implements AuditRequest {}

  record Dispelled(boolean yes) {}

  record Listed(List<Ranges> files) {}
}
