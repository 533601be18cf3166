package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import latchkey.audit.Extent;
import latchkey.audit.Stored;
import latchkey.linux.DurableFile;
import latchkey.linux.FileWriters;

/**
 * One file of records through its life: live, closed, and then compressed. Its name and its form
 * change under its lock, so a reader always opens what the pages describe.
 */
final class Volume {
  static final String COMPRESSED = ".zst";
  static final String DRAFT = "compressing.draft";

  /** Where the kernel does not say who writes a file, it is whole once it has rested this long. */
  private static final long REST_MS = 600_000;

  private volatile Path path;
  private volatile Extent extent = Extent.EMPTY;
  private volatile boolean hasUnnumbered;
  private volatile long closedBytes;
  private volatile boolean closedHere;
  private final List<Page> pages = new ArrayList<>();

  /** Its extent is empty until it is {@linkplain #load loaded}. */
  Volume(Path path) {
    this.path = path;
  }

  static Path archiveOf(Path plain) {
    return plain.resolveSibling(plain.getFileName() + COMPRESSED);
  }

  Path path() {
    return path;
  }

  Extent extent() {
    return extent;
  }

  boolean isCompressed() {
    return path.toString().endsWith(COMPRESSED);
  }

  /** Records from before they had numbers get theirs, and can be found, once it is compressed. */
  boolean hasUnnumbered() {
    return hasUnnumbered;
  }

  /** Reads what a closed file holds. One that starts and ends without numbers is not read yet. */
  void load() throws IOException {
    closedBytes = Files.size(path);
    if (isCompressed()) {
      extent = Archive.extentOf(path);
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
    try (FileChannel file = openFile()) {
      PlainPages.cut(
          file,
          end,
          (offset, lines) -> {
            List<Stored> records = Stored.parseAll(lines);
            if (lines.lines().count() > records.size()) {
              hasUnnumbered = hasUnnumbered || lines.lines().anyMatch(Stored::lacksNumber);
            }
            found.add(new Page(offset, lines.length(), Extent.of(records)));
          });
    }
    Extent all = found.stream().map(Page::extent).reduce(Extent.EMPTY, Extent::plus);
    synchronized (this) {
      pages.addAll(0, found);
      extent = extent.plus(all);
    }
  }

  /** Notes lines that have been synced. */
  synchronized void appended(Page added) {
    Page last = pages.isEmpty() ? null : pages.getLast();
    if (last != null && last.end() == added.offset() && last.length() < Page.BYTES) {
      Extent both = last.extent().plus(added.extent());
      pages.set(pages.size() - 1, new Page(last.offset(), last.length() + added.length(), both));
    } else {
      pages.add(added);
    }
    extent = extent.plus(added.extent());
  }

  synchronized void rename(Path to) throws IOException {
    closedBytes = Files.size(path);
    closedHere = true;
    path = Files.move(path, to);
  }

  /** Whether somebody has written to a closed file since it was read, or has taken it away. */
  boolean hasChanged() {
    return path.toFile().length() != closedBytes;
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
    return isCompressed() ? Archive.open(path) : new PlainPages(openFile(), List.copyOf(pages));
  }

  /** Writes a closed file's archive, and syncs it. */
  void compressTo(Path draft) throws IOException {
    Files.deleteIfExists(draft);
    Files.createFile(draft, RotatingFile.PERMISSIONS);
    try (FileChannel file = openFile()) {
      DurableFile.writeDraft(
          draft,
          out -> {
            try (var writer = new Archive.Writer(out)) {
              var numbering = new Numbering();
              PlainPages.cut(
                  file,
                  file.size(),
                  (_, lines) -> writer.addPage(hasUnnumbered ? numbering.apply(lines) : lines));
              writer.finish();
            }
          });
    }
  }

  /** From now on its records are read from this archive. */
  void moveTo(Path archive) throws IOException {
    Extent all = Archive.extentOf(archive);
    closedBytes = Files.size(archive);
    synchronized (this) {
      path = archive;
      extent = all;
      hasUnnumbered = false;
      pages.clear();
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
