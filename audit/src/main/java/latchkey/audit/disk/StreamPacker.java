package latchkey.audit.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Packer;
import latchkey.audit.Page;
import latchkey.audit.Piece;

/**
 * Makes an {@link Archive} a batch at a time. A page's frame is flushed after each batch, so a
 * member can read every record that it has, and later batches still refer back to earlier ones.
 */
final class StreamPacker implements Packer {
  /** journal/audit-segments.md has what other levels give. */
  private static final int LEVEL = 9;

  /**
   * An eighth of the time. Large batches come out about as small as others do at the full level.
   */
  private static final int HASTY_LEVEL = 1;

  /** It is used after a page whose batches had this size on average, which is 30 records. */
  private static final int LARGE_BATCH_BYTES = 10_000;

  private static final int WINDOW_LOG = 18;
  private static final int TABLE_LOG = 14;

  /** The whole segment stays in memory until it is the live file's archive. */
  private static final long MAX_BYTES = 16 << 20;

  private static final long SHORT_BYTES = 8 << 20;

  /** A whole segment, which had so many bytes before compression. */
  record Packed(Extent extent, long plainBytes, CompletableFuture<List<byte[]>> parts) {}

  private final String name;
  private final long maxPlainBytes;
  private final Executor indexer;
  private final Consumer<Packed> closeFile;
  private final ZstdCompressCtx zstd =
      new ZstdCompressCtx()
          .setLevel(LEVEL)
          .setChecksum(true)
          .setWindowLog(WINDOW_LOG)
          .setHashLog(TABLE_LOG)
          .setChainLog(TABLE_LOG);
  private final Scratch scratch = new Scratch();
  private final List<String> unindexed = new ArrayList<>();
  private final List<Page> pages = new ArrayList<>();
  private final List<byte[]> frames = new ArrayList<>();
  private ByteBuffer frame = ByteBuffer.allocate(Page.BYTES);
  private Extent inPage = Extent.EMPTY;
  private CompletableFuture<KeyIndex> keys = completedFuture(new KeyIndex());
  private long pageAt;
  private long plainInPage;
  private long plainBytes;
  private boolean mayHasten;
  private boolean beganWithFile = true;

  /**
   * @param indexer may refuse, if it is behind
   * @param closeFile is given a full segment, which may serve as the live file's archive
   */
  StreamPacker(String name, long maxPlainBytes, Executor indexer, Consumer<Packed> closeFile) {
    this.name = name;
    this.maxPlainBytes = maxPlainBytes;
    this.indexer = indexer;
    this.closeFile = closeFile;
  }

  @Override
  public boolean takes(Batch batch) {
    if (mayHasten && !beganWithFile && plainBytes >= SHORT_BYTES && willFill(batch)) {
      return false;
    }
    return plainBytes + batch.lines().length() <= maxPlainBytes && pageAt < MAX_BYTES;
  }

  /**
   * Says that the live file has earlier records, and so must be compressed a second time. A busy
   * segment then ends soon, and closes that file while it is small.
   */
  void beginsInMidFile() {
    beganWithFile = false;
  }

  private boolean willFill(Batch next) {
    Extent first = pages.isEmpty() ? inPage : pages.getFirst().extent();
    long ageMs = next.extent().newestMs() - first.newestMs();
    return ageMs < Packer.LONGEST_MS * plainBytes / maxPlainBytes;
  }

  @Override
  public void allowHaste() {
    mayHasten = true;
  }

  @Override
  public Piece add(Batch batch) {
    String lines = batch.lines();
    unindexed.add(lines);
    inPage = inPage.plus(batch.extent());
    plainBytes += lines.length();
    plainInPage += lines.length();
    return compress(lines, plainInPage >= Page.BYTES);
  }

  @Override
  public Optional<Piece> endPage() {
    return plainInPage == 0 ? Optional.empty() : Optional.of(compress("", true));
  }

  @Override
  public CompletableFuture<Piece> seal(boolean full) {
    zstd.close();
    CompletableFuture<byte[]> index = keys.thenApplyAsync(this::index, indexer);
    if (full && pageAt < MAX_BYTES) {
      Extent all = pages.stream().map(Page::extent).reduce(Extent.EMPTY, Extent::plus);
      var parts = index.thenApply(end -> Stream.concat(frames.stream(), Stream.of(end)).toList());
      closeFile.accept(new Packed(all, plainBytes, parts));
    }
    return index.thenApply(end -> new Piece(name, pageAt, end, List.of(), Piece.Ending.SEGMENT));
  }

  private Piece compress(String lines, boolean endsPage) {
    int from = frame.position();
    ByteBuffer input = scratch.bytesOf(lines);
    var directive = endsPage ? EndDirective.END : EndDirective.FLUSH;
    while (!zstd.compressByteBufferStream(frame, input, directive)) {
      frame = ByteBuffer.allocate(2 * frame.capacity()).put(frame.flip());
    }
    var page = new Page(pageAt, frame.position(), inPage);
    byte[] bytes = Arrays.copyOfRange(frame.array(), from, frame.position());
    if (endsPage) {
      pages.add(page);
      boolean busy = plainInPage / unindexed.size() >= LARGE_BATCH_BYTES;
      zstd.setLevel(mayHasten && busy ? HASTY_LEVEL : LEVEL);
      indexPage();
      frames.add(Arrays.copyOf(frame.array(), frame.position()));
      frame.clear();
      pageAt = page.end();
      inPage = Extent.EMPTY;
      plainInPage = 0;
    }
    var ending = endsPage ? Piece.Ending.PAGE : Piece.Ending.BATCH;
    return new Piece(name, page.offset() + from, bytes, List.of(page), ending);
  }

  /** No acknowledgement waits for this, so another thread does it, a page at a time. */
  private void indexPage() {
    List<String> batches = List.copyOf(unindexed);
    unindexed.clear();
    keys =
        keys.thenApplyAsync(
            index -> {
              batches.forEach(index::scan);
              index.endPage();
              return index;
            },
            indexer);
  }

  private byte[] index(KeyIndex ofPages) {
    var out = new ByteArrayOutputStream();
    try (var writer = new Archive.Writer(out, pages, ofPages)) {
      writer.finish(true);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return out.toByteArray();
  }
}
