package latchkey.feed;

import latchkey.wire.Since;

/**
 * What a mirror needs next.
 *
 * @param after its index
 * @param image the index of the image that it is collecting, or 0. It is offered no older one by a
 *     source that has reached that index
 * @param part how many parts of that image it has
 * @param chain that of its view, if it wants no image of another history
 */
public record Want(long after, long image, int part, @Since(6) long chain) {
  public Want(long after, long image, int part) {
    this(after, image, part, Chain.UNKNOWN);
  }
}
