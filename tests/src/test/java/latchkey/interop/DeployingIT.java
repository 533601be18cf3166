package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the deployment page's own commands on the release archive, as a user other than root. */
@Timeout(300)
class DeployingIT {
  private static final Path PAGE = Path.of("docs/deploying.md");
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Pattern UNPACK =
      Pattern.compile("sha256sum --check (\\S+)\ntar -xzf (\\S+)\ncd \\S+\n");
  private static final String CLEAN_UP =
      """
      trap 'kill $(jobs -p) 2>/dev/null || true; wait
        sed -n "s/^run_dir: //p" ~/trial/cluster/*/config.yaml | xargs rm -rf' EXIT
      """;

  @TempDir Path home;

  @Test
  void theTrialClusterAcceptsATokenOnce() throws Exception {
    Tool.RADCLIENT.require();
    String page = Files.readString(PAGE);
    var script = new StringBuilder(CLEAN_UP);
    script.append(unpacking());
    SHELL_BLOCK
        .matcher(page.substring(page.indexOf("## 2."), page.indexOf("## 3.")))
        .results()
        .forEach(block -> script.append(block.group(1)));

    String output = run(script.toString());

    assertThat(output)
        .containsSubsequence("Access-Accept", "Access-Reject", "The second try was refused.")
        .doesNotContain("The first try was refused.");
  }

  @Test
  void aReleaseThatWasMovedAfterItsRehearsalRunsTheDemo() throws Exception {
    String steps =
        """
        ./latchkey rehearse
        mv "$PWD" ~/moved
        ~/moved/latchkey demo
        """;

    assertThat(run(unpacking() + steps)).contains("Every answer was right");
  }

  @Test
  void theArchiveHasNoDeadLinkAndNamesEachOfItsLibraries() throws Exception {
    Files.copy(Path.of("scripts/check_links.py"), home.resolve("check_links.py"));
    String steps =
        """
        python3 ~/check_links.py .
        for jar in $(ls lib | grep -v ^latchkey-); do
          name=${jar%%-[0-9]*}
          grep -q ":$name:" THIRD-PARTY.txt || echo "unlisted: $jar"
        done
        """;

    assertThat(run(unpacking() + steps)).contains("pages hold").doesNotContain("unlisted");
  }

  /** Puts the archive in the home folder, and returns the page's commands that unpack it. */
  private String unpacking() throws IOException {
    var unpack = UNPACK.matcher(Files.readString(PAGE)).results().findFirst().orElseThrow();
    for (String file : List.of(unpack.group(1), unpack.group(2))) {
      Files.copy(Path.of("target", file), home.resolve(file));
    }
    return unpack.group();
  }

  private String run(String script) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("bash", "-ec", script));
    if (new UnixSystem().getUid() == 0) {
      Files.setPosixFilePermissions(home, PosixFilePermissions.fromString("rwxrwxrwx"));
      command.addAll(0, List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    Path output = home.resolve("output");
    var builder = new ProcessBuilder(command).directory(home.toFile());
    builder.environment().put("HOME", home.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    int status =
        builder.redirectErrorStream(true).redirectOutput(output.toFile()).start().waitFor();
    assertThat(status).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
