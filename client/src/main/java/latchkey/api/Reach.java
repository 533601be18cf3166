package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far saved marks have come in one region.
 *
 * @param state {@code enforced}, {@code pending} or {@code cut}
 * @param behind servers that are not known to have the marks
 */
public record Reach(String region, String state, List<String> behind) {
  public static Reach of(ClusterReply.Region region, long index) {
    List<ClusterReply.Node> behind =
        region.processes().stream()
            .filter(node -> node.role().equals("server") && lacks(node.markIndex(), index))
            .toList();
    List<String> ids = behind.stream().map(ClusterReply.Node::id).toList();
    if (lacks(region.markIndex(), index)) {
      return new Reach(region.name(), region.state().equals("current") ? "pending" : "cut", ids);
    }
    boolean serving = behind.stream().anyMatch(node -> !node.state().equals("unreachable"));
    return new Reach(region.name(), serving ? "pending" : "enforced", ids);
  }

  private static boolean lacks(@Nullable Long held, long index) {
    return held == null || held < index;
  }

  public String sentence() {
    return region + ": " + describe() + ".";
  }

  private String describe() {
    String names = String.join(", ", behind);
    return switch (state) {
      case "enforced" ->
          behind.isEmpty()
              ? "enforced"
              : "enforced. Silent, and refusing once their leases end: " + names;
      case "pending" -> "not yet enforced" + (behind.isEmpty() ? "" : " by " + names);
      default ->
          "cut off or down. It may serve without the mark until it heals or reaches the ceiling";
    };
  }
}
