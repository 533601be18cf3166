package latchkey.store.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotHeapTest {
  private static final byte[] HEAD = {1, 2, 3};
  private static final int ROUNDS = 12;

  @ParameterizedTest
  @ValueSource(ints = {10, 300, 200_000})
  void itAgreesWithAMapWastesLittleAndAFrozenCopyNeverChanges(int mostBytes) {
    var random = new SplittableRandom(mostBytes);
    var heap = new SlotHeap();
    var plain = new HashMap<Integer, ByteBuffer>();
    var slots = new ArrayList<Integer>();
    int steps = Math.min(20_000, 20_000_000 / mostBytes);
    for (int round = 0; round < ROUNDS; round++) {
      IntFunction<ByteBuffer> frozen = heap.freeze();
      var before = Map.copyOf(plain);
      // Slots are added, then replaced, then mostly removed, and then replaced again.
      for (int step = 0; step < steps; step++) {
        var body = new byte[random.nextInt(mostBytes)];
        random.nextBytes(body);
        var whole = ByteBuffer.allocate(HEAD.length + body.length).put(HEAD).put(body).flip();
        if (round % 4 == 0) {
          slots.add(heap.add(HEAD, body));
          assertThat(plain.put(slots.getLast(), whole)).isNull();
        } else if (round % 4 == 2 && step % 3 != 0) {
          int slot = slots.remove(random.nextInt(slots.size()));
          heap.remove(slot);
          plain.remove(slot);
        } else {
          int slot = slots.get(random.nextInt(slots.size()));
          heap.replace(slot, HEAD, body);
          plain.put(slot, whole);
        }
      }

      assertThat(before).allSatisfy((slot, it) -> assertThat(frozen.apply(slot)).isEqualTo(it));
      assertThat(plain).allSatisfy((slot, it) -> assertThat(heap.get(slot)).isEqualTo(it));
      if (round % 2 == 1) {
        long liveBytes = plain.values().stream().mapToLong(it -> it.remaining() + 8).sum();
        assertThat(heap.heldBytes()).isLessThan(liveBytes * 8 / 5);
      }
    }
  }
}
