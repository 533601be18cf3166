package latchkey.server;

import java.util.concurrent.CompletableFuture;

/** Where a server records what happened. Callable from any thread, and never blocks. */
public interface Audit {
  /**
   * Adds one record.
   *
   * @param fields names and values in turn. Values are untrusted text, and empty ones are left out.
   * @return completes once the record is on disk, and fails if it never will be
   */
  CompletableFuture<Void> record(String event, String... fields);

  /** The same for a record that nobody waits for. It may reach the disk a moment later. */
  default void note(String event, String... fields) {
    record(event, fields);
  }
}
