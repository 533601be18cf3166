package latchkey.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import latchkey.directory.ListedServer.Kept;
import latchkey.directory.ListedServer.Run;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

class ServerRegisterTest {
  private final ServerRegister register = new ServerRegister();

  @Test
  void aRunKeepsItsNewestRecordAndEndsWhereTheNextBegins() {
    report(100, kept(1));
    report(100, kept(9));
    report(100, Optional.empty());
    report(500, Optional.empty());
    report(700, kept(1));

    assertThat(runs(0, 1000))
        .containsExactly(new Run(0, 700, kept(9)), new Run(700, Long.MAX_VALUE, kept(1)));
    assertThat(runs(700, 800)).hasSize(1);
  }

  @Test
  void aServerIsMissedOnlyOnceItsRegionReportsWithoutIt() {
    report(100, kept(1));
    report("neighbour", "west", 50_000);
    report("stranger", "east", 500_000);
    assertThat(listed().missedAtMs()).isZero();

    report("neighbour", "west", 600_000);
    report("neighbour", "west", 660_000);
    assertThat(listed().missedAtMs()).isEqualTo(600_000);

    report(700_000, kept(1));
    assertThat(listed().missedAtMs()).isZero();
  }

  private ListedServer listed() {
    return register.during(0, 1).all().stream()
        .filter(it -> it.id().equals("server"))
        .findAny()
        .orElseThrow();
  }

  private void report(String server, String region, long nowMs) {
    register.take(new DirectoryCommand.Enlist(server, region, 0, kept(1)), nowMs, Level.NEWEST);
  }

  @Test
  void aServerThatKeepsCrashingPushesOutNoLongRun() {
    report(100, kept(9));
    for (int crash = 0; crash < 1000; crash++) {
      report(5000 + crash, kept(1));
    }

    assertThat(runs(0, 9000))
        .hasSize(ServerRegister.MOST_RUNS)
        .first()
        .extracting(Run::last)
        .isEqualTo(kept(9));
  }

  private void report(long startedMs, Optional<Kept> last) {
    register.take(
        new DirectoryCommand.Enlist("server", "west", startedMs, last), startedMs, Level.NEWEST);
  }

  private List<Run> runs(long fromMs, long untilMs) {
    return register.during(fromMs, untilMs).all().getFirst().runs();
  }

  private static Optional<Kept> kept(long seq) {
    return Optional.of(new Kept("run", seq, 0));
  }
}
