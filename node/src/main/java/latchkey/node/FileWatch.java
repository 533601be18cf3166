package latchkey.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import latchkey.model.Digest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a process read some of its files again when they change. Files that cannot be used, as while
 * they are being copied, leave things as they were.
 */
final class FileWatch {
  /** Reads the files and puts them to use, or fails and changes nothing. */
  interface Reader {
    void read() throws IOException, GeneralSecurityException;
  }

  static final long PERIOD_MS = 2000;

  private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);

  private final String process;
  private final List<Watched> all = new CopyOnWriteArrayList<>();

  FileWatch(String process) {
    this.process = process;
  }

  /** {@code what} names the files' contents for the log. */
  void add(String what, List<Path> files, Reader reader) {
    all.add(new Watched(what, files, reader));
  }

  /** For one thread, which may wait for the disk. */
  void look() {
    all.forEach(Watched::look);
  }

  private final class Watched {
    final String what;
    final List<Path> files;
    final Reader reader;
    List<Optional<Digest>> taken;
    String complaint = "";

    Watched(String what, List<Path> files, Reader reader) {
      this.what = what;
      this.files = files;
      this.reader = reader;
      taken = contents();
    }

    /** It tries again each time, since a certificate may not be valid yet. */
    void look() {
      List<Optional<Digest>> found = contents();
      try {
        if (!found.equals(taken)) {
          reader.read();
          taken = found;
          LOG.info("{} has read its {} again", process, what);
        }
        complaint = "";
      } catch (IOException | GeneralSecurityException | RuntimeException e) {
        if (!complaint.equals(e.toString())) {
          complaint = e.toString();
          LOG.warn("{} keeps its old {}: {}", process, what, complaint);
        }
      }
    }

    private List<Optional<Digest>> contents() {
      return files.stream().map(FileWatch::digestOf).toList();
    }
  }

  /** Empty if it cannot be read. A reader may need only some of its files. */
  private static Optional<Digest> digestOf(Path file) {
    try {
      return Optional.of(Digest.of(Files.readAllBytes(file)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
