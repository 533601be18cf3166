package latchkey.model;

import java.util.Locale;

/** How far a server can trust its marks. */
public enum Standing {
  /** It holds a lease, and its region reaches a directory majority. */
  CURRENT,
  /** It holds a lease, and its region is cut off but within the ceiling. */
  CUT,
  /** It holds no lease. */
  UNSURE,
  /** Its region is past the ceiling. */
  STALE;

  /** Only a lease can say that the ceiling has passed: without one, the region may have healed. */
  public static Standing of(boolean leased, boolean pastCeiling, boolean cut) {
    if (!leased) {
      return UNSURE;
    }
    return pastCeiling ? STALE : cut ? CUT : CURRENT;
  }

  public boolean serves() {
    return this == CURRENT || this == CUT;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Why a server that does not serve refuses. */
  public Refusal refusal() {
    return this == STALE ? Refusal.STALE : Refusal.NO_LEASE;
  }
}
