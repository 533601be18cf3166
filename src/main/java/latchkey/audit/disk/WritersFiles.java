package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import latchkey.audit.Ranges;
import latchkey.audit.Writers;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;

/** A member's {@link Writers} on disk. One thread loads and saves. */
public final class WritersFiles {
  private static final String BEGUN = ".begun-";

  private final Path folder;
  private final Writers writers;
  private final NameSet heard;
  private final NameSet unfinished;
  private final Path newest;

  /** Null while there is no sound file of them. */
  private @Nullable Ranges savedNewest;

  private List<Path> oldMarks = List.of();

  public WritersFiles(Path folder, Writers writers) {
    this.folder = folder;
    this.writers = writers;
    heard = new NameSet(folder, ".heard-", writers.heard());
    unfinished = new NameSet(folder, ".unfinished-", writers.unfinished());
    newest = folder.resolve(".newest");
  }

  /** An empty file that stands for a new segment until the newest records have been saved. */
  static Path markOf(Path segment) {
    return segment.resolveSibling(BEGUN + segment.getFileName());
  }

  /** A member that cannot show that it lost nothing has heard from nobody. */
  public void load(Ranges held) throws IOException {
    heard.load();
    unfinished.load();
    try (Stream<Path> files = Files.list(folder)) {
      oldMarks = files.filter(it -> it.getFileName().toString().startsWith(BEGUN)).toList();
    }
    savedNewest = readNewest();
    if (savedNewest == null || oldMarks.stream().anyMatch(WritersFiles::lacksItsSegment)) {
      writers.heard().clear();
    } else {
      writers.recall(savedNewest, held);
    }
  }

  /** The sign of a loss goes only once its effect is saved. */
  public void save() throws IOException {
    Ranges now = writers.newest();
    heard.save();
    unfinished.save();
    if (!now.equals(savedNewest)) {
      DurableFile.replace(newest, Checksummed.text(now));
      savedNewest = now;
    }
    for (Path mark : oldMarks) {
      Files.deleteIfExists(mark);
    }
    oldMarks = List.of();
  }

  private @Nullable Ranges readNewest() {
    try {
      String text = Files.readString(newest);
      return text.isEmpty() ? null : Checksummed.parse(text);
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  private static boolean lacksItsSegment(Path mark) {
    String name = mark.getFileName().toString().substring(BEGUN.length());
    return Files.notExists(mark.resolveSibling(name));
  }
}
