package latchkey.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

class PrebuilderTest {
  /** A leader's mirror with its threads and its log, and a follower's, which has only the log. */
  private static final class Shard {
    final Mirror leader = new Mirror();
    final Mirror follower = new Mirror();
    final RecentLosses leadersLosses = RecentLosses.of(leader);
    final RecentLosses followersLosses = RecentLosses.of(follower);
    final Queue<Runnable> loop = new ArrayDeque<>();
    final Queue<Runnable> thread = new ArrayDeque<>();
    final Queue<Page> log = new ArrayDeque<>();
    final Prebuilder views = new Prebuilder(leader, loop::add, thread::add);

    void offer(Page page) {
      var _ = views.buildAndCommit(page, it -> completedFuture(log.add(it)));
    }

    void finishBuilding() {
      while (!thread.isEmpty() || !loop.isEmpty()) {
        runOne(thread);
        runOne(loop);
      }
    }

    void apply(Page page) {
      View before = follower.view();
      leader.accept(page);
      follower.accept(page);
      assertThat(leader.index()).isEqualTo(follower.index());
      assertThat(leader.view().chain()).isEqualTo(follower.view().chain());
      assertThat(leadersLosses.after(before.index(), before.chain()))
          .usingRecursiveComparison()
          .isEqualTo(followersLosses.after(before.index(), before.chain()));
    }
  }

  @Test
  void aLeaderHasItsFollowersViewsWhateverBecomesOfThePagesThatItBuilt() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      List<byte[]> history = history(random, 12);
      // Its deltas fit any view, and it has no chain to be known by.
      List<byte[]> another = revocations(random, 12);
      var shard = new Shard();
      for (int step = 0; step < 60; step++) {
        int from = (int) Math.clamp(shard.leader.index() + random.nextInt(-1, 3), 0L, 12L);
        int to = Math.min(12, from + random.nextInt(4));
        switch (random.nextInt(8)) {
          case 0, 1 -> shard.offer(new Page.Deltas(from, history.subList(from, to)));
          case 2 -> runOne(shard.thread);
          case 3 -> runOne(shard.loop);
          case 4 -> shard.log.poll(); // The lead was lost.
          case 5 -> shard.apply(new Page.Deltas(from, history.subList(from, to)));
          case 6 -> {
            shard.finishBuilding();
            shard.offer(new Page.Deltas(from, another.subList(from, to)));
            shard.finishBuilding();
            shard.log.clear();
            shard.apply(new Page.Deltas(0, history.subList(0, to)));
          }
          default -> {
            if (!shard.log.isEmpty()) {
              shard.apply(shard.log.remove());
            }
          }
        }
      }
      assertThat(RandomDeltas.imageOf(shard.leader.view()))
          .as("seed " + seed)
          .isEqualTo(RandomDeltas.imageOf(shard.follower.view()));
    }
  }

  @Test
  void aViewThatWasBuiltFromAnotherIsNotAdopted() {
    List<byte[]> deltas = revocations(new Random(1), 3);
    var shard = new Shard();
    shard.offer(new Page.Deltas(0, deltas.subList(0, 2)));
    shard.finishBuilding();

    shard.apply(new Page.Deltas(0, List.of(deltas.get(2), deltas.get(1))));

    assertThat(shard.leader.index()).isEqualTo(2);
  }

  @Test
  void theLoopDecodesNoDeltaThatWasBuiltAndPagesKeepTheirOrder() {
    List<byte[]> deltas = history(new Random(1), 9);
    var shard = new Shard();
    shard.apply(new Page.Deltas(0, deltas.subList(0, 1)));
    List<Page> pages =
        List.of(
            new Page.Deltas(1, deltas.subList(1, 5)),
            new Page.Part(1, 0, 1, new byte[0]),
            new Page.Deltas(4, deltas.subList(4, 9)));
    pages.forEach(shard::offer);
    assertThat(shard.log).isEmpty();
    shard.finishBuilding();
    assertThat(shard.log).containsExactlyElementsOf(pages);
    assertThat(shard.leader.index()).as("before the commit").isOne();

    deltas.forEach(it -> Arrays.fill(it, (byte) -1));
    shard.log.forEach(shard.leader::accept);

    assertThat(shard.leader.index()).isEqualTo(9);
  }

  private static void runOne(Queue<Runnable> tasks) {
    if (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static List<byte[]> history(Random random, int length) {
    var mirror = new Mirror();
    var deltas = new ArrayList<byte[]>();
    mirror.listen(
        new Mirror.Listener() {
          @Override
          public void stepped(View view, byte[] delta) {
            deltas.add(delta);
          }

          @Override
          public void jumped(View view) {}
        });
    mirror.step(new Delta.Raised(Level.NEWEST));
    while (deltas.size() < length) {
      new RandomDeltas(random).step(mirror);
    }
    return deltas;
  }

  private static List<byte[]> revocations(Random random, int length) {
    var deltas = new ArrayList<byte[]>();
    while (deltas.size() < length) {
      deltas.add(Delta.CODEC.encode(new RandomDeltas(random).revocations(2)));
    }
    return deltas;
  }
}
