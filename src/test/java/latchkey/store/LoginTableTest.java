package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Minted;
import latchkey.model.SignIn;
import org.junit.jupiter.api.Test;

class LoginTableTest {
  private static final int NUMBERS = 5000;
  private static final Line LINE = new Line("router", "alice", "", "", LineKind.SHARED);
  private static final Minted TOKEN = new Minted(new SignIn("alice", 1, 0, 1, 1), "router", 1, 1);

  @Test
  void itAgreesWithASortedMapAndAFrozenCopyNeverChanges() {
    var random = new SplittableRandom(11);
    var table = new LoginTable();
    var plain = new TreeMap<Long, Login>();
    for (int round = 0; round < 40; round++) {
      Supplier<List<Login>> frozen = table.freeze();
      List<Login> before = List.copyOf(plain.values());
      // Some rounds only remove, and so empty whole pages.
      double putShare = round % 4 / 3.0;
      for (int step = 0; step < 10 * NUMBERS; step++) {
        var login = new Login(random.nextLong(1, NUMBERS), LINE, TOKEN, step, 0, 0, false, "", "");
        if (random.nextDouble() < putShare) {
          table.put(login);
          plain.put(login.number(), login);
        } else {
          table.remove(login);
          plain.remove(login.number());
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
