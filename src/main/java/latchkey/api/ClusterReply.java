package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/cluster}: every region and process, as far as one server can see them.
 *
 * @param level absent if that server's release knows no feature levels
 */
public record ClusterReply(
    String seenFrom,
    List<Region> regions,
    @Nullable LevelReply level,
    @Nullable List<Shortage> auditShortages) {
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
   */
  public record Region(
      String name,
      String state,
      @Nullable Long markIndex,
      @Nullable Long confirmationAgeMs,
      @Nullable Long ceilingLeftMs,
      List<Node> processes) {}

  /**
   * One process.
   *
   * @param role {@code directory}, {@code store} or {@code server}
   * @param state a member's is {@code leader}, {@code follower}, {@code waiting} or {@code
   *     unreachable}; a server's is as in {@link StatusReply}
   * @param waitingFor what a member needs before it votes or answers
   */
  public record Node(
      String id,
      String role,
      String state,
      @Nullable Long markIndex,
      @Nullable String waitingFor) {}
}
