package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import latchkey.audit.DamagedException;
import latchkey.audit.Extent;
import latchkey.audit.Key;
import latchkey.audit.Page;
import latchkey.audit.Piece;
import latchkey.audit.Stored;
import latchkey.audit.Tail;
import latchkey.linux.FileWriters;
import org.jspecify.annotations.Nullable;

/**
 * One file of records through its life: live or growing, closed, and then compressed with an index.
 * Its name and its form change under its lock, so a reader always opens what the pages describe.
 */
final class Volume {

  /** Where the kernel does not say who writes a file, it is whole once it has rested this long. */
  private static final long REST_MS = 600_000;

  private volatile FileIndex.@Nullable Entry entry;
  private volatile Path path;
  private volatile Extent extent = Extent.EMPTY;
  private volatile boolean hasUnnumbered;
  private volatile long closedBytes;
  private volatile long grownBytes = Long.MAX_VALUE;
  private volatile boolean closedHere;
  private volatile boolean indexed;
  private volatile long indexedAtNs;
  private volatile boolean sorted;
  private volatile boolean hasUnreadableEnd;
  private volatile long learntRecords;
  private int learntPages;
  private boolean endsMidPage;
  private volatile PageKeys keys = new PageKeys();
  private final List<Page> pages = new ArrayList<>();

  /** By offset, of the plain pages that nobody else may write. {@link Sums} outlast a restart. */
  private final Map<Long, CRC32C> checksums = new HashMap<>();

  /** Its extent is empty until it is {@linkplain #load loaded}. */
  Volume(Path path) {
    this.path = path;
  }

  /** A segment that is about to get its first piece. */
  static Volume growing(Path path) {
    var volume = new Volume(path);
    volume.closedHere = true;
    return volume;
  }

  static Path archiveOf(Path plain) {
    return Encoding.FRAMES.nameFor(plain);
  }

  Path path() {
    return path;
  }

  Extent extent() {
    return extent;
  }

  boolean isCompressed() {
    return encoding() != Encoding.PLAIN;
  }

  Encoding encoding() {
    return Encoding.of(path);
  }

  /** How long ago this process found or made its index. */
  Duration indexedFor() {
    return Duration.ofNanos(System.nanoTime() - indexedAtNs);
  }

  boolean isIndexed() {
    return indexed;
  }

  boolean isSegment() {
    return Piece.namesSegment(path.getFileName().toString());
  }

  /** Whether it is an archive from before {@link Sorter}, whose pages may each span a long time. */
  boolean isMixed() {
    return indexed && !sorted && extent.ranges().list().size() > 1;
  }

  /** Whether some bytes follow the records that could be read from a segment with no index. */
  boolean hasUnreadableEnd() {
    return hasUnreadableEnd;
  }

  /** Records from before they had numbers get theirs, and can be found, once it is compressed. */
  boolean hasUnnumbered() {
    return hasUnnumbered;
  }

  /** Reads what a closed file holds. One that starts and ends without numbers is not read yet. */
  void load() throws IOException {
    closedBytes = Files.size(path);
    if (isCompressed()) {
      loadCompressed();
      return;
    }
    try (FileChannel file = FileChannel.open(path)) {
      int length = (int) Math.min(Page.BYTES, file.size());
      hasUnnumbered =
          lacksNumbers(file, 0, length) && lacksNumbers(file, file.size() - length, length);
      loadStart(hasUnnumbered ? 0 : file.size());
    }
  }

  /** Reads the lines that the file had before any was {@linkplain #appended appended}. */
  void loadStart(long end) throws IOException {
    var found = new ArrayList<Page>();
    var sums = new HashMap<Long, CRC32C>();
    try (FileChannel file = openFile()) {
      UnindexedPages.cut(
          file,
          end,
          (offset, lines) -> {
            List<Stored> records = Stored.parseAll(lines);
            if (lines.lines().count() > records.size()) {
              hasUnnumbered = hasUnnumbered || lines.lines().anyMatch(Stored::lacksNumber);
            }
            found.add(new Page(offset, lines.length(), Extent.of(records)));
            sums.computeIfAbsent(offset, _ -> new CRC32C()).update(lines.getBytes(ISO_8859_1));
          });
      if (!Sums.check(path, file, end) && !path.endsWith(Shelf.LIVE_FILE)) {
        sums.clear(); // It may be in the middle of being moved in.
      }
    }
    Extent all = found.stream().map(Page::extent).reduce(Extent.EMPTY, Extent::plus);
    synchronized (this) {
      pages.addAll(0, found);
      checksums.putAll(sums);
      extent = extent.plus(all);
    }
  }

