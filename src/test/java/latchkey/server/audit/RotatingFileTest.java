package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingFileTest {
  @TempDir Path dir;

  @Test
  void onlyTheNewestFilesAreKeptAcrossRestarts() throws IOException {
    for (String line : new String[] {"one\n", "two\n", "three\n", "four\n"}) {
      try (var file = new RotatingFile(dir, 6, 3)) {
        file.append(UTF_8.encode(line));
      }
    }
    assertThat(dir.toFile().list()).hasSize(3);
    assertThat(dir.resolve("audit-000000002.jsonl")).hasContent("two");
    assertThat(dir.resolve("audit-000000003.jsonl")).hasContent("three");
    assertThat(dir.resolve(RotatingFile.CURRENT)).hasContent("four");
  }

  @Test
  void aTornLineIsCutOffAndWholeOnesStay() throws IOException {
    Files.writeString(dir.resolve(RotatingFile.CURRENT), "whole\n" + "torn".repeat(5000));
    try (var file = new RotatingFile(dir, 1000, 2)) {
      file.append(UTF_8.encode("next\n"));
    }
    assertThat(dir.resolve(RotatingFile.CURRENT)).hasContent("whole\nnext");
  }

  @Test
  void writingResumesOnceTheDirectoryWorksAgain() throws IOException {
    Path audit = dir.resolve("audit");
    try (var file = new RotatingFile(audit, 6, 2)) {
      file.append(UTF_8.encode("one\n"));
      Files.move(audit, dir.resolve("away"));
      Files.createFile(audit);
      assertThatIOException().isThrownBy(() -> file.append(UTF_8.encode("two\n")));

      Files.delete(audit);
      file.append(UTF_8.encode("three\n"));
    }
    assertThat(audit.resolve(RotatingFile.CURRENT)).hasContent("three");
  }
}
