package latchkey.consensus.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one member of a group runs.
 *
 * @param cluster an id that no other cluster has had
 * @param members the process ids of all three members
 * @param overrideReason if given, the member may start without a floor
 * @param compactAfterBytes the least amount of log between two snapshots
 */
public record MemberOptions(
    String cluster,
    List<String> members,
    Path dataDirectory,
    Timing timing,
    @Nullable String overrideReason,
    long compactAfterBytes) {
  public MemberOptions {
    if (members.size() != 3 || Set.copyOf(members).size() != 3) {
      throw new IllegalArgumentException("a group has three members, not " + members);
    }
    members = List.copyOf(members);
  }

  public MemberOptions(
      String cluster,
      List<String> members,
      Path dataDirectory,
      Timing timing,
      @Nullable String overrideReason) {
    this(cluster, members, dataDirectory, timing, overrideReason, 16 << 20);
  }
}
