package latchkey.store.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotIndexTest {
  private static final int ROUNDS = 24;
  private static final int STEPS = 1500;

  /** With 5 keys, equal ones fill many leaves. With 0, keys only rise. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5, 500, Long.MAX_VALUE})
  void itKeepsItsSlotsInOrderAndAFrozenCopyNeverChanges(long keys) {
    var random = new SplittableRandom(keys);
    var index = new SlotIndex();
    var keyOf = new ArrayList<Long>();
    var present = new ArrayList<Integer>();
    for (int round = 0; round < ROUNDS; round++) {
      List<Integer> before = between(index, Long.MIN_VALUE, Long.MAX_VALUE);
      Supplier<int[]> frozen = index.freeze();
      double addShare = new double[] {1, 0.7, 0.5, 0.2, 0, 0}[round % 6];
      for (int step = 0; step < STEPS; step++) {
        if (random.nextDouble() < addShare) {
          present.add(keyOf.size());
          keyOf.add(keys == 0 ? keyOf.size() : random.nextLong(-keys, keys));
          index.add(keyOf.getLast(), present.getLast());
        } else if (!present.isEmpty()) {
          int slot = present.remove(random.nextInt(present.size()));
          index.remove(keyOf.get(slot), slot);
        }
      }

      assertThat(Arrays.stream(frozen.get()).boxed().toList()).isEqualTo(before);
      List<Integer> all = between(index, Long.MIN_VALUE, Long.MAX_VALUE);
      assertThat(all.stream().sorted().toList()).isEqualTo(present);
      assertThat(all.stream().map(keyOf::get).toList()).isSorted();
      long least = keyOf.get(random.nextInt(keyOf.size()));
      long most = Math.max(least, keyOf.get(random.nextInt(keyOf.size())));
      assertThat(between(index, least, most))
          .isEqualTo(
              all.stream().filter(it -> least <= keyOf.get(it) && keyOf.get(it) <= most).toList());
      var below = new ArrayList<Integer>();
      index.findBelow(most, slot -> !below.add(slot));
      assertThat(below.reversed())
          .isEqualTo(all.stream().filter(it -> keyOf.get(it) < most).toList());
    }
  }

  private static List<Integer> between(SlotIndex index, long least, long most) {
    var found = new ArrayList<Integer>();
    index.find(least, most, slot -> !found.add(slot));
    return found;
  }
}
