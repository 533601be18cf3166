package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives each closed file of a folder a number that no earlier one had, even one that has since been
 * deleted or moved away. The highest so far is in the name of an empty file, which needs no room.
 */
final class FileNumbers {
  private static final Pattern CLOSED =
      Pattern.compile("audit-([0-9]{9})\\.(jsonl|jsonl\\.zst|columns)");
  private static final Pattern MARK = Pattern.compile("\\.numbered-to-([0-9]{9})");

  private final Path folder;
  private long last = -1;

  FileNumbers(Path folder) {
    this.folder = folder;
  }

  static boolean isNumbered(Path file) {
    return numberOf(file, CLOSED) >= 0;
  }

  /** A new name for a plain file. */
  synchronized Path next() throws IOException {
    Path path;
    do {
      advanceTo(last() + 1);
      path = folder.resolve(String.format(Locale.ROOT, "audit-%09d.jsonl", last));
    } while (isTaken(path));
    return path;
  }

  /** Notes a file that has been put in the folder. */
  synchronized void taken(Path file) throws IOException {
    if (numberOf(file, CLOSED) > last()) {
      advanceTo(numberOf(file, CLOSED));
    }
  }

  private static boolean isTaken(Path name) {
    return Stream.of(Encoding.values()).map(it -> it.nameFor(name)).anyMatch(Files::exists);
  }

  private long last() throws IOException {
    if (last < 0) {
      last = highest(MARK);
      long closed = highest(CLOSED);
      if (closed > last) {
        advanceTo(closed);
      }
    }
    return last;
  }

  private void advanceTo(long number) throws IOException {
    if (Files.exists(mark(last))) {
      Files.move(mark(last), mark(number), StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.write(mark(number), new byte[0]);
    }
    last = number;
  }

  private Path mark(long number) {
    return folder.resolve(String.format(Locale.ROOT, ".numbered-to-%09d", number));
  }

  private long highest(Pattern kind) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.mapToLong(file -> numberOf(file, kind)).reduce(0, Math::max);
    }
  }

  private static long numberOf(Path file, Pattern kind) {
    Matcher name = kind.matcher(file.getFileName().toString());
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }
}
