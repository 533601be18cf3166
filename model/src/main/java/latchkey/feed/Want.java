package latchkey.feed;

/**
 * What a mirror needs next.
 *
 * @param after its index
 * @param image the index of the image that it is collecting, or 0. It is offered no older one by a
 *     source that has reached that index
 * @param part how many parts of that image it has
 */
public record Want(long after, long image, int part) {}
