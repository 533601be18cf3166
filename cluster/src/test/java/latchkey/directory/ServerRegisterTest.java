package latchkey.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import latchkey.directory.ListedServer.Kept;
import latchkey.directory.ListedServer.Run;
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
        .containsExactly(new Run(0, 500, kept(9)), new Run(700, Long.MAX_VALUE, kept(1)));
    assertThat(runs(500, 700)).isEmpty();
  }

  @Test
  void aServerThatKeepsCrashingPushesOutNoLongRun() {
    report(100, kept(9));
    for (int crash = 0; crash < 1000; crash++) {
      report(5000 + crash, kept(1));
    }

    assertThat(runs(0, 9000)).hasSize(ServerRegister.MOST_RUNS).contains(new Run(0, 5000, kept(9)));
  }

  private void report(long startedMs, Optional<Kept> last) {
    register.take(new DirectoryCommand.Enlist("server", "west", startedMs, last), startedMs);
  }

  private List<Run> runs(long fromMs, long untilMs) {
    return register.during(fromMs, untilMs).all().getFirst().runs();
  }

  private static Optional<Kept> kept(long seq) {
    return Optional.of(new Kept("run", seq, 0));
  }
}
