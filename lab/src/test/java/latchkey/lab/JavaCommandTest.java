package latchkey.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import latchkey.lab.JavaCommand.Cache;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaCommandTest {
  @Test
  void theJarIsTheOneThatWasStartedWhereverItsClassesSayTheyAreFrom(@TempDir Path dir)
      throws IOException {
    Path started = Files.createFile(dir.resolve("latchkey.jar"));

    assertThat(JavaCommand.jar(started.toString())).isEqualTo(started);
  }

  @Test
  void neitherALabNorTheLauncherNamesACacheThatIsOlderThanTheJar(@TempDir Path dir)
      throws Exception {
    Path jar = dated(dir.resolve("latchkey.jar"), 20);
    dated(dir.resolve("latchkey-server.jar"), 20);
    dated(dir.resolve("latchkey.aot"), 30);
    Path server = dated(dir.resolve("latchkey-server.aot"), 30);
    Files.copy(Path.of("latchkey"), dir.resolve("latchkey"));
    Files.writeString(dir.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path java = Files.createDirectory(dir.resolve("bin")).resolve("java");
    Files.writeString(java, "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));

    assertAServerGets(jar, "-XX:AOTCache=" + server);
    dated(server, 10);
    assertAServerGets(jar);
  }

  private static void assertAServerGets(Path jar, String... caches) throws Exception {
    var launcher = new ProcessBuilder("bash", jar.resolveSibling("latchkey").toString(), "server");
    launcher.environment().put("JAVA_HOME", jar.getParent().toString());
    List<String> launched = launcher.start().inputReader().lines().toList();

    for (List<String> command : List.of(launched, JavaCommand.classes(jar, Cache.SERVER))) {
      assertThat(command)
          .anyMatch(word -> word.startsWith(jar.resolveSibling("latchkey-server.jar").toString()))
          .filteredOn(flag -> flag.startsWith("-XX:AOTCache"))
          .containsExactly(caches);
    }
  }

  private static Path dated(Path file, long second) throws IOException {
    return Files.setLastModifiedTime(
        Files.writeString(file, "").toRealPath(), FileTime.from(Instant.ofEpochSecond(second)));
  }
}
