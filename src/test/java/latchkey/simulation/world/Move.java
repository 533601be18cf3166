package latchkey.simulation.world;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import latchkey.model.Device;

/** A change to the inventory that gives some boxes another record, or none. */
public final class Move {
  /** What the change does, and what the manual says follows from it. */
  public enum Kind {
    RENAME(true, false),
    REGION(true, false),
    PLATFORM(true, false),
    PLATFORM_WITH_OTHER_LINES(true, true),
    REMOVE(true, false),
    /** The box is left to a network whose lines are of another kind. */
    REMOVE_INTO_OTHER_LINES(true, true),
    ADD_AGAIN(false, false),
    NEW_ADDRESS(false, false),
    SWAP_ADDRESSES(false, true),
    CARVE_OUT(false, true);

    /** Whether it revokes the old record. */
    public final boolean revokes;

    /**
     * Whether the shells' stops may go where they are not counted: the old record lives on for
     * other boxes, or the new one names lines in another way.
     */
    public final boolean tangles;

    Kind(boolean revokes, boolean tangles) {
      this.revokes = revokes;
      this.tangles = tangles;
    }

    public boolean removes() {
      return this == REMOVE || this == REMOVE_INTO_OTHER_LINES;
    }
  }

  public final Kind kind;
  public final Change change;
  public final List<Box> boxes;
  public final String oldName;

  /** The record that each of the boxes had. */
  public final Map<Box, Device> before;

  private long knownMs = Long.MAX_VALUE;

  Move(Kind kind, Change change, List<Box> boxes) {
    this.kind = kind;
    this.change = change;
    this.boxes = boxes;
    oldName = boxes.getFirst().record().name();
    before = boxes.stream().collect(toMap(box -> box, Box::record));
  }

  /** From when users ask for tokens by the new record. */
  public long knownMs() {
    return knownMs;
  }

  public void setKnown(long nowMs) {
    knownMs = Math.min(knownMs, nowMs);
  }
}
