package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import latchkey.api.Json;
import latchkey.api.LineSpec;
import latchkey.config.SecretFile;
import latchkey.model.Digest;
import tools.jackson.core.JacksonException;

/**
 * Each line of one cluster as this admin was last shown it, kept beside the sign-in. The admin
 * checks a box after that, so a close that sends this back ends no shell that the check missed.
 */
record SeenLines(Path file) {
  /** Besides those of the newest listing. */
  private static final int MOST_EARLIER_LINES = 10_000;

  private record Saved(List<LineSpec> lines) {}

  /** A cluster is known by the certificate that signs its servers'. */
  static SeenLines ofCluster(Path ca) throws IOException {
    String cluster = Long.toHexString(Digest.of(Files.readAllBytes(ca)).high());
    return new SeenLines(SavedSignIn.file().resolveSibling("seen-lines-" + cluster + ".json"));
  }

  /** By {@link LineSpec#unseen}, the oldest first. */
  SequencedMap<LineSpec, LineSpec> load() throws IOException {
    var lines = new LinkedHashMap<LineSpec, LineSpec>();
    try {
      Saved saved = Json.readReply(Files.readAllBytes(file), Saved.class);
      if (saved == null || saved.lines() == null) {
        throw new IOException(damaged());
      }
      saved.lines().forEach(line -> lines.put(line.unseen(), line));
    } catch (NoSuchFileException _) {
      // Nothing has been listed.
    } catch (JacksonException e) {
      throw new IOException(damaged(), e);
    }
    return lines;
  }

  void add(List<LineSpec> shown) throws IOException {
    if (shown.isEmpty()) {
      return;
    }
    SequencedMap<LineSpec, LineSpec> lines = load();
    // A line may span two pages, and the earlier of them showed less of it.
    shown.reversed().forEach(line -> lines.putLast(line.unseen(), line));
    while (lines.size() > shown.size() + MOST_EARLIER_LINES) {
      lines.pollFirstEntry();
    }
    Files.createDirectories(requireNonNull(file.getParent()));
    SecretFile.write(file, Json.pretty(new Saved(List.copyOf(lines.values()))));
  }

  private String damaged() {
    return file + " is damaged. Delete it, and list the lines again.";
  }
}
