package latchkey.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaCommandTest {
  @Test
  void theJarIsTheOneThatWasStartedWhereverItsClassesSayTheyAreFrom(@TempDir Path dir)
      throws IOException {
    Path started = Files.createFile(dir.resolve("latchkey.jar"));

    assertThat(JavaCommand.jar(started.toString())).isEqualTo(started);
  }
}
