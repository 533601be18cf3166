package latchkey.audit.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import latchkey.audit.Page;
import latchkey.audit.Records;
import latchkey.audit.Stored;

/**
 * Writes the closed files of one server that carries a whole carrier's peak, to time searches with.
 * Its arguments are a folder, and how many million records to write.
 */
public final class ManyRecords {
  private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int RECORDS_A_MS = 60;
  private static final int RECORDS_A_FILE = 400_000;
  private static final int RECORDS_A_SHELL = 20;
  private static final int OPEN_SHELLS = 12_000;
  private static final double[] DEVICES = zipf(45_000, 0.7);
  private static final double[] USERS = zipf(8200, 1.0);
  private static final String[] COMMANDS = {
    "show version", "show running-config", "show ip interface brief", "show ip bgp summary",
    "show interfaces TenGigE0/0/0/", "show ip route 198.51.100.", "ping 203.0.113.", "exit"
  };

  private ManyRecords() {}

  public static void main(String[] args) {
    int files = Integer.parseInt(args[1]) * 1_000_000 / RECORDS_A_FILE;
    IntStream.range(0, files).parallel().forEach(number -> write(Path.of(args[0]), number));
  }

  private static void write(Path folder, int number) {
    var random = new SplittableRandom(number);
    var shells = new String[OPEN_SHELLS];
    Arrays.setAll(shells, _ -> shell(random));
    Path file = folder.resolve(String.format(Locale.ROOT, "audit-%09d.jsonl.zst", number + 1));
    try (var out = new BufferedOutputStream(Files.newOutputStream(file));
        var writer = new Archive.Writer(out)) {
      var page = new StringBuilder();
      for (int i = 1; i <= RECORDS_A_FILE; i++) {
        int shell = random.nextInt(OPEN_SHELLS);
        shells[shell] = random.nextInt(RECORDS_A_SHELL) == 0 ? shell(random) : shells[shell];
        page.append(record((long) number * RECORDS_A_FILE + i, shells[shell], random)).append('\n');
        if (page.length() >= Page.BYTES || i == RECORDS_A_FILE) {
          writer.addPage(page.toString());
          page.setLength(0);
        }
      }
      writer.finish(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String record(long seq, String shell, SplittableRandom random) {
    long timeMs = START_MS + seq / RECORDS_A_MS;
    String command = COMMANDS[random.nextInt(COMMANDS.length)];
    command += command.endsWith("/") || command.endsWith(".") ? random.nextInt(256) : "";
    String details = "task_id=" + random.nextInt(40) + " stop_time=" + timeMs / 1000;
    String fields =
        shell
            + ",\"command\":\""
            + command
            + " <cr>\",\"details\":\""
            + details
            + " service=shell\"";
    return Stored.numbered(Records.unnumbered("west-server-9", timeMs, fields), "many", seq);
  }

  private static String shell(SplittableRandom random) {
    int user = draw(USERS, random);
    return Records.command("user-" + user, "device-" + draw(DEVICES, random))
        + ",\"record\":\"command\",\"port\":\"tty%d\",\"remote_address\":\"10.0.%d.%d\",\"protocol\":\"tacacs\""
            .formatted(random.nextInt(4), user / 256, user % 256);
  }

  /** A rank, from 1 for the busiest. */
  private static int draw(double[] sums, SplittableRandom random) {
    return Math.abs(Arrays.binarySearch(sums, random.nextDouble(sums[sums.length - 1])));
  }

  private static double[] zipf(int count, double skew) {
    double[] sums = IntStream.rangeClosed(1, count).mapToDouble(n -> Math.pow(n, -skew)).toArray();
    Arrays.parallelPrefix(sums, Double::sum);
    return sums;
  }
}
