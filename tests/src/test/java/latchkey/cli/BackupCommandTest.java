package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import latchkey.feed.Backup;
import latchkey.feed.View;
import latchkey.model.Estate;
import latchkey.model.Marks;
import latchkey.simulation.world.Population;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which file a new backup may replace. */
class BackupCommandTest {
  @TempDir Path dir;

  @Test
  void aNewerBackupAndAnotherClustersAreKept() throws IOException {
    Path file = backup("file", "ours", 5);
    byte[] before = Files.readAllBytes(file);

    assertThatThrownBy(() -> BackupCommand.replace(file, backup("older", "ours", 4)))
        .hasMessageContaining("is at index 5 and the server only at 4");
    assertThatThrownBy(() -> BackupCommand.replace(file, backup("other", "theirs", 6)))
        .hasMessageContaining("is a backup of cluster ours");
    assertThat(file).hasBinaryContent(before);
  }

  @Test
  void anEarlierAnEqualAndADamagedOneAreReplaced() throws IOException {
    Path file = backup("file", "ours", 5);

    assertThat(BackupCommand.replace(file, backup("equal", "ours", 5)).index()).isEqualTo(5);
    assertThat(BackupCommand.replace(file, backup("later", "ours", 6)).index()).isEqualTo(6);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 60));
    assertThat(BackupCommand.replace(file, backup("whole", "ours", 4)).index()).isEqualTo(4);
  }

  private Path backup(String name, String cluster, long index) throws IOException {
    var view = new View(index, Level.NEWEST, Estate.EMPTY, Marks.NONE, Map.of());
    var backup = new Backup(view, cluster, 1, Population.KEYRING);
    try (var out = Files.newOutputStream(dir.resolve(name))) {
      Backup.write(IntStream.range(0, backup.pieceCount()).mapToObj(backup::piece).iterator(), out);
    }
    return dir.resolve(name);
  }
}
