package latchkey.api;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The lists that make up the estate. */
public enum RecordKind {
  PRINCIPAL,
  DEVICE,
  ROLE,
  GRANT,
  PLATFORM,
  UPSTREAM;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The name of the list, in a request and in a file. */
  public String plural() {
    return word() + "s";
  }

  public static Optional<RecordKind> ofPlural(String list) {
    return Arrays.stream(values()).filter(kind -> kind.plural().equals(list)).findFirst();
  }
}
