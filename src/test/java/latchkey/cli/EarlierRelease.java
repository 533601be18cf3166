package latchkey.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The last release of feature level 1, built from this repository's history and kept in target. */
public final class EarlierRelease {
  private static final String COMMIT = "2775af4";
  private static final Path CHECKOUT = Path.of("target", "release-" + COMMIT).toAbsolutePath();

  private EarlierRelease() {}

  /** Runs that release's launcher, which builds it the first time. */
  static String run(Object... arguments) throws IOException, InterruptedException {
    // Tests in two JVMs may want it at once.
    try (var channel = FileChannel.open(Path.of(CHECKOUT + ".lock"), CREATE, WRITE);
        var _ = channel.lock()) {
      if (!Files.exists(CHECKOUT)) {
        unpack();
      }
    }
    var launcher = new ProcessBuilder(CHECKOUT.resolve("latchkey").toString());
    for (Object argument : arguments) {
      launcher.command().add(argument.toString());
    }
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return succeed(launcher);
  }

  /** Loads that release's classes and libraries, and none of this one's. */
  public static URLClassLoader classes() throws IOException, InterruptedException {
    run("--version");
    URL jar = CHECKOUT.resolve("target/latchkey.jar").toUri().toURL();
    return new URLClassLoader(new URL[] {jar}, ClassLoader.getPlatformClassLoader());
  }

  /** A copy of the sources has no history. There a test skips, or fails if CI is "true". */
  private static void unpack() throws IOException, InterruptedException {
    Path draft = Files.createTempDirectory(CHECKOUT.getParent(), "unpacking");
    Path archive = Path.of(draft + ".tar");
    Launcher.Result export =
        resultOf(
            new ProcessBuilder("sh", "-c", "git archive -o \"$0\" " + COMMIT, archive.toString()));
    if (export.status() != 0) {
      String missing = "this needs a clone that has commit " + COMMIT + ": " + export.output();
      assertThat(System.getenv("CI")).withFailMessage(missing).isNotEqualTo("true");
      abort(missing);
    }
    succeed(new ProcessBuilder("tar", "-xf", archive.toString(), "-C", draft.toString()));
    Files.delete(archive);
    Files.move(draft, CHECKOUT);
  }

  private static String succeed(ProcessBuilder command) throws IOException, InterruptedException {
    Launcher.Result result = resultOf(command);
    assertThat(result.status()).as(result.output()).isZero();
    return result.output();
  }

  private static Launcher.Result resultOf(ProcessBuilder command)
      throws IOException, InterruptedException {
    return Launcher.resultOf(command.redirectErrorStream(true).start());
  }
}
