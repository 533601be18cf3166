package latchkey.consensus;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import latchkey.link.Identity;
import latchkey.link.Link;
import latchkey.model.Settings;
import latchkey.model.layout.Layout;
import latchkey.runtime.Loop;

/**
 * All that a process's logic has of the outside world, real or simulated.
 *
 * @param random in a real process, cryptographically strong and safe to share between threads
 */
public record Surroundings(
    Identity self,
    CurrentLayout layouts,
    Settings settings,
    Loop loop,
    Link link,
    RandomGenerator random,
    CommittedLevel level) {
  /** For a process that has just started, and knows nothing of its cluster's level. */
  public Surroundings(
      Identity self,
      Layout layout,
      Settings settings,
      Loop loop,
      Link link,
      RandomGenerator random) {
    this(self, new CurrentLayout(layout), settings, loop, link, random, new CommittedLevel());
  }

  /** As it is now. Shards may be added at any time. */
  public Layout layout() {
    return layouts.get();
  }

  /**
   * For a member of this group, whose calls may then take {@link Detours}. While it knows that it
   * is cut off it opens no tunnels, whose handshakes would hold up those of its rounds at the heal.
   */
  public Surroundings withDetoursThrough(List<String> group, BooleanSupplier isCut) {
    Surroundings far = withDetoursThroughTheThirdRegion(() -> !isCut.getAsBoolean());
    return on(loop, new Detours(far, new ThroughAPeer(this, group)));
  }

  /** Calls to other regions' stores may then take {@link Detours}, while that is worth trying. */
  public Surroundings withDetoursThroughTheThirdRegion(BooleanSupplier worthTrying) {
    return withDetoursThroughTheThirdRegion(worthTrying, () -> false);
  }

  /** The same for a server, which may be one of hundreds. */
  public Surroundings withDetoursThroughTheThirdRegion(
      BooleanSupplier worthTrying, BooleanSupplier oneOfACrowd) {
    return on(loop, new Detours(this, new ThroughTheThirdRegion(this, worthTrying, oneOfACrowd)));
  }

  /** For a part of the same process that has a loop and a link of its own. */
  public Surroundings on(Loop itsLoop, Link itsLink) {
    return new Surroundings(self, layouts, settings, itsLoop, itsLink, random, level);
  }

  /** For requests that go before a level is known to be committed, to processes that support it. */
  public Surroundings sendingAt(int coming) {
    var raised = new CommittedLevel();
    raised.follow(() -> Math.max(coming, level.get()));
    return new Surroundings(self, layouts, settings, loop, link, random, raised);
  }
}
