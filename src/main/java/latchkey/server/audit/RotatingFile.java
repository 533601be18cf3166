package latchkey.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.linux.Syncs;
import org.jspecify.annotations.Nullable;

/**
 * Lines on disk, in {@code audit.jsonl} and the numbered files that came before it.
 *
 * <p>A file holds whole lines only. What a crash or a failed write leaves of a line was never
 * acknowledged, and is cut off before the next one is written.
 */
final class RotatingFile implements Closeable {
  static final String CURRENT = "audit.jsonl";
  private static final Pattern ROTATED = Pattern.compile("audit-([0-9]{9})\\.jsonl");
  private static final int SCAN_BYTES = 8192;

  private final Path directory;
  private final long maxFileBytes;
  private final int maxFiles;
  private @Nullable FileChannel current;

  /** Opens the file at once, so that a directory that cannot be used stops the start. */
  RotatingFile(Path directory, long maxFileBytes, int maxFiles) throws IOException {
    this.directory = directory;
    this.maxFileBytes = maxFileBytes;
    this.maxFiles = maxFiles;
    current();
  }

  /** Returns once these whole lines are on disk. After a failure, the next call starts afresh. */
  void append(ByteBuffer lines) throws IOException {
    try {
      long size = current().position();
      if (size > 0 && size + lines.remaining() > maxFileBytes) {
        rotate();
      }
      FileChannel file = current();
      while (lines.hasRemaining()) {
        file.write(lines);
      }
      Syncs.force(file, false);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = current) {
      current = null;
    }
  }

  private FileChannel current() throws IOException {
    if (current != null) {
      return current;
    }
    Files.createDirectories(directory);
    var permissions =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----"));
    FileChannel file =
        FileChannel.open(directory.resolve(CURRENT), Set.of(CREATE, READ, WRITE), permissions);
    current = file;
    long end = endOfLastLine(file);
    file.truncate(end).position(end);
    try (FileChannel names = FileChannel.open(directory)) {
      Syncs.force(names, true);
    }
    return file;
  }

  private void rotate() throws IOException {
    close();
    List<Long> numbers = rotatedNumbers();
    long next = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
    Files.move(directory.resolve(CURRENT), rotated(next));
    int othersKept = maxFiles - 2; // beside the one just rotated and the new current one
    for (long number : numbers.subList(0, Math.max(0, numbers.size() - othersKept))) {
      Files.deleteIfExists(rotated(number));
    }
  }

  private List<Long> rotatedNumbers() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> ROTATED.matcher(file.getFileName().toString()))
          .filter(name -> name.matches())
          .map(name -> Long.valueOf(name.group(1)))
          .sorted()
          .toList();
    }
  }

  private Path rotated(long number) {
    return directory.resolve(String.format(Locale.ROOT, "audit-%09d.jsonl", number));
  }

  private static long endOfLastLine(FileChannel file) throws IOException {
    var block = ByteBuffer.allocate(SCAN_BYTES);
    for (long end = file.size(); end > 0; end -= SCAN_BYTES) {
      long start = Math.max(0, end - SCAN_BYTES);
      int read = file.read(block.clear().limit((int) (end - start)), start);
      for (int i = read - 1; i >= 0; i--) {
        if (block.get(i) == '\n') {
          return start + i + 1;
        }
      }
    }
    return 0;
  }
}
