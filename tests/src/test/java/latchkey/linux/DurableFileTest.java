package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import latchkey.config.SecretFile;
import latchkey.server.snapshot.Folder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFileTest {
  @TempDir Path dir;

  private interface Work {
    void run() throws IOException;
  }

  @Test
  void aSnapshotIsSyncedAndThenItsFolderAndSoIsANewFoldersParent() throws IOException {
    var folder = new Folder(dir.resolve("snapshots"));

    assertThat(syncedBy(folder::list)).containsExactly(dir);
    assertThat(syncedBy(() -> folder.write("base", out -> out.write(1))))
        .containsExactly(folder.path().resolve("draft"), folder.path());
  }

  @Test
  void aSecretIsSyncedAndThenItsFolder() throws IOException {
    assertThat(syncedBy(() -> SecretFile.write(dir.resolve("key"), "secret")))
        .hasSize(2)
        .endsWith(dir);
  }

  @Test
  void aWriteThatFailsLeavesTheOldFileAndNoDraft() throws IOException {
    Path file = dir.resolve("file");
    DurableFile.replace(file, "old");
    DurableFile.Content failing =
        out -> {
          out.write(1);
          throw new IOException("the disk is full");
        };

    assertThatIOException()
        .isThrownBy(() -> DurableFile.replace(file, dir.resolve("draft"), failing));

    assertThat(file).hasContent("old");
    assertThat(dir.resolve("draft")).doesNotExist();
  }

  /** The JDK's flight recorder sees each sync. */
  private List<Path> syncedBy(Work work) throws IOException {
    Path events = dir.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .map(event -> Path.of(event.getString("path")).normalize())
        .filter(path -> path.startsWith(dir))
        .toList();
  }
}
