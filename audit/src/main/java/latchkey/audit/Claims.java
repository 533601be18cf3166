package latchkey.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * What each server's exporters have delivered, as a member remembers it. All that server's other
 * records are kept and repaired whatever their age. For any thread.
 */
public final class Claims {
  /** {@code delivered} is empty for a server that has said that it has no exporter. */
  public record Claim(String server, Optional<Ranges> delivered) {}

  private final Map<String, Claim> claims = new ConcurrentHashMap<>();
  private final Supplier<List<String>> members;

  /** Every server exports the records that these members write, and one delivery is enough. */
  public Claims(Supplier<List<String>> members) {
    this.members = members;
  }

  /** Takes the server's own word, and gives what was known before. */
  public Ranges tell(Claim claim) {
    Claim before = claims.put(claim.server(), claim);
    return before == null ? Ranges.NONE : before.delivered().orElse(Ranges.NONE);
  }

  /** Takes what a file or another member remembers, unless something is known already. */
  public void recall(Claim claim) {
    claims.putIfAbsent(claim.server(), claim);
  }

  public List<Claim> all() {
    return List.copyOf(claims.values());
  }

  /** Those of these records that some exporter waits for. */
  public Ranges undelivered(Ranges records) {
    var awaited = new ArrayList<Ranges>();
    Ranges ofMembers = Ranges.union(members.get().stream().map(records::ofServer).toList());
    for (Claim claim : claims.values()) {
      if (claim.delivered().isPresent()) {
        awaited.add(records.ofServer(claim.server()).minus(claim.delivered().get()));
        ofMembers = ofMembers.minus(claim.delivered().get());
      }
    }
    return awaited.isEmpty() ? Ranges.NONE : Ranges.union(awaited).plus(ofMembers);
  }
}
