package latchkey.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWatchTest {
  @Test
  void aFileThatIsAbsentHidesNoChangeOfAnother(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("api.pem"), "old");
    var read = new ArrayList<String>();
    var watch = new FileWatch("server");
    watch.add(
        "certificate",
        List.of(file, dir.resolve("renewed-api.pem")),
        () -> read.add(Files.readString(file)));

    watch.look();
    Files.writeString(file, "new");
    watch.look();
    watch.look();

    assertThat(read).containsExactly("new");
  }
}
