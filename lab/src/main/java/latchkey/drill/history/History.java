package latchkey.drill.history;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Everything that one run recorded. It can be read any number of times, and need not fit in memory.
 */
public interface History {
  Run run();

  void forEach(Consumer<? super Entry> action);

  /** Histories that hold this one's entries between them, to be read in parallel. */
  default List<History> parts() {
    return List.of(this);
  }

  /** The files of one run, such as one from each load process. */
  static History open(List<Path> files) {
    return Merged.of(files.stream().<History>map(HistoryFile::open).toList());
  }

  static History of(Run run, List<? extends Entry> entries) {
    return new History() {
      @Override
      public Run run() {
        return run;
      }

      @Override
      public void forEach(Consumer<? super Entry> action) {
        entries.forEach(action);
      }
    };
  }

  /** This history and some more entries. */
  default History with(List<? extends Entry> entries) {
    return Merged.of(List.of(this, of(run(), entries)));
  }
}
