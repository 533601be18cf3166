package latchkey.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.runtime.Patience;

/** The current audit files of some of a lab's servers, read afresh at each call. */
public record AuditLog(List<LabFile.Server> servers) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  public static AuditLog of(LabFile.Server server) {
    return new AuditLog(List.of(server));
  }

  public String text() {
    return servers.stream().map(AuditLog::read).collect(Collectors.joining());
  }

  /** How many records have all of these words. */
  public long count(String... words) {
    return text().lines().filter(record -> Stream.of(words).allMatch(record::contains)).count();
  }

  /** Fails unless at least this many come to have them. */
  public void await(long records, String... words) {
    Patience.await(
        PATIENCE,
        () -> count(words) >= records,
        () -> "under " + records + " audit records have " + List.of(words));
  }

  private static String read(LabFile.Server server) {
    try {
      return Files.readString(Path.of(server.auditDir(), "audit.jsonl"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
