package latchkey.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.audit.disk.JournalFuzzer;
import latchkey.cli.imports.ImportFuzzer;
import latchkey.feed.ImageFuzzer;
import latchkey.link.FrameFuzzer;
import latchkey.model.UpstreamServerFuzzer;
import latchkey.model.names.LoginNameFuzzer;
import latchkey.radius.ResponderFuzzer;
import latchkey.server.snapshot.SnapshotFuzzer;
import latchkey.tacacs.CallFuzzer;
import latchkey.tacacs.ConnectionFuzzer;
import latchkey.tacacs.ProxyHeaderFuzzer;
import latchkey.wire.MessageFuzzer;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs Jazzer on each parser. {@code -Dfuzz.seconds} and {@code -Dfuzz.seed} make a longer run. A
 * failure keeps its folder, with the input that caused it.
 */
class FuzzTest {
  private static final int QUICK_RUNS = 10_000;
  private static final Long SECONDS = Long.getLong("fuzz.seconds");
  private static final long SEED = Long.getLong("fuzz.seed", 1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @ParameterizedTest
  @ValueSource(
      classes = {
        ConnectionFuzzer.class,
        ProxyHeaderFuzzer.class,
        CallFuzzer.class,
        UpstreamServerFuzzer.class,
        ResponderFuzzer.class,
        LoginNameFuzzer.class,
        FrameFuzzer.class,
        MessageFuzzer.class,
        ImageFuzzer.class,
        JournalFuzzer.class,
        SnapshotFuzzer.class,
        ImportFuzzer.class
      })
  void noInputBreaksAParser(Class<? extends Target> target) throws Exception {
    Path corpus = corpusOf(target.getConstructor().newInstance());
    Path log = dir.resolve("jazzer.log");

    int status =
        new ProcessBuilder(jazzer(target, corpus))
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();

    String output = Files.readString(log, ISO_8859_1);
    assertThat(status).as("%s%nKept in %s", output, dir).isZero();
    // Jazzer only warns of a class that it cannot instrument, and would then search blindly.
    assertThat(output).contains("Instrumented latchkey.").doesNotContain("Failed to instrument");
    String summary = output.lines().filter(line -> line.contains("DONE")).findFirst().orElseThrow();
    System.out.println(target.getSimpleName() + " " + summary);
  }

  private Path corpusOf(Target target) throws IOException {
    Path corpus = Files.createDirectory(dir.resolve("corpus"));
    List<byte[]> seeds = target.seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(corpus.resolve("seed-" + i), seeds.get(i));
    }
    return corpus;
  }

  /**
   * libFuzzer checks its memory limit against the process's peak, and Linux starts a new program at
   * the peak of the process that launched it. So a small shell stands between this JVM and Jazzer.
   * The {@code exit} keeps the shell from replacing itself with Jazzer.
   */
  private static List<String> jazzer(Class<?> target, Path corpus) {
    return List.of(
        "sh",
        "-c",
        "\"$@\"; exit $?",
        "sh",
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx256m",
        "-XX:+UseSerialGC",
        "-XX:+EnableDynamicAgentLoading",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-enableassertions",
        "-cp",
        System.getProperty("java.class.path"),
        "com.code_intelligence.jazzer.Jazzer",
        "--target_class=" + Harness.class.getName(),
        "--target_args=" + target.getName(),
        "--instrumentation_includes=latchkey.**",
        "--custom_hook_includes=latchkey.**",
        "-seed=" + SEED,
        SECONDS == null ? "-runs=" + QUICK_RUNS : "-max_total_time=" + SECONDS,
        "-timeout=60",
        corpus.toString());
  }
}
