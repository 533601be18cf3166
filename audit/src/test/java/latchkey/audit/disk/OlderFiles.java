package latchkey.audit.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import latchkey.audit.Page;
import latchkey.audit.VariedRecords;

/**
 * Lengthens the log that {@link ManyRecords} wrote, for searches by key. Its arguments are the
 * folder and a number of files. Each has as many keys as one of the peak's, but only one record for
 * each, and none that is searched for.
 */
public final class OlderFiles {
  private static final int KEYS_A_FILE = 16_000;
  private static final int DEVICES = 45_000;
  private static final int FIRST_NUMBER = 100_000;
  private static final long MS_A_FILE = 6000;

  private OlderFiles() {}

  public static void main(String[] args) {
    IntStream.range(0, Integer.parseInt(args[1]))
        .parallel()
        .forEach(number -> write(Path.of(args[0]), number));
  }

  private static void write(Path folder, int number) {
    String name = String.format(Locale.ROOT, "audit-%09d.jsonl.zst", FIRST_NUMBER + number);
    long timeMs = VariedRecords.START_MS - MS_A_FILE * (number + 100);
    var random = new SplittableRandom(number);
    try (var out = new BufferedOutputStream(Files.newOutputStream(folder.resolve(name)));
        var writer = new Archive.Writer(out)) {
      var page = new StringBuilder();
      for (int i = 1; i <= KEYS_A_FILE; i++) {
        var event =
            new VariedRecords.Event(timeMs, "account", "device", "old-" + random.nextInt(DEVICES));
        page.append(event.line("west-server-8", "old", (long) number * KEYS_A_FILE + i));
        if (page.append('\n').length() >= Page.BYTES || i == KEYS_A_FILE) {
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
