package latchkey.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import latchkey.linux.DurableFile;
import latchkey.model.Names;

/**
 * The file of a key in use, and beside it the one that follows it or went before.
 *
 * <p>Processes take each step one at a time. Any two that are at most one step apart accept each
 * other's key in use, which is why no step may be skipped or taken twice.
 */
public record Rotation(Path inUse) {
  /** In the order that they must be taken. */
  public enum Step {
    /** A new key is accepted. */
    ADD,
    /** The new key is used, and the old one still accepted. */
    USE,
    /** The old key is no longer accepted. */
    DROP
  }

  /** The key in use, then any other that is accepted. */
  List<Path> accepted() {
    return Stream.concat(Stream.of(inUse), Stream.of(next(), old()).filter(Files::exists)).toList();
  }

  /** Every file that it may ever write. */
  List<Path> files() {
    return List.of(inUse, next(), old(), dropped());
  }

  /** {@code newKey} is the text that {@link Step#ADD} stores. */
  void take(Step step, String newKey) throws IOException {
    String current = Files.readString(inUse);
    Step due = Files.exists(next()) ? Step.USE : Files.exists(old()) ? Step.DROP : Step.ADD;
    if (step != due) {
      throw new ConfigException(
          inUse.toString(), "the next step is '" + Names.fold(due.name()) + "'");
    }
    switch (step) {
      case ADD -> SecretFile.write(next(), newKey);
      case USE -> {
        SecretFile.write(old(), current);
        DurableFile.rename(next(), inUse);
      }
      // Kept, in case something turns out to be sealed with it still.
      case DROP -> DurableFile.rename(old(), dropped());
    }
  }

  private Path next() {
    return beside("next");
  }

  private Path old() {
    return beside("old");
  }

  private Path dropped() {
    return beside("dropped");
  }

  private Path beside(String suffix) {
    return inUse.resolveSibling(inUse.getFileName() + "." + suffix);
  }
}