  private void loadCompressed() throws IOException {
    try {
      moveTo(path);
    } catch (DamagedException noIndex) {
      if (!isSegment()) {
        throw noIndex;
      }
      salvage();
    }
  }

  /** Finds the pages of a segment that was still growing when its member stopped. */
  private synchronized void salvage() throws IOException {
    var bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    for (boolean more = true; more && bytes.hasRemaining(); ) {
      Frames.Content frame =
          encoding() == Encoding.COLUMNS ? Frames.salvageColumns(bytes) : Frames.salvage(bytes);
      Extent found = Extent.of(Stored.parseAll(new String(frame.bytes(), ISO_8859_1)));
      if (frame.bytes().length > 0) {
        pages.add(new Page(bytes.position(), frame.length(), found));
        extent = extent.plus(found);
      }
      bytes.position(bytes.position() + frame.length());
      hasUnreadableEnd = frame.trouble() != null;
      more = frame.whole();
    }
  }

  /** Notes a piece that has been synced. */
  synchronized void grew(Piece piece) {
    for (Page page : piece.pages()) {
      if (pages.isEmpty() || page.offset() > pages.getLast().offset()) {
        pages.add(page);
      } else if (page.offset() == pages.getLast().offset()) {
        pages.set(pages.size() - 1, page);
      }
      extent = extent.plus(page.extent());
    }
    endsMidPage = piece.ending() == Piece.Ending.BATCH;
    grownBytes = piece.end();
  }

  /** It takes no lock, and so never waits for the disk. */
  boolean mayBeLongerThan(long bytes) {
    return indexed || grownBytes > bytes;
  }

  /** Call it when nothing more will be added to a segment. */
  void stoppedGrowing() {
    closedBytes = path.toFile().length();
  }

  /** About so many bytes from this offset on, if there are any. They end where a page does. */
  Optional<Piece> after(Tail tail, int mostBytes) throws IOException {
    boolean midPage;
    Pages opened;
    synchronized (this) {
      if (!indexed && pages.isEmpty()) {
        return Optional.empty(); // Its file may have yet to be made.
      }
      if (encoding() != Encoding.of(tail.segment())) {
        return Optional.empty(); // It has been packed, and that name is of its earlier bytes.
      }
      midPage = endsMidPage;
      opened = open();
    }
    try (Pages file = opened) {
      var rest = file.all().stream().filter(page -> page.end() > tail.length()).toList();
      var sent = rest.stream().filter(page -> page.offset() < tail.length() + mostBytes).toList();
      long end = sent.isEmpty() ? tail.length() : sent.getLast().end();
      var ending = midPage && sent.size() == rest.size() ? Piece.Ending.BATCH : Piece.Ending.PAGE;
      for (Page page : sent) {
        file.check(page); // damage must not spread
      }
      if (file instanceof Archive && sent.size() == rest.size()) {
        end = file.file().size();
        ending = Piece.Ending.SEGMENT;
      }
      if (end <= tail.length()) {
        return Optional.empty();
      }
      byte[] bytes = Pages.readAt(file.file(), tail.length(), (int) (end - tail.length()));
      return Optional.of(new Piece(tail.segment(), tail.length(), bytes, sent, ending));
    }
  }

  /** Notes lines that have been synced. */
  synchronized void appended(Page added, ByteBuffer lines) {
    Page last = pages.isEmpty() ? null : pages.getLast();
    if (last != null
        && last.end() == added.offset()
        && last.length() < Page.BYTES
        && checksums.containsKey(last.offset())) {
      Extent both = last.extent().plus(added.extent());
      pages.set(pages.size() - 1, new Page(last.offset(), last.length() + added.length(), both));
    } else {
      pages.add(added);
    }
    checksums.computeIfAbsent(pages.getLast().offset(), _ -> new CRC32C()).update(lines);
    extent = extent.plus(added.extent());
  }

  synchronized void rename(Path to) throws IOException {
    closedBytes = Files.size(path);
    closedHere = true;
    Path sums = Sums.beside(path);
    path = Files.move(path, to);
    var _ = sums.toFile().renameTo(Sums.beside(to).toFile());
  }

