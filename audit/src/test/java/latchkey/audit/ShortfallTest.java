package latchkey.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShortfallTest {
  @Test
  void judgingOnlyWhatChangedGivesWhatJudgingEverythingWould() {
    var random = new Random(1);
    var shortfall = new Shortfall();
    var shares =
        new ArrayList<>(Collections.nCopies(4, new Shortfall.Share(Ranges.NONE, "m0", true)));
    for (int step = 0; step < 3000; step++) {
      if (step % 500 == 499) {
        shares.add(1, new Shortfall.Share(Ranges.NONE, "m1", true));
      }
      int machine = random.nextInt(shares.size());
      long first = random.nextInt(30);
      Ranges change = Ranges.of("s", "r" + random.nextInt(3), first, first + random.nextInt(9));
      Ranges held = shares.get(machine).held();
      held = random.nextInt(3) > 0 ? held.plus(change) : held.minus(change);
      String host =
          random.nextInt(9) == 0 ? "m" + random.nextInt(5) : shares.get(machine).machine();
      shares.set(machine, new Shortfall.Share(held, host, random.nextInt(5) > 0));

      Ranges expected = Ranges.union(shares.stream().map(Shortfall.Share::held).toList());
      var counted = shares.stream().filter(Shortfall.Share::counts).toList();
      for (int a = 0; a < counted.size(); a++) {
        for (int b = 0; b < a; b++) {
          if (!counted.get(a).machine().equals(counted.get(b).machine())) {
            expected = expected.minus(counted.get(a).held().within(counted.get(b).held()));
          }
        }
      }
      assertThat(shortfall.update(List.copyOf(shares))).isEqualTo(expected);
    }
  }
}
