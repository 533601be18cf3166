package latchkey.directory;

import java.util.List;
import java.util.Optional;
import latchkey.feed.Want;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Subject;
import latchkey.wire.Codec;
import latchkey.wire.Level;
import latchkey.wire.Since;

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

  /**
   * Commits a feature level that the sender has found every process to support. Gives {@link
   * Saved}.
   */
  @Since(2)
  record Raise(SignIn by, int level) implements DirectoryRequest {
    public Raise {
      if (level <= Level.FIRST || level > Level.NEWEST) {
        throw new IllegalArgumentException("this release cannot commit level " + level);
      }
    }
  }

  /**
   * Gives {@link ShardNote}: when this shard last committed an entry, as far as this member has
   * heard. The note moves on to {@code entryMs} only once the shard has checked the one before, so
   * a lost reply loses no evidence of a restore.
   */
  @Since(2)
  record NoteShard(Layout.Shard shard, long checkedMs, long entryMs) implements DirectoryRequest {}

  record ShardNote(long entryMs) {}

  /** Gives {@link PeerApplied}, from the first of the member's peers to answer it. */
  @Since(3)
  record AskAPeer() implements DirectoryRequest {}

  /**
   * Gives {@link Majority}. A leader that commits promptly answers another region without a new
   * entry, so the index may be an old one.
   */
  @Since(3)
  record CheckReach() implements DirectoryRequest {}

  /** Gives {@link Committed}. */
  @Since(3)
  record CommitMarks(Proposal.WriteMarks marks) implements DirectoryRequest {}

  /**
   * The member that answers has applied this index. Unless it is {@code saved}, that member is not
   * the one of the caller's region, and no other is known to have applied it.
   */
  record Committed(long index, boolean saved) {}

  /** Gives {@link CodeLocks}: the first {@code most} of those whose subject's id is after this. */
  @Since(3)
  record ListCodeLocks(String after, int most) implements DirectoryRequest {}

  /**
   * Gives {@link FoundRestore}, for a witness at this index and feature level that has met a later
   * era.
   */
  @Since(3)
  record FindRestore(long index, @Since(4) int level) implements DirectoryRequest {}

  /**
   * @param restore empty if, by this index, the directory had all that the witness denies
   */
  record FoundRestore(Optional<Restore> restore, long index) {}

  /** Gives {@link Saved}. */
  @Since(3)
  record Deny(LateDenials late) implements DirectoryRequest {}

  /** From a shard that this growth adds. Gives {@link Saved}. */
  @Since(3)
  record Advance(Growth growth) implements DirectoryRequest {}

  /** From a server, about itself. Gives {@link latchkey.consensus.Done}. */
  @Since(5)
  record Enlist(long startedMs, Optional<ListedServer.Kept> last) implements DirectoryRequest {}

  /** Gives {@link Servers}, each with its runs of these times. Any member answers. */
  @Since(5)
  record ListServers(long fromMs, long untilMs) implements DirectoryRequest {}

  record Servers(List<ListedServer> all) {}

  /**
   * As {@link Raise}, from a level that counts shells.
   *
   * @param retired the principals and devices whose plain names some shard barred at the basis
   */
  @Since(5)
  record Upgrade(Raise raise, long basis, List<Subject> retired) implements DirectoryRequest {}

  /** Gives {@link Fetched}. See {@link latchkey.feed.Notices#after}. */
  @Since(5)
  record LookAhead(long after, long chain, boolean begun) implements DirectoryRequest {}

  /** From a shard to which a drain takes devices. Gives {@link Saved}. */
  @Since(5)
  record AdvanceDrain(Drains.Progress progress) implements DirectoryRequest {}

  /** Gives {@link latchkey.feed.PackedNotices}. */
  @Since(6)
  record PackNotices(LookAhead asked) implements DirectoryRequest {}

  /** From a witness's leader. Gives {@link Applied}, at once. */
  @Since(6)
  record Round(Uptake uptake) implements DirectoryRequest {}

  /** Gives {@link Reading}. */
  @Since(6)
  record BeginReading() implements DirectoryRequest {}

  /**
   * @param unread empty if nothing is left to read
   * @param granted false while another server may be reading it
   */
  record Reading(Optional<UnreadAudit.Period> unread, boolean granted) {}

  /** Gives {@link Saved}. */
  @Since(6)
  record DenyAudited(AuditedDenials lost) implements DirectoryRequest {}

  /** Gives {@link latchkey.consensus.Done}. */
  @Since(6)
  record EndReading(long untilMs) implements DirectoryRequest {}

  /** Gives {@link latchkey.feed.Fetched}. See {@link latchkey.feed.Notices#outlineAfter}. */
  @Since(6)
  record Outline(long after) implements DirectoryRequest {}

  /** Gives the last {@link Uptake} of the caller's region, or refuses if the member has none. */
  @Since(6)
  record FindUptake() implements DirectoryRequest {}

  /** Gives the member's {@link LastRounds}. */
  @Since(7)
  record ListRounds() implements DirectoryRequest {}
}
