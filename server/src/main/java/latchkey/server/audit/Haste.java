package latchkey.server.audit;

/** How soon a record must be on its way to the disks, from the most pressing. */
enum Haste {
  /** Somebody waits for it, and it is not even {@linkplain Spacing spaced out}. */
  URGENT(0),
  /** Somebody waits for it. */
  AWAITED(0),
  /** Nobody waits for it, but a crash would lose it. */
  NOTED(20),
  /** A shard holds it, so it can wait to share another record's sync. */
  DEPOSITED(200);

  /** How long it may wait for company. */
  final long patienceMs;

  Haste(long patienceMs) {
    this.patienceMs = patienceMs;
  }
}
