package latchkey.drill.load;

import static latchkey.drill.history.Clock.SECOND;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Change.Origin;
import latchkey.drill.history.Mark;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Admin;
import latchkey.drill.load.client.SignIns;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Workload;

/** What comes before time zero: the sign-ins, then the standing marks. */
final class Preparation {
  private static final long ENGINEER_TIME_US = 10 * SECOND;

  /** A second apart. Large batches take turns, and a million marks take 40 s. */
  private static final int MOST_REFUSALS = 60;

  private final Stage stage;
  private final Admin admin;
  private final SignIns signIns;
  private final Accounts accounts;
  private final List<Holder> revoked = new ArrayList<>();
  private int refusals;

  Preparation(Admin admin, SignIns signIns, Accounts accounts) {
    this.stage = admin.stage();
    this.admin = admin;
    this.signIns = signIns;
    this.accounts = accounts;
  }

  /** Stops the stage's thread once all is done. */
  void start() {
    signIns.prepare(ENGINEER_TIME_US, () -> firstMarks(ownMarks()));
  }

  /**
   * Each part writes one, and the first part the rest. The directory takes large batches in turn,
   * and would refuse some of a dozen writers'.
   */
  private int ownMarks() {
    Part part = stage.plan().part();
    int all = stage.plan().workload().fleet().standingMarks();
    int others = Math.min(all, part.count()) - 1;
    return part.number() == 1 ? all - Math.max(0, others) : Math.min(1, part.shareOf(all));
  }

  /** The real sign-ins among the standing marks. */
  List<Holder> revoked() {
    return revoked;
  }

  /** One mark names a real sign-in, so that the run can show that standing marks still stand. */
  private void firstMarks(int count) {
    Holder holder = accounts.drawAny(stage.random());
    if (holder == null) {
      throw new IllegalStateException("too few engineers and jobs of the lab file could sign in");
    }
    if (count == 0) {
      stage.reactor().stop();
      return;
    }
    accounts.lose(holder);
    revoked.add(holder);
    submit(List.of(Mark.revoke(Mark.Subject.SIGN_IN, holder.signIn().id())), count - 1);
  }

  private void submit(List<Mark> batch, int left) {
    admin.submit(
        Origin.STANDING,
        batch,
        stage.random().nextInt(Workload.REGIONS),
        last -> {
          if (last.answer() != Answer.YES) {
            if (++refusals > MOST_REFUSALS) {
              throw new IllegalStateException(
                  "the standing marks were not saved: " + last.answer() + " " + last.reason());
            }
            stage.reactor().after(SECOND, () -> submit(batch, left));
          } else if (left == 0) {
            stage.reactor().stop();
          } else {
            int size = Math.min(left, Admin.MOST_MARKS);
            submit(new Filler(stage).marks(size), left - size);
          }
        });
  }
}
