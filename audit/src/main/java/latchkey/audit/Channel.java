package latchkey.audit;

import java.util.function.IntSupplier;
import latchkey.link.Link;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;

/**
 * A loop, and a link whose replies arrive on it.
 *
 * @param level the feature level that the process knows to be committed
 */
public record Channel(Loop loop, Link link, IntSupplier level) {
  public boolean has(Feature feature) {
    return feature.isOnAt(level.getAsInt());
  }
}
