package latchkey.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CrowdShareTest {
  private static final Path SESSION = Path.of("/proc/self/autogroup");

  /** Prints its session's nice value as it starts, and then as it serves. */
  static final class OneOfACrowd {
    private OneOfACrowd() {}

    public static void main(String[] args) throws IOException {
      System.out.println(nice());
      CrowdShare share = CrowdShare.ofThisProcess();
      System.out.println(nice());
      share.serve(() -> 0);
      System.out.println(nice());
    }

    private static String nice() throws IOException {
      return Files.readString(SESSION).strip().replaceAll(".* ", "");
    }
  }

  @Test
  void theShareFollowsTheCommandsAndTheLatenessAndIsAskedForAgainIfRefused() {
    var asked = new ArrayList<Integer>();
    var share = new CrowdShare(nice -> asked.add(nice) && asked.size() != 2);
    var commands = new AtomicLong();

    share.serve(commands::get);
    for (int period = 0; period < 60; period++) {
      share.tick(period * CrowdShare.PERIOD_MS);
    }
    share.tick(30_200);
    commands.set(1000);
    share.tick(30_700);

    assertThat(asked).containsExactly(16, 9, 10, 13, 9, 0);
  }

  @Test
  void aLongStartAsksForMoreAndMore() {
    var asked = new ArrayList<Integer>();
    var share = new CrowdShare(asked::add);

    for (long ms = 0; ms < 60_000; ms += CrowdShare.PERIOD_MS) {
      share.tick(ms);
    }

    assertThat(asked).containsExactly(16, 13, 10, 7, 4, 1);
  }

  @Test
  void aCrowdedServerYieldsMostWhileItStarts() throws Exception {
    assertThat(niceValues("setsid", "--wait")).containsExactly("0", "16", "9");
  }

  @Test
  void itYieldsBeforeItsJvmBootsIfItIsLaunchedSo() throws Exception {
    var launcher = new ArrayList<>(List.of("setsid", "--wait"));
    launcher.addAll(CrowdShare.launching(List.of()));

    assertThat(niceValues(launcher.toArray(String[]::new))).containsExactly("16", "16", "9");
  }

  @Test
  void itLeavesAloneASessionThatItShares() throws Exception {
    assertThat(niceValues("setsid", "--wait", "sh", "-c", "\"$@\"; true", "sh"))
        .containsExactly("0", "0", "0");
  }

  private static List<String> niceValues(String... launcher) throws Exception {
    assumeTrue(Files.isWritable(SESSION), "this kernel gives sessions no share of their own");
    var command = new ArrayList<>(List.of(launcher));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-cp"));
    command.addAll(List.of(System.getProperty("java.class.path"), OneOfACrowd.class.getName()));
    Process process = new ProcessBuilder(command).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).isZero();
    return printed.lines().toList();
  }
}
