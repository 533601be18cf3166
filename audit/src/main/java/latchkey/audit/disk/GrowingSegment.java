package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import latchkey.audit.Packer;
import latchkey.audit.Piece;
import latchkey.audit.Tail;
import latchkey.linux.Syncs;
import org.jspecify.annotations.Nullable;

/**
 * A segment that pieces are being added to. One thread at a time writes to it, makes that durable,
 * and confirms it. Any thread may ask how it stands.
 */
final class GrowingSegment {
  /** A sender ends its page within a second, so by now it has died or has turned elsewhere. */
  private static final long OPEN_PAGE_NS = SECONDS.toNanos(5);

  private static final long OPEN_SEGMENT_NS = MILLISECONDS.toNanos(Packer.LONGEST_MS + 60_000);

  /** See {@link WritersFiles#markOf}. */
  private static final long MARKED_NS = SECONDS.toNanos(3);

  private final Catalogue catalogue;
  private final String name;
  private final Volume volume;
  private final List<Piece> unconfirmed = new ArrayList<>();
  private final RecentPieces recent = new RecentPieces();
  private @Nullable OpenFile file;
  private long writtenLength;
  private volatile long length;
  private volatile long deadlineNs = System.nanoTime() + OPEN_PAGE_NS;
  private volatile long grewAtNs;
  private volatile boolean hasEnded;
  private volatile boolean isMarked;
  private volatile long unmarkAtNs;

  GrowingSegment(Catalogue catalogue, String name) {
    this.catalogue = catalogue;
    this.name = name;
    volume = Volume.growing(catalogue.folder().resolve(name));
  }

  Tail tail() {
    return new Tail(name, length);
  }

  /** What follows this length, if that is still in memory. */
  Optional<Piece> recentlyAfter(long bytes) {
    return isForgotten() ? Optional.empty() : recent.from(bytes);
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean isForsaken() {
    return System.nanoTime() - deadlineNs > 0;
  }

  /** Whether its file has been put aside as damaged, or has left the folder. */
  boolean isForgotten() {
    return length > 0 && !volume.equals(catalogue.named(name));
  }

  /** Whether nothing has been confirmed yet, so that its name may not be durable. */
  boolean isNew() {
    return length == 0;
  }

  /**
   * Several senders may bring the same bytes, so only those past the end are written. Returns false
   * if the piece would leave a gap.
   */
  boolean write(Piece piece) throws IOException {
    if (piece.end() <= writtenLength) {
      return true;
    }
    if (hasEnded || piece.offset() > writtenLength) {
      return false;
    }
    var bytes = ByteBuffer.wrap(piece.bytes()).position((int) (writtenLength - piece.offset()));
    while (bytes.hasRemaining()) {
      writtenLength += file().write(bytes);
    }
    unconfirmed.add(piece);
    return true;
  }

  /** What has been written since the last {@link #confirm}. */
  List<Piece> unconfirmed() {
    return unconfirmed;
  }

  void sync() throws IOException {
    if (!unconfirmed.isEmpty()) {
      Syncs.force(requireNonNull(file).channel(), false);
    }
  }

  /** Call it once what was written is durable. It then counts as held. */
  void confirm() throws IOException {
    if (isForgotten() || (file != null && !file.isInPlace(writtenLength))) {
      catalogue.forget(volume);
      throw new IOException(name + " has been moved, changed or put aside as damaged");
    }
    if (unconfirmed.isEmpty()) {
      return;
    }
    Piece.Ending ending = unconfirmed.getLast().ending();
    unconfirmed.forEach(recent::add);
    unconfirmed.forEach(volume::grew);
    unconfirmed.clear();
    length = writtenLength;
    grewAtNs = System.nanoTime();
    deadlineNs = grewAtNs + (ending == Piece.Ending.BATCH ? OPEN_PAGE_NS : OPEN_SEGMENT_NS);
    if (ending == Piece.Ending.SEGMENT) {
      volume.moveTo(volume.path());
      end();
    }
  }

  /** Touches no file. {@link #end} must follow. */
  void refuseMore() {
    hasEnded = true;
  }

  void end() throws IOException {
    unconfirmed.clear();
    writtenLength = length;
    try (OpenFile closing = file) {
      file = null;
      catalogue.stopGrowing(volume, closing != null);
      hasEnded = true;
    }
    unmark();
  }

  /** Lets go of what was needed only for a few seconds. */
  void tidy() throws IOException {
    if (System.nanoTime() - grewAtNs > OPEN_PAGE_NS) {
      recent.clear();
    }
    if (isMarked && System.nanoTime() - unmarkAtNs > 0) {
      unmark();
    }
  }

  private void unmark() throws IOException {
    if (isMarked) {
      isMarked = false;
      Files.deleteIfExists(WritersFiles.markOf(volume.path()));
    }
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      catalogue.startGrowing(volume);
      file = OpenFile.open(volume.path(), CREATE_NEW);
      Files.write(WritersFiles.markOf(volume.path()), new byte[0]);
      unmarkAtNs = System.nanoTime() + MARKED_NS;
      isMarked = true;
    }
    return file.channel();
  }
}
