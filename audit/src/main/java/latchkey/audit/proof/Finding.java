package latchkey.audit.proof;

import java.util.Locale;

/**
 * Something that a check of audit files has to say.
 *
 * @param records such as {@code SERVER/RUN/7} or {@code SERVER/RUN/7-9}, or nothing
 * @param detail a few words more, such as the file. It may be empty
 */
public record Finding(Kind kind, String records, String detail) {
  /** Those before {@link #UNTRUSTED} show that the files are not what was written. */
  public enum Kind {
    CHANGED,
    MISSING,
    MOVED,
    ADDED,
    DAMAGED,
    /** Signed under an authority that the auditor has not given. */
    UNTRUSTED,
    /** At the end of a run that crashed, and signed by a member that held them then. */
    SEALED,
    /** From before checkpoints, or after all that is signed of a run. */
    UNSIGNED,
    /** Missing, and past the retention. */
    EXPIRED,
    /** Beside missing records in a stretch, whose hash therefore cannot be checked. */
    UNCHECKED;

    public boolean isAlarm() {
      return compareTo(UNTRUSTED) < 0;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
