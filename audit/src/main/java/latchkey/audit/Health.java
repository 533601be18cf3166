package latchkey.audit;

import java.util.Locale;
import java.util.Map;

/**
 * How well a server can keep records, as of its last look at its region's disks.
 *
 * @param roomBytes by process, the free space above its reserve
 * @param owed the region's records that are overdue on a member: this server's that none holds, and
 *     those that only one holds
 * @param ownDiskIsBad whether the last write to the server's own disk failed or was slow, or its
 *     files cannot all be read
 */
public record Health(Room room, Map<String, Long> roomBytes, long owed, boolean ownDiskIsBad) {
  public static final Health UNKNOWN = new Health(Room.OK, Map.of(), 0, false);

  /** The state of the region's disks. */
  public enum Room {
    OK,
    /** Some disk is full or nearly so, and records are still kept. */
    LOW,
    /** Too few disks have room, so only vital records are kept. */
    FULL;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
