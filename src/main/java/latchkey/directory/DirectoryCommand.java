package latchkey.directory;

import latchkey.model.Account;
import latchkey.wire.Codec;

/** What the directory's log holds. */
sealed interface DirectoryCommand {
  Codec<DirectoryCommand> CODEC = Codec.of(DirectoryCommand.class);

  record Proposed(Proposal proposal) implements DirectoryCommand {}

  /** Gives a directory that has no principals its first admin. */
  record Found(Account admin) implements DirectoryCommand {}

  /** Drops the marks that have been in force for longer than anything that they could kill. */
  record Prune(long markLifetimeMs) implements DirectoryCommand {}
}
