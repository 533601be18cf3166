package latchkey.store;

import java.util.List;
import latchkey.model.Standing;

/** What a witness knows of its region. */
public record RegionReport(
    Standing standing, long markIndex, long confirmationAgeMs, List<Server> servers) {
  /** A server, as of its last poll. */
  public record Server(String id, Standing standing, long markIndex, long silentForMs) {}
}
