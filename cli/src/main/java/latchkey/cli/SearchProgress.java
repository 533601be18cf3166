package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import latchkey.api.AuditReply;

/** Says on standard error how far a long search has come: on a terminal, in one line. */
final class SearchProgress {
  private static final long GAP_NS = SECONDS.toNanos(1);

  private final boolean isOnATerminal = isOnATerminal();
  private final boolean isWanted;
  private long dueNs = System.nanoTime() + GAP_NS;
  private long found;
  private int shownLength;

  SearchProgress(boolean always) {
    isWanted = always || isOnATerminal;
  }

  /** Takes each page but the last. */
  void show(AuditReply page) throws IOException {
    found += page.records().size();
    if (!isWanted || page.reached() == null || System.nanoTime() - dueNs < 0) {
      return;
    }
    String text =
        Terminal.oneLine("Searched up to " + page.reached() + ", and found " + found + '.');
    if (isOnATerminal) {
      draw(text + " Ctrl-C stops.");
    } else {
      System.err.println(text);
      dueNs = System.nanoTime() + GAP_NS;
    }
  }

  /** Call it before anything else is printed. */
  void clear() throws IOException {
    if (shownLength > 0) {
      draw(" ".repeat(shownLength));
      shownLength = 0;
    }
  }

  /** {@link System#err} would escape the carriage return. */
  private void draw(String text) throws IOException {
    new FileOutputStream(FileDescriptor.err).write((text + '\r').getBytes(UTF_8));
    shownLength = text.length();
  }

  private static boolean isOnATerminal() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/2"))
          .toString()
          .matches("/dev/(pts/|tty).*");
    } catch (IOException _) {
      return false;
    }
  }
}
