package latchkey.consensus.health;

/**
 * What is wrong with a member, as it sees that by itself.
 *
 * @param size in milliseconds, or for a lack of CPU in percent
 */
record Ailment(Kind kind, long size) {
  /** A follower must do this many times better than its leader. */
  private static final int MARGIN = 4;

  /** An acute one stops the group's work, and any other only slows it. */
  enum Kind {
    OVERDUE_SYNC(true, "a write to its log has been waiting for %d ms"),
    STARVED(true, "it is starved of CPU, and could not run for %d%% of the time"),
    SLOW_SYNCS(false, "each of its last writes to the log took %d ms or more"),
    SHORT_OF_CPU(false, "it is short of CPU, and could not run for %d%% of the time"),
    SLOW_LINKS(false, "both its peers take %d ms or more to answer it"),
    STUCK(false, "its main loop has been stuck for %d ms");

    final boolean acute;
    private final String words;

    Kind(boolean acute, String words) {
      this.acute = acute;
      this.words = words;
    }
  }

  /** Whether a follower is clear of it. If one is not, the fault is not this member's own. */
  boolean spares(Condition follower) {
    long theirs =
        switch (kind) {
          case OVERDUE_SYNC, SLOW_SYNCS -> follower.longestSyncMs();
          case STARVED, SHORT_OF_CPU -> follower.stalledPercent();
          case SLOW_LINKS -> follower.roundTripMs();
          case STUCK -> follower.stuckMs();
        };
    return MARGIN * theirs <= size;
  }

  @Override
  public String toString() {
    return kind.words.formatted(size);
  }
}
