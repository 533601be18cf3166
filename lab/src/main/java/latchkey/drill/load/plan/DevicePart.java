package latchkey.drill.load.plan;

import java.util.Optional;

/**
 * The devices that one load process plays.
 *
 * @param region the only one whose devices it plays, if there is one
 * @param part of that region's devices, or else of all
 */
public record DevicePart(Optional<String> region, Part part) {
  public static DevicePart ofAll(Part part) {
    return new DevicePart(Optional.empty(), part);
  }

  /** Reads {@code REGION:I/N}. */
  public static DevicePart parse(String text) {
    int colon = text.indexOf(':');
    if (colon < 1) {
      throw new IllegalArgumentException(
          "a part of a region's devices is written like west:2/5, not '" + text + "'");
    }
    return new DevicePart(
        Optional.of(text.substring(0, colon)), Part.parse(text.substring(colon + 1)));
  }

  public boolean includes(String regionName) {
    return region.map(regionName::equals).orElse(true);
  }
}
