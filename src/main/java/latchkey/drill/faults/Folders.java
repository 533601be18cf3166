package latchkey.drill.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Copies and empties the folders that processes keep their state in. */
public final class Folders {
  private Folders() {}

  /** Skips what vanishes meanwhile, as a running server's oldest snapshot may. */
  static void copy(Path from, Path to) {
    try {
      if (Files.isDirectory(from)) {
        Files.createDirectories(to);
        for (Path child : children(from)) {
          copy(child, to.resolve(from.relativize(child)));
        }
      } else {
        Files.copy(from, to);
      }
    } catch (NoSuchFileException vanished) {
      // The copy is of the folder without it.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes what the folder holds, following no links. */
  public static void empty(Path folder) {
    try {
      for (Path child : children(folder)) {
        if (Files.isDirectory(child) && !Files.isSymbolicLink(child)) {
          empty(child);
        }
        Files.delete(child);
      }
    } catch (NoSuchFileException neverMade) {
      // A server that has written no snapshot may have no folder.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> children(Path folder) throws IOException {
    try (var children = Files.list(folder)) {
      return children.toList();
    }
  }
}
