package latchkey.drill.load.client;

import static latchkey.drill.history.Clock.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import latchkey.config.LabFile;
import latchkey.drill.history.Session;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;

/**
 * Revoked sign-ins that go on asking every server for tokens, to show that no fault revives them.
 */
public final class Ghosts {
  private static final int MOST = 32;
  private static final long EVERY_US = 100 * MILLISECOND;

  private final Stage stage;
  private final Api api;
  private final List<Holder> revoked = new ArrayList<>();
  private int seen;

  public Ghosts(Stage stage, Api api) {
    this.stage = stage;
    this.api = api;
  }

  /** Keeps an even sample of all that were ever added, so the oldest marks stay under test. */
  public void add(Holder holder) {
    int slot = stage.random().nextInt(++seen);
    if (revoked.size() < MOST) {
      revoked.add(holder);
    } else if (slot < MOST) {
      revoked.set(slot, holder);
    }
  }

  public void start() {
    stage.every(EVERY_US, 0, Long.MAX_VALUE, this::haunt);
  }

  private void haunt() {
    if (revoked.isEmpty()) {
      return;
    }
    Plan plan = stage.plan();
    Holder ghost = revoked.get(stage.random().nextInt(revoked.size()));
    int position = stage.random().nextInt(plan.lab().devices().size());
    LabFile.Device device = plan.lab().devices().get(position);
    int region = plan.region(device.region());
    stage.recorder().begin();
    api.mint(
        ghost.signIn().credential(),
        device.name(),
        plan.servers(region).any(stage.random()),
        stage.nowUs(),
        result ->
            stage
                .recorder()
                .finish(
                    new Session(
                        true,
                        ghost.principal(),
                        ghost.signIn().id(),
                        position,
                        Session.Protocol.TACACS_ASCII,
                        region,
                        "",
                        "",
                        result.calls(),
                        List.of(),
                        "",
                        false,
                        Api.standingNameIn(result))));
  }
}
