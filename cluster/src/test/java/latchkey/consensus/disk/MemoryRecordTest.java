package latchkey.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import latchkey.consensus.Position;
import latchkey.consensus.Promise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryRecordTest {
  private static final Promise PROMISE = new Promise(3, new Position(2, 40));

  @TempDir Path directory;
  private MemoryRecord firstRun;

  @BeforeEach
  void promise() {
    firstRun = run("test", "boot 1");
    assertThat(firstRun.begin().join()).isEmpty();
    firstRun.write(PROMISE).join();
  }

  @Test
  void aPromiseOutlivesRunsThatWriteNothing() {
    assertThat(run("test", "boot 1").begin().join()).contains(PROMISE);
    assertThat(run("test", "boot 1").begin().join()).contains(PROMISE);
  }

  @Test
  void aWriteOfAnEarlierRunIsIgnored() {
    run("test", "boot 1").begin().join();
    firstRun.write(new Promise(1, Position.START)).join();
    assertThat(run("test", "boot 1").begin().join()).contains(PROMISE);
  }

  @Test
  void aRecordOfAnotherBootProvesNothing() {
    assertThat(run("test", "boot 2").begin().join()).isEmpty();
  }

  @Test
  void aRecordOfAnotherClusterProvesNothing() {
    assertThat(run("other", "boot 1").begin().join()).isEmpty();
  }

  @Test
  void aDamagedRecordProvesNothing() throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve("a.promise"));
    bytes[bytes.length - 5] ^= 1;
    Files.write(directory.resolve("a.promise"), bytes);
    assertThat(run("test", "boot 1").begin().join()).isEmpty();
  }

  private MemoryRecord run(String cluster, String boot) {
    return new MemoryRecord(directory, cluster, "a", boot);
  }
}
