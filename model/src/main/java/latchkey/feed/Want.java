package latchkey.feed;

import latchkey.wire.Since;

/**
 * What a mirror needs next.
 *
 * @param after its index
 * @param image the index of the image that it is collecting, or the id of the patch, or 0. It is
 *     offered no older image by a source that has reached that index
 * @param part how many parts of that image or patch it has
 * @param chain that of its view, if it wants no image of another history
 * @param takesPatches see {@link PatchPublisher}
 */
public record Want(
    long after, long image, int part, @Since(6) long chain, @Since(7) boolean takesPatches) {
  public Want(long after, long image, int part) {
    this(after, image, part, Chain.UNKNOWN);
  }

  public Want(long after, long image, int part, long chain) {
    this(after, image, part, chain, false);
  }

  public Want orPatches() {
    return new Want(after, image, part, chain, true);
  }
}
