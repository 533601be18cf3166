package latchkey.consensus.raft;

import static latchkey.consensus.raft.TestGroup.IDS;
import static latchkey.consensus.raft.TestGroup.await;
import static latchkey.consensus.raft.TestGroup.others;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in a seeded order, under a load that keeps the log compacting throughout. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomFaultsTest {
  private static final int FAULTS = Integer.getInteger("latchkey.faults", 15);

  private final Set<String> confirmedUnderLoad = ConcurrentHashMap.newKeySet();
  private final AtomicLong offers = new AtomicLong();

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void noConfirmedEntryIsLost(long seed, @TempDir Path root) throws Exception {
    var random = new Random(seed);
    try (var group = new TestGroup(root, Timing.REGION, 16 << 10);
        var load = Executors.newSingleThreadScheduledExecutor()) {
      group.start("a", "b", "c");
      group.assertNothingLost();
      for (String id : IDS) {
        group.kill(id);
        group.backUp(id);
        group.start(id);
      }
      var offering = load.scheduleWithFixedDelay(() -> offer(group), 0, 2, TimeUnit.MILLISECONDS);

      for (int i = 0; i < FAULTS; i++) {
        String victim = random.nextBoolean() ? group.leader().id : IDS.get(random.nextInt(3));
        strike(group, victim, random);
        // At most one member forgets at a time, which is what the design assumes.
        for (String id : IDS) {
          var member = group.member(id);
          await(id + " to catch up", () -> member.failure.isDone() || member.waitingFor() == null);
          assertThat(member.failure).isNotDone();
        }
        Thread.sleep(random.nextInt(300));
      }

      offering.cancel(false);
      load.submit(() -> {}).get();
      group.assertNothingLost();
      assertThat(confirmedUnderLoad).isNotEmpty();
      assertThat(Set.copyOf(group.member("a").lines()).containsAll(confirmedUnderLoad)).isTrue();
    }
  }

  private void offer(TestGroup group) {
    String line = "load " + offers.incrementAndGet();
    group
        .leaderNow()
        .ifPresent(
            leader ->
                leader
                    .offer(line)
                    .thenAccept(
                        applied -> {
                          if (applied) {
                            confirmedUnderLoad.add(line);
                          }
                        }));
  }

  private static void strike(TestGroup group, String victim, Random random) throws Exception {
    String bystander = others(victim).get(random.nextInt(2));
    boolean bystanderLags = random.nextBoolean();
    boolean allDie = random.nextInt(3) == 0;
    String[] dead = allDie ? IDS.toArray(String[]::new) : new String[] {victim};
    if (bystanderLags) {
      group.isolate(bystander);
      Thread.sleep(random.nextInt(700));
    }
    group.kill(dead);
    switch (random.nextInt(4)) {
      case 0 -> group.wipe(victim);
      case 1 -> group.rollBack(victim);
      default -> group.backUp(victim);
    }
    for (String id : dead) {
      if (random.nextBoolean()) {
        group.reboot(id);
      }
    }
    group.rejoin(bystander);
    for (String id : dead) {
      group.start(id);
      Thread.sleep(random.nextInt(300));
    }
  }
}
