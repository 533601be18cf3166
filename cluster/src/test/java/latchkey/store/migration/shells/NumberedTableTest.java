package latchkey.store.migration.shells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class NumberedTableTest {
  private static final int NUMBERS = 5000;

  @Test
  void itAgreesWithASortedMapAndAFrozenCopyNeverChanges() {
    var random = new SplittableRandom(11);
    var table = new NumberedTable<Integer>();
    var plain = new TreeMap<Long, Integer>();
    for (int round = 0; round < 40; round++) {
      Supplier<List<Integer>> frozen = table.freeze();
      List<Integer> before = List.copyOf(plain.values());
      // Some rounds only remove, and so empty whole pages.
      double putShare = round % 4 / 3.0;
      for (int step = 0; step < 10 * NUMBERS; step++) {
        long number = random.nextLong(1, NUMBERS);
        if (random.nextDouble() < putShare) {
          table.put(number, step);
          plain.put(number, step);
        } else {
          table.remove(number);
          plain.remove(number);
        }
      }
      long from = random.nextLong(NUMBERS);
      int limit = random.nextInt(NUMBERS / 2);
      assertThat(frozen.get()).isEqualTo(before);
      assertThat(table.after(from, limit))
          .isEqualTo(plain.tailMap(from, false).values().stream().limit(limit).toList());
    }
  }
}
