package latchkey.server.snapshot;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.function.Consumer;
import latchkey.feed.Page;
import latchkey.model.Keyring;
import latchkey.model.Keyring.Purpose;
import latchkey.wire.Bytes;

/**
 * The snapshot format: a magic number, a version, and pages of the feed, each sealed by itself so
 * that no whole snapshot is ever in memory.
 *
 * <p>A page opens only for this version, cluster and region, under its file's name, and after the
 * page that was written before it. That proves who wrote a snapshot, not that it was the last one.
 */
public record Seal(Keyring keyring, String cluster, String region) {
  private static final int MAGIC = 0x4c4b534e; // "LKSN"
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_PAGE_BYTES = 16 << 20;
  private static final int LINK_BYTES = 16;

  void write(Span span, Iterator<? extends Page> pages, OutputStream stream) throws IOException {
    var out = new DataOutputStream(stream);
    out.writeInt(MAGIC);
    out.writeInt(FORMAT_VERSION);
    String link = "";
    while (pages.hasNext()) {
      byte[] sealed =
          keyring
              .seal(Purpose.SNAPSHOT, context(span, link), Page.CODEC.encode(pages.next()))
              .array();
      out.writeInt(sealed.length);
      out.write(sealed);
      link = linkFrom(sealed);
    }
    out.writeInt(0);
  }

  /** Hands on each page that opens, and throws at the first that does not. */
  void read(Span span, InputStream stream, Consumer<Page> pages) throws IOException {
    var in = new DataInputStream(stream);
    if (in.readInt() != MAGIC) {
      throw new IOException("it is not a snapshot");
    }
    int version = in.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException("its format version is " + version + ", not " + FORMAT_VERSION);
    }
    String link = "";
    for (int length = in.readInt(); length != 0; length = in.readInt()) {
      if (length < 0 || length > MAX_PAGE_BYTES) {
        throw new IOException("it is damaged");
      }
      var sealed = new byte[length];
      in.readFully(sealed);
      byte[] page =
          keyring
              .open(Purpose.SNAPSHOT, context(span, link), new Bytes(sealed))
              .orElseThrow(
                  () ->
                      new IOException("it is damaged, renamed, or from another cluster or region"));
      pages.accept(Page.CODEC.decode(page));
      link = linkFrom(sealed);
    }
  }

  private String context(Span span, String link) {
    return String.join("\n", Integer.toString(FORMAT_VERSION), cluster, region, span.name(), link);
  }

  private static String linkFrom(byte[] sealed) {
    return HexFormat.of().formatHex(sealed, sealed.length - LINK_BYTES, sealed.length);
  }
}
