package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import latchkey.audit.Extent;
import latchkey.audit.Stored;
import latchkey.linux.DurableFile;

/**
 * One file of records through its life: live, closed, and then compressed. Its name and its form
 * change under its lock, so a reader always opens what the pages describe.
 */
final class Volume {
  static final String COMPRESSED = ".zst";
  static final String DRAFT = "compressing.draft";

  private volatile Path path;
  private volatile Extent extent = Extent.EMPTY;
  private volatile boolean hasUnnumbered;
  private final List<Page> pages = new ArrayList<>();

  /** Its extent is empty until it is {@linkplain #load loaded}. */
  Volume(Path path) {
    this.path = path;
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
    path = Files.move(path, to);
  }

  synchronized Pages open() throws IOException {
    return isCompressed() ? Archive.open(path) : new PlainPages(openFile(), List.copyOf(pages));
  }

  /** Replaces a closed file with its archive. After a crash, either or both may be left. */
  void compress() throws IOException {
    Path plain = path;
    Path archive = plain.resolveSibling(plain.getFileName() + COMPRESSED);
    Path draft = plain.resolveSibling(DRAFT);
    Files.deleteIfExists(draft);
    Files.createFile(draft, RotatingFile.PERMISSIONS);
    try (FileChannel file = FileChannel.open(plain)) {
      DurableFile.replace(
          archive,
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
    Extent all = Archive.extentOf(archive);
    synchronized (this) {
      path = archive;
      extent = all;
      hasUnnumbered = false;
      pages.clear();
    }
    Files.delete(plain);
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
