package latchkey.audit.disk;

import java.io.IOException;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;

/** What a shelf may do with its closed files. Asked on the shelf's own thread. */
public interface Retention {
  default boolean compresses() {
    return true;
  }

  /** Whether archives have the newer form, which holds segments. */
  default boolean hasSegments() {
    return false;
  }

  /** Whether records are synced in one journal, as on a store member. */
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

  /** Whether the folder is searched, and so needs indexes across its files. */
  default boolean isSearched() {
    return false;
  }

  /** Whether large archives are written again, by column. */
  default boolean packs() {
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
