package latchkey.audit.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.IntStream;
import latchkey.audit.Page;
import latchkey.audit.VariedRecords;

/**
 * Writes closed files to time searches with. Its arguments are a folder, and how many million
 * {@link VariedRecords} to write. They are those of one server that carries a whole carrier's peak,
 * unless a third argument gives a number of servers, which share a third of it and have a file
 * each.
 */
public final class ManyRecords {
  private static final int RECORDS_A_FILE = 400_000;
  private static final double SHELLS_A_SECOND = 3000;

  /** Each thread writes so many files from one stream of shells, which takes a while to fill. */
  private static final int FILES_A_STREAM = 10;

  private static final long MS_A_STREAM = 60_000;

  private ManyRecords() {}

  public static void main(String[] args) {
    Path folder = Path.of(args[0]);
    int records = Integer.parseInt(args[1]) * 1_000_000;
    if (args.length > 2) {
      writeACrowd(folder, records, Integer.parseInt(args[2]));
    } else {
      writeThePeak(folder, records / RECORDS_A_FILE);
    }
  }

  private static void writeThePeak(Path folder, int files) {
    IntStream.range(0, Math.ceilDiv(files, FILES_A_STREAM))
        .parallel()
        .forEach(
            stream -> {
              long startMs = VariedRecords.START_MS + stream * MS_A_STREAM;
              var varied = new VariedRecords(stream, SHELLS_A_SECOND, startMs);
              IntStream.range(stream * FILES_A_STREAM, files)
                  .limit(FILES_A_STREAM)
                  .forEach(
                      it ->
                          write(folder, it, varied, 9, (long) it * RECORDS_A_FILE, RECORDS_A_FILE));
            });
  }

  private static void writeACrowd(Path folder, int records, int servers) {
    IntStream.range(0, servers)
        .parallel()
        .forEach(
            it -> {
              var varied =
                  new VariedRecords(it, SHELLS_A_SECOND / 3 / servers, VariedRecords.START_MS);
              write(folder, it, varied, it, 0, records / servers);
            });
  }

  private static void write(
      Path folder, int number, VariedRecords varied, int server, long lastSeq, int records) {
    Path file = folder.resolve(String.format(Locale.ROOT, "audit-%09d.jsonl.zst", number + 1));
    try (var out = new BufferedOutputStream(Files.newOutputStream(file));
        var writer = new Archive.Writer(out)) {
      var page = new StringBuilder();
      for (int i = 1; i <= records; i++) {
        page.append(varied.next().line("west-server-" + server, "many", lastSeq + i)).append('\n');
        if (page.length() >= Page.BYTES || i == records) {
          writer.addPage(page.toString());
          page.setLength(0);
        }
      }
      writer.finish(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
