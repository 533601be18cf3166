package latchkey.directory;

import java.util.List;
import latchkey.wire.Since;

/** When each region last asked one member for a confirmation, since that member started. */
@Since(7)
public record LastRounds(List<Round> rounds) {
  public record Round(String region, long ageMs) {}
}
