package latchkey.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/cluster}: every region and process, as far as one server can see them.
 *
 * @param level absent if that server's release knows no feature levels
 * @param canSave whether a revocation could be saved through that server. Absent before 0.3.0
 * @param unevenSettings a sentence for each lifetime or ceiling on which processes differ
 * @param shortSecrets how many devices have a secret below the least length, if that was asked
 * @param expiring keys and passwords that expire within 21 days, for a caller that asks that too
 *     and may read
 */
public record ClusterReply(
    String seenFrom,
    List<Region> regions,
    @Nullable LevelReply level,
    @Nullable List<Shortage> auditShortages,
    @Nullable Boolean canSave,
    @Nullable List<String> unevenSettings,
    @Nullable Integer shortSecrets,
    @Nullable List<Expiry> expiring) {
  /** Without what is only counted on request. */
  public ClusterReply(
      String seenFrom,
      List<Region> regions,
      @Nullable LevelReply level,
      @Nullable List<Shortage> auditShortages,
      @Nullable Boolean canSave,
      @Nullable List<String> unevenSettings,
      @Nullable Integer shortSecrets) {
    this(seenFrom, regions, level, auditShortages, canSave, unevenSettings, shortSecrets, null);
  }

  /** A job's key or a service's password, by its id. */
  public record Expiry(String key, Instant at) {}

  public ClusterReply withSecrets(int tooShort, List<Expiry> due) {
    return new ClusterReply(
        seenFrom,
        regions,
        level,
        auditShortages,
        canSave,
        unevenSettings,
        tooShort,
        due.isEmpty() ? null : due);
  }

  /**
   * Too little room for audit records.
   *
   * @param where a store member, or the region of the server that answers
   * @param room "low" or "full"
   */
  public record Shortage(String where, String room) {}

  /**
   * A region, as its witness describes it.
   *
   * @param state "current", "cut", "stale" or "unreachable"
   * @param confirmationAgeMs also absent if the region was never confirmed
   * @param ceilingLeftMs for an unreachable region, by when the directory last heard from it
   * @param localLocks how many stand there, if any
   * @param growth present while devices are moving to added shards
   * @param drain present unless the region is home to all of its devices
   */
  public record Region(
      String name,
      String state,
      @Nullable Long markIndex,
      @Nullable Long confirmationAgeMs,
      @Nullable Long ceilingLeftMs,
      List<Node> processes,
      @Nullable Integer localLocks,
      @Nullable GrowthReply growth,
      @Nullable DrainReply drain) {}

  /**
   * One process.
   *
   * @param role {@code directory}, {@code store} or {@code server}
   * @param state a member's is {@code leader}, {@code follower}, {@code waiting} or {@code
   *     unreachable}; a server's is as in {@link StatusReply}
   * @param waitingFor what a member needs before it votes or answers
   * @param trouble what is wrong with a process that answers, such as a disk that hangs
   * @param release such as "0.3.0", or "0.2.0 or later" where an upgrade hides which
   * @param slowestSyncMs of a member's writes to its log in the last 5 s
   * @param copies a store member's, if it reports on them
   * @param exports a server's, if it has any
   * @param warnings what it still works in spite of, such as a certificate that is about to expire
   */
  public record Node(
      String id,
      String role,
      String state,
      @Nullable Long markIndex,
      @Nullable String waitingFor,
      @Nullable String trouble,
      @Nullable String release,
      @Nullable Long slowestSyncMs,
      @Nullable Copies copies,
      @Nullable List<Export> exports,
      @Nullable List<String> warnings) {}

  /**
   * A store member's copies of the audit log.
   *
   * @param owed the records that no other member holds
   * @param refilling whether its region may still lack copies that it held before its start
   */
  public record Copies(long owed, boolean refilling) {}

  /** The age of the oldest record that a sink has not confirmed. */
  public record Export(String sink, long lagMs) {}
}
