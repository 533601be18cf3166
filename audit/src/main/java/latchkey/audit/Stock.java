package latchkey.audit;

/**
 * What a machine holds, and how much more it can take.
 *
 * @param roomBytes free space above the reserve; 0 or less if only vital records are taken
 * @param leads whether it leads its shard, whose syncs should not wait behind audit records
 */
public record Stock(Ranges held, long roomBytes, long diskBytes, boolean leads) {
  /** The share of a disk below which its room counts as low. */
  private static final double LOW_SHARE = 0.1;

  Stock with(Ranges other) {
    return new Stock(other, roomBytes, diskBytes, leads);
  }

  public boolean isFull() {
    return roomBytes <= 0;
  }

  Health.Room room() {
    return isFull() ? Health.Room.FULL : isLow() ? Health.Room.LOW : Health.Room.OK;
  }

  public boolean isLow() {
    return roomBytes < LOW_SHARE * diskBytes;
  }
}