  /** Whether somebody has written to a closed file since it was read, or has taken it away. */
  boolean hasChanged() {
    return path.toFile().length() != closedBytes;
  }

  /** Whether a segment that is growing lacks bytes that it had, or has been taken away. */
  boolean isCutShort() {
    long end;
    synchronized (this) {
      end = pages.isEmpty() ? 0 : pages.getLast().end();
    }
    return path.toFile().length() < end;
  }

  /** Whether a closed file is whole, and as it was read. One that is moved in comes in pieces. */
  boolean isAtRest() throws IOException {
    FileWriters writers = FileWriters.of(path);
    if (writers == FileWriters.SOME || hasChanged()) {
      return false;
    }
    return writers == FileWriters.NONE || closedHere || restedMs() >= REST_MS;
  }

  /** A move keeps the old time of modification, but not that of change. */
  private long restedMs() throws IOException {
    var changed = (FileTime) Files.getAttribute(path, "unix:ctime");
    return System.currentTimeMillis() - changed.toMillis();
  }

  synchronized Pages open() throws IOException {
    if (indexed) {
      return Archive.open(path);
    }
    var sums = new HashMap<Long, Long>();
    checksums.forEach((offset, sum) -> sums.put(offset, sum.getValue()));
    return new UnindexedPages(openFile(), List.copyOf(pages), sums, encoding(), keys);
  }

  /** False only if earlier searches have shown that it lacks one of these. It touches no file. */
  boolean mayHave(List<Key> wanted) {
    return indexed || aPageMayHave(wanted);
  }

  private synchronized boolean aPageMayHave(List<Key> wanted) {
    return pages.isEmpty() || keys.anyMayHave(pages, wanted);
  }

  /** How many records of a growing segment came after those whose keys it has learnt. */
  long unlearnt() {
    return extent.ranges().count() - learntRecords;
  }

  /** For one thread. Reads its new pages for their keys, so that a search need not. */
  void learnKeys() throws IOException {
    learntRecords = extent.ranges().count();
    try (Pages file = open()) {
      List<Page> all = file instanceof UnindexedPages ? file.all() : List.of();
      while (learntPages < all.size() - 1) {
        Page page = all.get(learntPages++);
        file.learn(page, file.read(page));
      }
    }
  }

  /** Its place in an index across files, if it has one. */
  FileIndex.@Nullable Entry entry() {
    return entry;
  }

  void enter(FileIndex.@Nullable Entry place) {
    entry = place;
  }

  /** Writes the archive that is to take a closed file's place. */
  void compressTo(OutputStream out, boolean markSorted) throws IOException {
    try (Pages source = open();
        var writer = new Archive.Writer(out)) {
      var sorter = new Sorter(writer);
      if (isCompressed()) {
        for (Page page : source.all()) {
          String lines = new String(source.read(page), ISO_8859_1);
          sorter.add(indexed ? lines : lines.substring(0, lines.lastIndexOf('\n') + 1));
        }
      } else {
        for (Page page : source.all()) {
          source.read(page); // damage must not get a checksum of its own
        }
        var numbering = new Numbering();
        UnindexedPages.cut(
            source.file(),
            source.file().size(),
            (_, lines) -> sorter.add(hasUnnumbered ? numbering.apply(lines) : lines));
      }
      sorter.flush();
      writer.finish(markSorted);
    }
  }

  /** From now on its records are read from this archive. */
  void moveTo(Path archive) throws IOException {
    Extent all = Archive.extentOf(archive);
    closedBytes = Files.size(archive);
    sorted = Archive.isSorted(archive);
    synchronized (this) {
      indexedAtNs = System.nanoTime();
      indexed = true;
      path = archive;
      extent = all;
      hasUnnumbered = false;
      pages.clear();
      checksums.clear();
      keys = new PageKeys();
    }
  }

  private static boolean lacksNumbers(FileChannel file, long offset, int length)
      throws IOException {
    String lines = new String(Pages.readAt(file, offset, length), ISO_8859_1);
    return Stored.parseAll(lines).isEmpty() && lines.lines().anyMatch(Stored::lacksNumber);
  }

  private synchronized FileChannel openFile() throws IOException {
    return FileChannel.open(path);
  }
}
