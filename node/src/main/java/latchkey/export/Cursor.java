package latchkey.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import latchkey.audit.Ranges;
import latchkey.audit.disk.Checksummed;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that one sink has confirmed, and the file that remembers them. The file may be behind
 * or lost, which only sends some records again.
 */
final class Cursor {
  private static final Logger LOG = LoggerFactory.getLogger(Cursor.class);
  private static final String HEADER = "latchkey export cursor 1\n";

  private final Path file;
  private volatile Ranges delivered;

  /** Null at first, so that a file which is damaged, or has no checksum, is written again. */
  private @Nullable Ranges saved;

  private boolean failing;

  Cursor(Path file) {
    this.file = file;
    delivered = read(file);
  }

  /** For any thread. */
  Ranges delivered() {
    return delivered;
  }

  synchronized void add(Ranges confirmed) {
    delivered = delivered.plus(confirmed);
  }

  /** Brings the file up to date. For one thread, which a bad disk may block. */
  void save() {
    Ranges now = delivered;
    if (now.equals(saved)) {
      return;
    }
    try {
      DurableFile.replace(file, HEADER + Checksummed.text(now));
      saved = now;
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot write {}, so a restart would send records again: {}", file, e.toString());
      }
      failing = true;
    }
  }

  /** A last line that has been cut short could name records that were never delivered. */
  private static Ranges read(Path file) {
    try {
      String text = Files.readString(file);
      if (!text.startsWith(HEADER) || !text.endsWith("\n")) {
        throw new IOException("it is not a whole cursor of this release");
      }
      return Checksummed.parse(text.substring(HEADER.length()));
    } catch (NoSuchFileException e) {
      return Ranges.NONE;
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Cannot use {}, so every record is sent again: {}", file, e.getMessage());
      return Ranges.NONE;
    }
  }
}
