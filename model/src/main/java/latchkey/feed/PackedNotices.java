package latchkey.feed;

import latchkey.wire.Codec;

/**
 * Notices on their way between regions. A large one is mostly names of devices and groups, which
 * compress well.
 */
public record PackedNotices(int level, byte[] deflated) {
  private static final Codec<Page.Ahead> CODEC = Codec.of(Page.Ahead.class);

  public static PackedNotices of(Page.Ahead page, int level) {
    return new PackedNotices(level, Deflation.deflate(CODEC.encode(page, level)));
  }

  public Page.Ahead page() {
    return CODEC.decode(Deflation.inflate(deflated), level);
  }
}
