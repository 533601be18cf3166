package latchkey.wire;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/** The names of releases. */
public final class Release {
  /** This one, as its jar names it. */
  public static final String NAME =
      requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased");

  /** The release that brought each level, up to the first whose processes give their own name. */
  private static final List<String> BY_LEVEL = List.of("0.1.0", "0.2.0", "0.3.0");

  private Release() {}

  /** The oldest release that supports this level. */
  public static String firstAt(int level) {
    return BY_LEVEL.get(Math.min(level, BY_LEVEL.size()) - Level.FIRST);
  }
}
