package latchkey.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Folders as each release wrote them. See docs/internals/formats.md. */
public final class Samples {
  private static final Path RELEASES = Path.of("tests/src/test/resources/stored/releases");
  private static final Path FRESH = Path.of("target/stored");

  /** Makes a sample with today's code. */
  public interface Writer {
    void writeTo(Path folder) throws IOException;
  }

  private Samples() {}

  /** One that is written now, and then every release's. A test must not change them. */
  public static List<Path> of(String kind, Writer writer) throws IOException {
    Path fresh = emptyFolder(kind);
    writer.writeTo(fresh);
    var samples = new ArrayList<>(List.of(fresh));
    filesIn(RELEASES).forEach(release -> samples.add(release.resolve(kind)));
    return samples;
  }

  public static Path releasedFolder(int level, String kind) {
    return RELEASES.resolve("level-" + level).resolve(kind);
  }

  static Path freshFolder(String kind) {
    return FRESH.resolve(kind);
  }

  static Path emptyFolder(String kind) throws IOException {
    Path fresh = Files.createDirectories(freshFolder(kind));
    for (Path old : filesIn(fresh)) {
      Files.delete(old);
    }
    return fresh;
  }

  public static List<Path> filesIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }
}
