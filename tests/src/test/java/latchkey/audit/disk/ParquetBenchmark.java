package latchkey.audit.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import latchkey.audit.VariedRecords;

/**
 * Closed files as Parquet, written and searched by DuckDB, on the files and with the searches of
 * {@link SearchBenchmark}. It needs org.duckdb:duckdb_jdbc on the class path. Its arguments are the
 * folder of lines, one for the result, the threads, the rows of a group, and the rows' order.
 */
public final class ParquetBenchmark {
  private static final String COLUMNS =
      "{time: 'TIMESTAMP', seq: 'BIGINT', "
          + String.join(
              ", ",
              List.of(
                      ("server event record outcome device user login_name port remote_address protocol"
                              + " command details attributes sign_in source token run")
                          .split(" ", -1))
                  .stream()
                  .map(name -> '"' + name + "\": 'VARCHAR'")
                  .toList())
          + "}";

  private ParquetBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path to = Files.createDirectories(Path.of(args[1]));
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var sql = connection.createStatement()) {
      sql.execute("SET autoinstall_known_extensions = false");
      sql.execute("SET threads = " + args[2]);
      sql.execute("SET parquet_metadata_cache = true");
      AuditFiles lines = AuditFiles.in(Path.of(args[0]));
      Duration cpu = Duration.ZERO;
      long bytes = 0;
      for (Path file : lines.files()) {
        Path plain = to.resolve("plain.jsonl");
        Path packed = to.resolve(file.getFileName() + ".parquet");
        try (var out = Files.newOutputStream(plain)) {
          lines.print(file, out);
        }
        Duration before = cpu();
        sql.execute(
            ("COPY (SELECT * FROM read_json('%s', columns = %s) ORDER BY %s) TO '%s' (FORMAT parquet,"
                    + " COMPRESSION zstd, COMPRESSION_LEVEL 3, PARQUET_VERSION V2, ROW_GROUP_SIZE %s)")
                .formatted(plain, COLUMNS, args[4], packed, args[3]));
        cpu = cpu.plus(cpu().minus(before));
        bytes += Files.size(packed);
        Files.delete(plain);
      }
      String all = "read_parquet('" + to + "/*.parquet')";
      long records;
      try (ResultSet count = sql.executeQuery("SELECT count(*) FROM " + all)) {
        count.next();
        records = count.getLong(1);
      }
      System.out.printf(
          "%d records, %.1f bytes and %d ns of CPU each%n",
          records, (double) bytes / records, cpu.toNanos() / records);
      time(sql, "absent word", all, "regexp_matches(command, 'reload', 'i')");
      time(sql, "pattern", all, "regexp_matches(command, 'neighbor 10\\.7\\.7\\.\\d+ shut', 'i')");
      time(sql, "device", all, "device = '" + VariedRecords.device(22_500) + "'");
      time(sql, "engineer", all, "\"user\" = 'engineer-350'");
      time(sql, "absent user", all, "\"user\" = 'nobody'");
    }
  }

  private static void time(Statement sql, String what, String from, String test)
      throws SQLException {
    var times = new StringBuilder();
    long found = 0;
    for (int run = 0; run < 3; run++) {
      long beganNs = System.nanoTime();
      found = 0;
      try (ResultSet rows =
          sql.executeQuery("SELECT * FROM " + from + " WHERE " + test + " ORDER BY time, seq")) {
        while (rows.next()) {
          found++;
        }
      }
      times.append(" %.3f".formatted((System.nanoTime() - beganNs) / 1e9));
    }
    System.out.printf("%s: %d found in%s s%n", what, found, times);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
