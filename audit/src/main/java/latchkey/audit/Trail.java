package latchkey.audit;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** One server's records, for an exporter. Its cursor is the set of those that it has delivered. */
public interface Trail {
  /**
   * About 1 MiB at most of the records that are not in the set, or none if there are none now. They
   * come from the server's own files, or from a member's copies where those lack them. Blocks.
   */
  Batch next(Ranges delivered) throws IOException;

  /**
   * All that {@link #next} could give, as of a moment ago. Empty while that is unknown, as it is
   * until the files have been read. Does not block.
   */
  Optional<Ranges> held();

  /** The time that a record would be given now. */
  long nowMs();

  /**
   * What the members remember that this server had delivered to the sink. It grows as they answer,
   * and {@link #next} takes nothing from one that has not. Does not block.
   */
  Ranges remembered(String sink);

  /**
   * From now on a retention deletes none of this server's records that are outside the set, here or
   * on a member. Any thread may ask the supplier. Call it before the log is started.
   */
  void holdBack(String sink, Supplier<Ranges> delivered);
}
