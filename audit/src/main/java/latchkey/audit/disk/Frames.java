package latchkey.audit.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import latchkey.audit.DamagedException;
import latchkey.audit.Page;
import latchkey.audit.columns.ColumnPage;
import latchkey.audit.columns.Selection;
import org.jspecify.annotations.Nullable;

/** Reads Zstandard frames (RFC 8878), even one that has not ended. */
final class Frames {
  private static final int MAX_CONTENT_BYTES = 256 << 20;

  /** The first buffer is sized by these, since most frames of an index are tiny. */
  private static final int USUAL_RATIO = 20;

  private static final int LEAST_BYTES = 1024;

  private static final int PASSING_BYTES = 8192;

  /**
   * What a frame holds.
   *
   * @param length how many of its bytes that took
   * @param trouble why it cannot be read further, if that is not for want of bytes
   */
  record Content(byte[] bytes, int length, boolean whole, @Nullable ZstdException trouble) {}

  private Frames() {}

  /** The content of a frame that has to be sound, and if so asked whole. */
  static byte[] read(FileChannel file, long offset, int length, boolean whole) throws IOException {
    return read(file, offset, length, whole, true);
  }

  /** Throws what {@link #read} would, and makes far less garbage. */
  static void check(FileChannel file, long offset, int length, boolean whole) throws IOException {
    read(file, offset, length, whole, false);
  }

  private static byte[] read(
      FileChannel file, long offset, int length, boolean whole, boolean keeps) throws IOException {
    Content content = decode(ByteBuffer.wrap(Pages.readAt(file, offset, length)), length, keeps);
    if (content.trouble() != null || (whole && !content.whole())) {
      String why = content.trouble() == null ? "it is cut short" : content.trouble().getMessage();
      throw new DamagedException("the frame at " + offset + " is bad: " + why);
    }
    return content.bytes();
  }

  /** All that can be trusted of the frame at the buffer's position, which is left alone. */
  static Content salvage(ByteBuffer input) {
    Content content = decode(input.slice(), input.remaining(), true);
    if (content.trouble() == null) {
      return content;
    }
    if (content.trouble().getErrorCode() == Zstd.errChecksumWrong()) {
      return new Content(new byte[0], 0, false, content.trouble());
    }
    return decode(
        input.slice(), 1, true); // a call that fails does not say what it had decoded by then
  }

  /** The same for a {@link ColumnPage}, which is of use only whole. */
  static Content salvageColumns(ByteBuffer input) {
    byte[] rest = Arrays.copyOfRange(input.array(), input.position(), input.limit());
    try {
      if (rest.length >= ColumnPage.HEAD_BYTES && ColumnPage.starts(rest)) {
        ColumnPage page = ColumnPage.of(rest);
        if (page.length() <= rest.length) {
          return new Content(new Selection(page).lines(), page.length(), true, null);
        }
      }
      return new Content(new byte[0], 0, false, null);
    } catch (IOException e) {
      return new Content(new byte[0], 0, false, new ZstdException(Zstd.errGeneric(), e.toString()));
    }
  }

  /** Unless it {@code keeps} the bytes, it gives only the last few of them. */
  private static Content decode(ByteBuffer input, int step, boolean keeps) {
    int end = input.limit();
    int mostAtFirst = keeps ? Page.BYTES + Page.BYTES / 4 : PASSING_BYTES;
    var out = ByteBuffer.allocate(Math.clamp((long) USUAL_RATIO * end, LEAST_BYTES, mostAtFirst));
    int length = 0;
    int decoded = 0;
    boolean whole = false;
    ZstdException trouble = null;
    try (var zstd = new ZstdDecompressCtx()) {
      while (!whole && (input.position() < end || !out.hasRemaining())) {
        if (!out.hasRemaining() && !keeps) {
          decoded = out.clear().position();
        } else if (!out.hasRemaining()) {
          if (out.capacity() >= MAX_CONTENT_BYTES) {
            throw new ZstdException(Zstd.errGeneric(), "it is too large");
          }
          out = ByteBuffer.allocate(2 * out.capacity()).put(out.flip());
        }
        input.limit((int) Math.min(end, (long) input.position() + step));
        whole = zstd.decompressByteBufferStream(out, input);
        length = whole || out.position() > decoded ? input.position() : length;
        decoded = out.position();
      }
    } catch (ZstdException e) {
      trouble = e;
    }
    return new Content(Arrays.copyOf(out.array(), decoded), length, whole, trouble);
  }
}
