package latchkey.audit.disk;

import java.nio.ByteBuffer;
import latchkey.audit.Page;

/** Turns lines into bytes, in one buffer that is used again. For one thread. */
final class Scratch {
  private byte[] bytes = new byte[0];

  /** Valid until the next call. Each character of a stored line is one byte. */
  @SuppressWarnings("deprecation")
  ByteBuffer bytesOf(String lines) {
    if (bytes.length < lines.length()) {
      bytes = new byte[Math.max(lines.length(), Page.BYTES)];
    }
    lines.getBytes(0, lines.length(), bytes, 0);
    return ByteBuffer.wrap(bytes, 0, lines.length());
  }
}
