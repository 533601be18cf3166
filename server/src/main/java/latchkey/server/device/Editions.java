package latchkey.server.device;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import latchkey.model.estate.Estate;

/**
 * Tells when the devices that were found must be found again. Estates in a row share an edition if
 * they have the same devices and platforms, as they do after an edit of grants. For any thread.
 */
final class Editions {
  /** Only its identity counts. */
  static final class Edition {}

  /** The estate is held weakly, so that an idle port keeps no old one alive. */
  private record Latest(Reference<Estate> estate, Edition edition) {}

  /** The signature of a principal whom no grant covers. */
  private static final long NOBODY = 0;

  private volatile Latest latest = new Latest(new WeakReference<>(Estate.EMPTY), new Edition());

  Edition of(Estate estate) {
    Latest last = latest;
    if (last.estate().refersTo(estate)) {
      return last.edition();
    }
    Estate before = last.estate().get();
    boolean isAlike = before != null && estate.givesTheSameAs(before, NOBODY);
    Edition edition = isAlike ? last.edition() : new Edition();
    latest = new Latest(new WeakReference<>(estate), edition);
    return edition;
  }
}
