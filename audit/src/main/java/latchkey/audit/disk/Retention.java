package latchkey.audit.disk;

import java.io.IOException;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;

/** What a shelf may do with its closed files. Asked on the shelf's own thread. */
public interface Retention {
  default boolean compresses() {
    return true;
  }

  /** Whether {@link Feature#AUDIT_SEGMENTS} is on, so that archives may have the newer form. */
  default boolean hasSegments() {
    return false;
  }

  /** Whether {@link Feature#AUDIT_JOURNAL} is on. */
  default boolean hasJournal() {
    return false;
  }

  /** Whether passes may be seconds apart while there is nothing to do. */
  default boolean rests() {
    return false;
  }

  /** Whether archives that mix servers' records are written again, sorted. */
  default boolean sorts() {
    return false;
  }

  /** Called until it succeeds, before the shelf answers for what it holds. */
  default void load(Ranges held) throws IOException {}

  /** Called before each pass through the files. */
  default void prepare() throws IOException {}

  /** {@code newerFiles} counts the closed ones only. */
  default boolean mayDelete(Extent file, int newerFiles) {
    return false;
  }
}
