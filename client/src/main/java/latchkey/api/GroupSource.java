package latchkey.api;

import java.util.Locale;

/** Which column of an exported inventory a device's group comes from, as its name shows. */
public enum GroupSource {
  ROLE,
  SITE,
  /** A tag, or a name that was given as it is. */
  OTHER;

  public static GroupSource of(String group) {
    return group.startsWith("role-") ? ROLE : group.startsWith("site-") ? SITE : OTHER;
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
