package latchkey.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AuditQueryTest {
  @Test
  void theEventsThatCanBeSearchedAreThoseOfTheManual() throws IOException {
    var documented =
        Files.readAllLines(Path.of("docs/audit.md")).stream()
            .dropWhile(line -> !line.startsWith("| `event` |"))
            .skip(2)
            .takeWhile(line -> line.startsWith("|"))
            .map(line -> line.split("`", 3)[1])
            .toList();

    assertThat(AuditQuery.EVENTS).containsExactlyInAnyOrderElementsOf(documented);
  }
}
