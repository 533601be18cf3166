package latchkey.feed;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** For what is mostly names, on its way between regions. */
final class Deflation {
  /** More than a member keeps. What is cut short here does not decode. */
  private static final int MOST_BYTES = 32 << 20;

  private Deflation() {}

  static byte[] deflate(byte[] plain) {
    return read(new DeflaterInputStream(new ByteArrayInputStream(plain)));
  }

  static byte[] inflate(byte[] deflated) {
    return read(new InflaterInputStream(new ByteArrayInputStream(deflated)));
  }

  private static byte[] read(InputStream source) {
    try (source) {
      return source.readNBytes(MOST_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
