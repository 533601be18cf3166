package latchkey.feed;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import latchkey.wire.Codec;

/**
 * Notices on their way between regions. A large one is mostly names of devices and groups, which
 * compress well.
 */
public record PackedNotices(int level, byte[] deflated) {
  private static final Codec<Page.Ahead> CODEC = Codec.of(Page.Ahead.class);

  /** More than a member keeps. What is cut short here does not decode. */
  private static final int MOST_BYTES = 32 << 20;

  public static PackedNotices of(Page.Ahead page, int level) {
    var plain = new ByteArrayInputStream(CODEC.encode(page, level));
    return new PackedNotices(level, read(new DeflaterInputStream(plain)));
  }

  public Page.Ahead page() {
    return CODEC.decode(read(new InflaterInputStream(new ByteArrayInputStream(deflated))), level);
  }

  private static byte[] read(InputStream source) {
    try (source) {
      return source.readNBytes(MOST_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
