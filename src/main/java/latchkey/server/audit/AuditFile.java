package latchkey.server.audit;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.server.Audit;
import org.jspecify.annotations.Nullable;

/** A server's audit log on disk. Callers only queue; one thread formats, writes and syncs. */
public final class AuditFile implements Audit, Closeable {
  /**
   * @param maxFiles counts the current file; the oldest beyond it is deleted
   * @param syslog a UDP collector that gets a copy of each record
   */
  public record Options(
      Path dir, long maxFileBytes, int maxFiles, @Nullable InetSocketAddress syslog) {
    /** The default, since devices were told that these records are saved. */
    public static final int KEEP_ALL = Integer.MAX_VALUE;

    public Options {
      if (maxFileBytes < 1 || maxFiles < 2) {
        throw new IllegalArgumentException("the audit log needs two or more files, of some size");
      }
    }

    public static Options in(Path dir) {
      return new Options(dir, 128L << 20, KEEP_ALL, null);
    }
  }

  /** About two seconds of a whole carrier's peak. */
  private static final long MAX_QUEUED_BYTES = 48L << 20;

  private final JsonLines lines;
  private final RotatingFile file;
  private final @Nullable Syslog syslog;
  private final GroupCommit<Entry> commit;

  private AuditFile(Options options, String server) throws IOException {
    lines = new JsonLines(server);
    syslog = options.syslog() == null ? null : new Syslog(options.syslog(), server);
    file = new RotatingFile(options.dir(), options.maxFileBytes(), options.maxFiles());
    commit = new GroupCommit<>(this::write, MAX_QUEUED_BYTES);
  }

  /** The directory must be this server's alone. */
  public static AuditFile open(Options options, String server) throws IOException {
    try {
      return new AuditFile(options, server);
    } catch (IOException e) {
      throw new IOException("cannot open the audit log in " + options.dir() + ": " + e, e);
    }
  }

  /** A log whose file has no name, and so is gone when it is closed or the process ends. */
  public static AuditFile discarding(String server) throws IOException {
    Path dir = Files.createTempDirectory("latchkey");
    try {
      return open(Options.in(dir), server);
    } finally {
      Files.deleteIfExists(dir.resolve(RotatingFile.CURRENT));
      Files.delete(dir);
    }
  }

  @Override
  public CompletableFuture<Void> record(String event, String... fields) {
    var entry = new Entry(System.currentTimeMillis(), event, fields);
    return commit.submit(entry, entry.bytes());
  }

  @Override
  public void note(String event, String... fields) {
    var entry = new Entry(System.currentTimeMillis(), event, fields);
    commit.add(entry, entry.bytes());
  }

  @Override
  public void close() throws IOException {
    try (var _ = file;
        var _ = syslog) {
      commit.close();
    }
  }

  /** Syslog comes first, so that it has the records that a failing disk loses. */
  private void write(List<Entry> entries) throws IOException {
    JsonLines.Block block = lines.format(entries);
    for (int i = 0; syslog != null && i < entries.size(); i++) {
      syslog.send(lines.time(entries.get(i)), entries.get(i).event(), block.line(i));
    }
    file.append(block.bytes());
  }
}
