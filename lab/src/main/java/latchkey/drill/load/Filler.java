package latchkey.drill.load;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import latchkey.drill.history.Mark;
import latchkey.drill.load.plan.Stage;

/**
 * Marks on well-formed ids that were never issued. They cost what real ones do, and hit nothing.
 */
record Filler(Stage stage) {
  private static final double SIGN_IN_SHARE = 0.3;

  List<Mark> marks(int count) {
    return Stream.generate(this::mark).limit(count).toList();
  }

  private Mark mark() {
    var plan = stage.plan();
    var random = stage.random();
    String principal = plan.principal(random.nextInt(plan.principalCount())).name();
    String id = HexFormat.of().toHexDigits(random.nextLong()) + ":" + principal;
    if (stage.chance(SIGN_IN_SHARE)) {
      return Mark.revoke(Mark.Subject.SIGN_IN, "sign-in:" + id);
    }
    var devices = plan.lab().devices();
    String device = devices.get(random.nextInt(devices.size())).name();
    return Mark.revoke(Mark.Subject.TOKEN, "token:" + id + ":" + device);
  }
}
