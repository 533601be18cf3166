package latchkey.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What became of a change to the directory. */
public enum Outcome {
  /** A majority has applied it. */
  SAVED,
  /** It was never appended, and never will apply. */
  REFUSED,
  /** It may or may not apply. Ask again with the same request id. */
  UNKNOWN,
  /** A dry run: it is valid, and nothing was written. */
  CHECKED,
  /** One region has committed it, and the directory may not have it. */
  LOCAL;

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
