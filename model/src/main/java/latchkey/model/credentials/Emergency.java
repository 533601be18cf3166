package latchkey.model.credentials;

import org.jspecify.annotations.Nullable;

/**
 * The cut that an emergency sign-in is for. It ends with its region's first confirmation from after
 * this time, and no later cut brings it back.
 *
 * <p>A sign-in keeps it in place of a job key's serial, so it goes wherever a token or a login
 * does. No key may have such a serial, and none that was generated does, since those are odd.
 *
 * @param region its place in the layout
 * @param atMs that region's time at the sign-in
 */
public record Emergency(int region, long atMs) {
  private static final int TAG_SHIFT = 48;
  private static final long TAG = 0xe3e3;
  private static final int TIME_SHIFT = 3;
  private static final int REGION_MASK = 3;

  /** Null for 0, and for the serial of a job's key. */
  public static @Nullable Emergency in(long keySerial) {
    return keySerial >>> TAG_SHIFT == TAG && (keySerial & 1) == 0
        ? new Emergency(
            (int) (keySerial >> 1) & REGION_MASK, (keySerial ^ (TAG << TAG_SHIFT)) >>> TIME_SHIFT)
        : null;
  }

  public long asKeySerial() {
    long serial = (TAG << TAG_SHIFT) | (atMs << TIME_SHIFT) | ((long) region << 1);
    assert equals(in(serial)) : "the region and the time fit their bits";
    return serial;
  }
}
