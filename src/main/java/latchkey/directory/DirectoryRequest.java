package latchkey.directory;

import latchkey.feed.Want;
import latchkey.model.Subject;
import latchkey.wire.Codec;

/** What other processes ask of a directory member. */
sealed interface DirectoryRequest {
  Codec<DirectoryRequest> CODEC = Codec.of(DirectoryRequest.class);

  /** Gives {@link Applied}, as soon as the index is at least this, or when the time is up. */
  record AwaitIndex(long index, long patienceMs) implements DirectoryRequest {}

  /** Gives {@link Fetched}. */
  record Fetch(Want want) implements DirectoryRequest {}

  /** Gives {@link Majority} if the member leads one. */
  record CheckMajority() implements DirectoryRequest {}

  record Propose(Proposal proposal) implements DirectoryRequest {}

  /** Gives {@link Locks}, as of some moment after it was asked. */
  record ReadLocks(Subject subject) implements DirectoryRequest {}

  record Applied(long index) {}
}
