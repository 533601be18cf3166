package latchkey.consensus;

/**
 * Which commands a leader appends first. Those of one urgency keep their order. Nothing may depend
 * on the order of two that differ, unless one was decided before the other was offered.
 */
public enum Urgency {
  /** The group's own work, and barriers. Reads wait for these. */
  AT_ONCE,
  /** Callers' work, of which an entry holds only as much as is quickly applied. */
  SOON,
  /** The same, for work that brings more work. */
  LAST
}
