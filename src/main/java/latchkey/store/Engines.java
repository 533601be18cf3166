package latchkey.store;

import java.util.Optional;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** Chooses a shard's {@link Lines} by its feature level, and carries logins over an upgrade. */
record Engines(Home home) {
  /** An empty one. */
  Lines at(int level) {
    if (Feature.LOGIN_NAMES.isOnAt(level)) {
      return new NamedLines(home);
    }
    return Feature.COUNTED_SHELLS.isOnAt(level)
        ? new CountedLines(home)
        : new FirstLevelLines(home.mirror());
  }

  /**
   * The next engine with the logins of this one, or null if the mirror's level has no later one.
   *
   * @param doubt an outage that may hide logins, which must then be allowed for
   */
  @Nullable Lines after(Lines lines, Optional<Outages.Outage> doubt, long newestMint, long nowMs) {
    int level = home.mirror().level();
    if (lines instanceof FirstLevelLines first && Feature.COUNTED_SHELLS.isOnAt(level)) {
      var counted = new CountedLines(home);
      LinesMigration.copy(first, counted.shells, home.mirror(), newestMint, nowMs);
      return counted;
    }
    if (lines instanceof CountedLines counted && Feature.LOGIN_NAMES.isOnAt(level)) {
      var named = new NamedLines(home);
      long begunAt = home.mirror().view().retirements().begunAt();
      counted.shells.carryOver(
          named.book, doubt.map(Outages.Outage::markIndex).orElse(begunAt), nowMs);
      named.share(counted.terms().loss());
      return named;
    }
    return null;
  }
}
