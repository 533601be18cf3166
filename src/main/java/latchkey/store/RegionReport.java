package latchkey.store;

import java.util.List;
import latchkey.model.Standing;

/** What a witness knows of its region. The servers are in order of id. */
public record RegionReport(
    Standing standing, long markIndex, long confirmationAgeMs, List<Server> servers) {
  /** A server, as of its last poll. */
  public record Server(String id, Standing standing, long markIndex, long silentForMs) {
    /** Several times the longest that a live server goes without polling its witness. */
    private static final long SILENT_MS = 3000;

    public boolean isSilent() {
      return silentForMs > SILENT_MS;
    }
  }
}
