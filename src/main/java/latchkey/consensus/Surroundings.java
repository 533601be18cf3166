package latchkey.consensus;

import java.util.random.RandomGenerator;
import latchkey.link.Identity;
import latchkey.link.Link;
import latchkey.model.Layout;
import latchkey.model.Settings;
import latchkey.runtime.Loop;

/**
 * All that a process's logic has of the outside world, real or simulated.
 *
 * @param random in a real process, cryptographically strong and safe to share between threads
 */
public record Surroundings(
    Identity self,
    Layout layout,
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
    this(self, layout, settings, loop, link, random, new CommittedLevel());
  }

  /** For requests that go before a level's commit, to processes that are known to support it. */
  public Surroundings sendingAt(int coming) {
    var fixed = new CommittedLevel();
    fixed.follow(() -> coming);
    return new Surroundings(self, layout, settings, loop, link, random, fixed);
  }
}
