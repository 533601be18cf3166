package latchkey.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.model.Settings;
import latchkey.runtime.StillLoop;
import latchkey.store.witness.Renewal;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

class LeaseHealthTest {
  private final StillLoop loop = new StillLoop(0);
  private final Lease lease =
      new Lease(loop, Settings.parse(Map.of("staleness_ceiling", "60s")), () -> false);
  private final Mirror mirror = new Mirror();
  private boolean keyFits = true;
  private final LeaseHealth health = new LeaseHealth(loop, lease, mirror, () -> keyFits);

  @Test
  void aNewRegionIsNotSaidToBePastTheCeiling() {
    renew(1700, Duration.ofDays(57 * 365).toMillis(), true);
    assertThat(health.trouble()).contains("not heard from the directory yet");
  }

  @Test
  void aServerThatLacksTheSealingKeySaysSo() {
    renew(1700, 0, false);
    keyFits = false;
    assertThat(health.trouble()).contains("keyring does not open");
  }

  @Test
  void aServerWithALeaseIsWellOrCutOffOrStale() {
    renew(1700, 0, false);
    assertThat(health.trouble()).isNull();
    renew(1700, 5000, true);
    assertThat(health.trouble()).contains("cut off from the directory");
    renew(1700, 60_000, true);
    assertThat(health.trouble()).contains("longer than the ceiling");
  }

  @Test
  void aServerWithoutALeaseSaysWhy() {
    renew(0, 0, false);
    assertThat(health.trouble()).contains("no lease", "answers, but gives none");
    loop.skip(2000);
    assertThat(health.trouble()).contains("witness is silent");
    mirror.accept(
        new Page.Deltas(0, List.of(Delta.CODEC.encode(new Delta.Marked(List.of()), Level.FIRST))));
    assertThat(health.trouble()).contains("catching up");
    renew(0, 0, false);
    assertThat(health.trouble()).contains("changes that its witness lacks", "stopped servers");
    health.diverged();
    assertThat(health.trouble()).contains("diverged from", "stopped servers");
  }

  private void renew(long leaseMs, long confirmationAgeMs, boolean cut) {
    var news = new Page.Deltas(0, List.of());
    lease.renew(
        new Renewal(
            0,
            news,
            leaseMs,
            confirmationAgeMs,
            cut,
            0,
            0,
            false,
            Optional.empty(),
            0,
            true,
            0,
            Optional.empty(),
            0,
            false,
            List.of(),
            Optional.empty(),
            0,
            false,
            0),
        loop.monotonicMs());
    health.renewed(0);
  }
}
