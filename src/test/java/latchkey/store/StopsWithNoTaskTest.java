package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import latchkey.model.Device;
import latchkey.model.DeviceTimes;
import latchkey.model.Platform;
import latchkey.store.Shard.Session;
import latchkey.wire.Level;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only their times tie a Junos box's stop records to its starts. */
class StopsWithNoTaskTest {
  private static final LoginQuery ALL = new LoginQuery("", "", false);

  private record Sending(boolean isAStop, Runnable send) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLineEmptiesWithItsRecordsInAnyOrderAndNotBeforeItsLastStop(boolean saysWhenItBegan) {
    for (int seed = 0; seed < 3000; seed++) {
      var random = new Random(seed);
      var shard = new Shard(Level.NEWEST);
      List<Sending> records = recordsOfSomeShells(shard, saysWhenItBegan, random);
      Collections.shuffle(records, random);

      while (!records.isEmpty()) {
        if (records.stream().anyMatch(Sending::isAStop)) {
          assertThat(shard.page(ALL, 0, 9).logins()).as("seed %d", seed).isNotEmpty();
        }
        records.removeFirst().send().run();
      }

      assertThat(shard.page(ALL, 0, 9).logins()).as("seed %d", seed).isEmpty();
    }
  }

  private static List<Sending> recordsOfSomeShells(
      Shard shard, boolean saysWhenItBegan, Random random) {
    Device junos = shard.put("edge", "192.0.2.3", Platform.JUNOS);
    var records = new ArrayList<Sending>();
    for (int left = 2 + random.nextInt(3); left > 0; left--) {
      Session shell = shard.logIn("alice", junos);
      shell.task = "";
      long elapsedS = random.nextInt(6);
      var times =
          new DeviceTimes(shell.openedAtS + elapsedS, saysWhenItBegan ? shell.openedAtS : 0);
      records.add(new Sending(false, shell::start));
      records.add(new Sending(true, () -> shell.stop(times, 1000 * elapsedS)));
      shard.runFor(random.nextInt(4000));
    }
    shard.runFor(5000);
    return records;
  }
}
