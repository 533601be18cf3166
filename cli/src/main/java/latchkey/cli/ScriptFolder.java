package latchkey.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** A private folder for the scripts and pipes that OpenSSH is given. It goes when we exit. */
final class ScriptFolder {
  private final Path folder;

  ScriptFolder() throws IOException {
    folder = Files.createTempDirectory(temporary(), "latchkey-ssh");
    folder.toFile().deleteOnExit();
  }

  static Path temporary() {
    String named = System.getenv("TMPDIR");
    return Path.of(named == null || named.isEmpty() ? System.getProperty("java.io.tmpdir") : named)
        .toAbsolutePath();
  }

  Path reserve(String name) {
    Path path = folder.resolve(name);
    path.toFile().deleteOnExit();
    return path;
  }

  Path pipe(String name) throws IOException, InterruptedException {
    Path pipe = reserve(name);
    if (new ProcessBuilder("mkfifo", "-m", "600", pipe.toString()).inheritIO().start().waitFor()
        != 0) {
      throw new IOException(
          "cannot make a pipe in " + folder.getParent() + ". Set TMPDIR to another place");
    }
    return pipe;
  }

  Path script(String name, String text) throws IOException {
    Path script = Files.writeString(reserve(name), text);
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    if (!Files.isExecutable(script)) {
      throw new IOException("cannot run " + script + ". Set TMPDIR to a place that allows it");
    }
    return script;
  }

  /** A stand-in for ssh, which runs {@code latchkey ssh} with these options. */
  Path latchkeySsh(List<String> options) throws IOException {
    var words = new ArrayList<String>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    words.addAll(List.of("-jar", System.getProperty("java.class.path"), "ssh"));
    words.addAll(options);
    String quoted =
        words.stream().map(it -> it.replace("'", "'\\''")).collect(joining("' '", "'", "'"));
    return script("ssh", "#!/bin/sh\nexec " + quoted + " \"$@\"\n");
  }
}
