package latchkey.store;

import latchkey.wire.Bytes;

/**
 * The audit record of a mint or a login, which its shard holds until the audit log has it (P13).
 *
 * @param record as its server encoded it
 * @param tokenId for a login, since only the shard knows it beforehand
 * @param sinceMs when it was decided, or last given to a server to write
 */
public record Deposit(long id, Bytes record, String tokenId, long decidedAtMs, long sinceMs) {
  /** What a command carries if its server waits for the audit log instead. */
  public static final Bytes NO_RECORD = new Bytes(new byte[0]);
}
