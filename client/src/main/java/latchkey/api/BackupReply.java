package latchkey.api;

import java.time.Instant;

/**
 * {@code POST /v1/backups}: a backup that this server now holds.
 *
 * @param time it has every change that was saved before this
 */
public record BackupReply(String id, long index, Instant time, int pieces) {
  /** {@code GET /v1/backup-pieces}: some bytes of the file. */
  public record Piece(byte[] bytes) {}
}
