package latchkey.audit.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import latchkey.audit.Census;
import latchkey.audit.Counted;
import latchkey.audit.Found;
import latchkey.audit.Key;
import latchkey.audit.Page;
import latchkey.audit.Piece;
import latchkey.audit.Place;
import latchkey.audit.Ranges;
import latchkey.audit.Search;
import latchkey.audit.VariedRecords;
import latchkey.server.audit.Remasking;

/**
 * Times one member's part in searches of the files that {@link ManyRecords} wrote. Its arguments
 * are their folder and, to pack them first, another folder for the result. {@code -Donly=PATTERN}
 * chooses among the searches by their names, and {@code -Dcold=true} drops the files from the page
 * cache before each. {@code -Dgrowing=true} copies the files as segments that have not ended, in
 * place of packing them.
 */
public final class SearchBenchmark {
  private static final int PAGE = 10_000;

  /** It starts so long after the first record, and ends once it has found enough. */
  private record Trial(String name, List<Key> keys, String command, long skippedMs, int enough) {
    Trial(String name, List<Key> keys, String command) {
      this(name, keys, command, -VariedRecords.START_MS, Integer.MAX_VALUE);
    }
  }

  private static final List<Trial> TRIALS =
      List.of(
          new Trial("absent user", user("nobody"), ""),
          new Trial("absent word", List.of(), "reload"),
          new Trial("pattern", List.of(), "neighbor 10\\.7\\.7\\.\\d+ shut"),
          new Trial("device", List.of(new Key(Key.Kind.DEVICE, VariedRecords.device(22_500))), ""),
          new Trial("engineer", user("engineer-350"), ""),
          new Trial("rare engineer", user("engineer-3500"), ""),
          new Trial("pages of all", List.of(), "", 20_000, 10 * PAGE),
          new Trial(
              "pages of logins", List.of(new Key(Key.Kind.EVENT, "redeem")), "", 0, 10 * PAGE),
          new Trial("pages of a busy job", user("job-10"), "", 0, 10 * PAGE),
          new Trial("pages of a job", user("job-300"), "", 0, PAGE),
          new Trial("pages of a word", List.of(), "write memory", 0, 10 * PAGE));

  private SearchBenchmark() {}

  private static List<Key> user(String name) {
    return List.of(new Key(Key.Kind.USER, name));
  }

  public static void main(String[] args) throws Exception {
    Zstandard.load();
    Path folder = Path.of(args[args.length - 1]);
    boolean areGrowing = Boolean.getBoolean("growing");
    if (args.length > 1 && !areGrowing) {
      pack(Path.of(args[0]), Files.createDirectories(folder));
    }
    try (var shelf = new Shelf(folder, 128 << 20, Space::of)) {
      shelf.siftWith(Remasking.OF_COMMANDS);
      shelf.start(
          new Retention() {
            @Override
            public boolean isSearched() {
              return Boolean.parseBoolean(System.getProperty("indexed", "true"));
            }
          });
      while (shelf.stock().handle((_, failure) -> failure != null).join()) {
        Thread.sleep(50);
      }
      if (areGrowing) {
        grow(shelf, Path.of(args[0]));
      }
      long records = shelf.stock().join().held().count();
      long bytes = filesIn(folder).stream().mapToLong(it -> it.toFile().length()).sum();
      System.out.printf("%d records, %.1f bytes each%n", records, (double) bytes / records);
      awaitIndexes(folder);
      for (Trial trial : TRIALS) {
        if (isChosen(trial.name())) {
          time(shelf, folder, trial);
        }
      }
      if (isChosen("census")) {
        count(shelf);
      }
    }
  }

  /** It then waits for about as long as it takes to learn their keys. */
  private static void grow(Shelf shelf, Path from) throws Exception {
    for (Path file : filesIn(from)) {
      try (var archive = Archive.open(file)) {
        List<Page> pages = archive.all();
        byte[] bytes = Pages.readAt(archive.file(), 0, (int) pages.getLast().end());
        String name = "audit-s-" + file.getFileName();
        shelf.append(new Piece(name, 0, bytes, pages, Piece.Ending.PAGE), false).join();
        Thread.sleep(Archive.extentOf(file).ranges().count() / 500);
      }
    }
  }

  private static void awaitIndexes(Path folder) throws Exception {
    do {
      Thread.sleep(1000);
    } while (System.currentTimeMillis() - folder.toFile().lastModified() < 2000
        || Files.exists(folder.resolve("keys.draft")));
  }

  private static boolean isChosen(String name) {
    return name.matches(System.getProperty("only", ".*"));
  }

  private static void pack(Path from, Path to) throws IOException {
    var cpuNs = new LongAdder();
    var records = new LongAdder();
    filesIn(from).parallelStream()
        .forEach(
            file -> {
              long beganNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
              Path packed = to.resolve(Encoding.COLUMNS.nameFor(file).getFileName());
              try (var out = new BufferedOutputStream(Files.newOutputStream(packed))) {
                Packing.pack(file, out, Remasking.OF_COMMANDS);
                records.add(Archive.extentOf(file).ranges().count());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              cpuNs.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beganNs);
            });
    System.out.printf("packed with %d ns of CPU a record%n", cpuNs.sum() / records.sum());
  }

  private static void time(Shelf shelf, Path folder, Trial trial) throws Exception {
    var times = new StringBuilder();
    long found = 0;
    for (int run = 0; run < 3; run++) {
      if (Boolean.getBoolean("cold")) {
        dropFromTheCache(folder);
      }
      long beganNs = System.nanoTime();
      found = 0;
      var after = Optional.of(Place.before(VariedRecords.START_MS + trial.skippedMs()));
      while (after.isPresent() && found < trial.enough()) {
        var search =
            new Search(trial.keys(), after.get(), Long.MAX_VALUE, PAGE, trial.command(), "");
        Found page = shelf.search(search).join();
        found += page.lines().lines().count();
        after = page.through();
      }
      times.append(" %.3f".formatted((System.nanoTime() - beganNs) / 1e9));
    }
    System.out.printf("%s: %d found in%s s%n", trial.name(), found, times);
  }

  private static void dropFromTheCache(Path folder) throws Exception {
    String script =
        """
        import os, sys
        for it in os.scandir(sys.argv[1]):
            with open(it) as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        """;
    new ProcessBuilder("python3", "-c", script, folder.toString()).inheritIO().start().waitFor();
  }

  /** Four calls at once, as a server makes them. */
  private static void count(Shelf shelf) {
    var census = new Census(0, Long.MAX_VALUE, List.of(), List.of(), "");
    var groups = new LongAdder();
    var bytes = new LongAdder();
    long beganNs = System.nanoTime();
    try (var callers = Executors.newFixedThreadPool(4)) {
      for (Ranges file : shelf.filesOf(census).join()) {
        callers.execute(
            () -> {
              for (Ranges left = file; !left.isEmpty(); ) {
                Counted counted = shelf.count(census, left).join();
                left = left.minus(counted.done());
                groups.add(counted.read().size());
                bytes.add(counted.tally().length);
              }
            });
      }
    }
    System.out.printf(
        "census: %d groups in %d MB and %.2f s%n",
        groups.sum(), bytes.sum() >> 20, (System.nanoTime() - beganNs) / 1e9);
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(FileNumbers::isNumbered).toList();
    }
  }
}
