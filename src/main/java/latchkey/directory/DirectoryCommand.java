package latchkey.directory;

import latchkey.model.Account;
import latchkey.wire.Codec;
import latchkey.wire.Since;

/** What the directory's log holds. */
sealed interface DirectoryCommand {
  Codec<DirectoryCommand> CODEC = Codec.of(DirectoryCommand.class);

  record Proposed(Proposal proposal) implements DirectoryCommand {}

  /** Gives a directory that has no principals its first admin, and its first level. */
  record Found(Account admin, @Since(2) int level) implements DirectoryCommand {}

  /** Drops the marks that have been in force for longer than anything that they could kill. */
  record Prune(long markLifetimeMs) implements DirectoryCommand {}
}
