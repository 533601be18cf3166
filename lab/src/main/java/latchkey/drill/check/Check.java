package latchkey.drill.check;

import java.util.Locale;

/** What a violation is counted against: a promise, or the kind of wrong answer. */
public enum Check {
  P1,
  P2,
  P3,
  P4,
  P5,
  P6,
  P7,
  P8,
  P9,
  P10,
  P11,
  P12,
  P13,
  P14,
  P15,
  WRONG_PERMIT,
  WRONG_DENIAL;

  /** Its name in the report. */
  public String key() {
    return name().startsWith("P") ? name() : name().toLowerCase(Locale.ROOT);
  }
}
