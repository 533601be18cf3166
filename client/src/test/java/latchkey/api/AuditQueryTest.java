package latchkey.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AuditQueryTest {
  private static final Pattern EVENT = Pattern.compile("`(\\w+)`");

  @Test
  void theEventsThatCanBeSearchedAreThoseOfTheManual() throws IOException {
    var documented =
        Files.readAllLines(Path.of("docs/audit.md")).stream()
            .dropWhile(line -> !line.startsWith("| `event` |"))
            .skip(2)
            .takeWhile(line -> line.startsWith("|"))
            .flatMap(line -> EVENT.matcher(line.split(" \\| ", 2)[0]).results())
            .map(it -> it.group(1))
            .toList();

    assertThat(AuditQuery.EVENTS).containsExactlyInAnyOrderElementsOf(documented);
  }
}
