package latchkey.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The command for another JVM that runs this same code, with the flags that the launcher gives. */
final class JavaCommand {
  private JavaCommand() {}

  /** All of the command that comes before the main class. The role names a file under jvm/. */
  static List<String> forRole(String role) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags("common"));
    command.addAll(flags(role));
    String extra = System.getenv().getOrDefault("LATCHKEY_JAVA_OPTIONS", "");
    Stream.of(extra.split(" ")).filter(flag -> !flag.isEmpty()).forEach(command::add);
    command.addAll(classes());
    return command;
  }

  /** The jar names its libraries itself, and the cache beside it fits no other class path. */
  private static List<String> classes() {
    var source = JavaCommand.class.getProtectionDomain().getCodeSource().getLocation();
    Path jar = Path.of(URI.create(source.toString()));
    if (Files.isRegularFile(jar)) {
      return List.of("-XX:AOTCache=" + jar.resolveSibling("latchkey.aot"), "-cp", jar.toString());
    }
    return List.of(
        "-cp",
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator)));
  }

  private static List<String> flags(String role) throws IOException {
    try (InputStream in = JavaCommand.class.getResourceAsStream("/jvm/" + role + ".options")) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
