package latchkey.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.disk.DataDirectory;
import latchkey.link.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SnapshotCopyTest {
  @TempDir Path dir;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCancelledCopyDoesNotWaitForASilentLeader() throws Exception {
    DataDirectory.format(dir, "test", "a");
    try (var data = DataDirectory.open(dir, "test", "a", 1000)) {
      Link silent = (_, _, _, _) -> new CompletableFuture<>();
      var copy = new SnapshotCopy(silent, "b", 1, new Storage(data, null, _ -> {}), null);
      copy.start();

      copy.cancel();
      copy.join();

      assertThat(copy.getReader()).isNull();
    }
  }
}
