package latchkey.drill.history;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a file that {@link History#open} reads, but only once {@link #finish} has ended it. */
public final class HistoryWriter implements Closeable {
  private final Run run;
  private final DataOutputStream out;

  public HistoryWriter(Path file, Run run) throws IOException {
    this.run = run;
    out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
    out.writeInt(HistoryFile.MAGIC);
    out.writeInt(HistoryFile.VERSION);
    frame(HistoryFile.RUN.encode(run));
  }

  public Run run() {
    return run;
  }

  public void add(Entry entry) throws IOException {
    frame(HistoryFile.ENTRY.encode(entry));
  }

  /** Says that nothing is missing. */
  public void finish() throws IOException {
    out.writeInt(0);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private void frame(byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }
}
