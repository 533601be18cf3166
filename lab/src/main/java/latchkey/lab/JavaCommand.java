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
public final class JavaCommand {
  private static final String JAR = "latchkey.jar";

  /** The ahead-of-time caches beside the jar. A JVM loads all of its cache before it starts. */
  public enum Cache {
    GENERAL("latchkey.aot", JAR),
    SERVER("latchkey-server.aot", "latchkey-server.jar"),
    COMMAND("latchkey-command.aot", JAR);

    private final String file;

    /** A cache fits only a class path that begins with the jar that recorded it. */
    private final String jar;

    Cache(String file, String jar) {
      this.jar = jar;
      this.file = file;
    }

    Path path() {
      return jar().resolveSibling(file);
    }
  }

  private JavaCommand() {}

  /** All of the command that comes before the main class. The role names a file under jvm/. */
  public static List<String> forRole(String role) throws IOException {
    return forRole(role, Cache.GENERAL);
  }

  static List<String> forRole(String role, Cache cache) throws IOException {
    List<String> command = withFlags(role);
    command.addAll(classes(cache));
    return command;
  }

  /** The same for a JVM that writes this cache when it exits. */
  public static List<String> recording(String role, Cache cache) throws IOException {
    List<String> command = withFlags(role);
    command.addAll(
        List.of(
            "-XX:AOTCacheOutput=" + cache.path(),
            "-cp",
            jar().resolveSibling(cache.jar).toString()));
    return command;
  }

  private static List<String> withFlags(String role) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags("common"));
    command.addAll(flags(role));
    String extra = System.getenv().getOrDefault("LATCHKEY_JAVA_OPTIONS", "");
    Stream.of(extra.split(" ")).filter(flag -> !flag.isEmpty()).forEach(command::add);
    return command;
  }

  private static Path jar() {
    return jar(System.getProperty("java.class.path"));
  }

  /** The jar names its libraries itself, and the cache beside it fits no other class path. */
  private static List<String> classes(Cache cache) {
    Path jar = jar();
    if (Files.isRegularFile(jar)) {
      return classes(jar, cache);
    }
    return List.of(
        "-cp",
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator)));
  }

  /** The JVM would take the classes of a cache that is older than the jar, and run the old code. */
  static List<String> classes(Path jar, Cache cache) {
    Stream<String> fresh =
        Stream.of(cache, Cache.GENERAL)
            .filter(each -> each.jar.equals(cache.jar))
            .map(each -> jar.resolveSibling(each.file).toFile())
            .filter(file -> file.isFile() && file.lastModified() >= jar.toFile().lastModified())
            .limit(1)
            .map(file -> "-XX:AOTCache=" + file);
    // A server's own jar leaves out the lab, whose handicaps a lab's server must obey.
    String path =
        cache == Cache.SERVER
            ? jar.resolveSibling(cache.jar)
                + File.pathSeparator
                + jar.resolveSibling("lib").resolve(labJar().getFileName())
            : jar.toString();
    return Stream.concat(fresh, Stream.of("-cp", path)).toList();
  }

  /**
   * An ahead-of-time cache remembers where the jar was when it was made, so the path comes first.
   */
  static Path jar(String classPath) {
    Path only = Path.of(classPath);
    if (only.endsWith(JAR) && Files.isRegularFile(only)) {
      return only.toAbsolutePath();
    }
    return labJar().resolveSibling("../" + JAR).normalize();
  }

  /** A class from a cache has the code source that it was recorded with, which may have moved. */
  private static Path labJar() {
    String own = requireNonNull(JavaCommand.class.getResource("JavaCommand.class")).toString();
    return Path.of(URI.create(own.replaceAll("^jar:|!?/latchkey/lab/JavaCommand.class$", "")));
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
