package latchkey.consensus.floor;

import java.util.function.UnaryOperator;
import latchkey.consensus.Position;

/** What the floor needs of a member's disk. It shows only what has been synced. */
public interface Disk {
  Standing standing();

  /** Changes the standing, and returns once that is synced. */
  void update(UnaryOperator<Standing> change);

  /** The end of the log. */
  Position position();
}
