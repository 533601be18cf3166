package latchkey.audit.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomTest {
  @Test
  void aDiskTakesNoWritesWhileOneHangs(@TempDir Path dir) throws IOException {
    var nowNs = new AtomicLong();
    var room = new Room(dir, Space.sampled(), nowNs::get);
    var seen = new ArrayList<Boolean>();
    WriteQueue.Writer<String> hanging =
        _ -> {
          seen.add(room.takesNoWrites());
          nowNs.addAndGet(SECONDS.toNanos(5));
          seen.add(room.takesNoWrites());
        };

    room.guard(() -> {}, hanging).write(List.of());
    seen.add(room.takesNoWrites());

    assertThat(seen).containsExactly(false, true, false);
  }
}
