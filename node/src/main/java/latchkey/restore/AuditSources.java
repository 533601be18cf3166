package latchkey.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Key;
import latchkey.audit.Place;
import latchkey.audit.Search;
import latchkey.audit.disk.JournalContents;
import latchkey.audit.disk.Zstandard;

/** Reads audit records from the store members that still run, and from files. Each call blocks. */
public record AuditSources(LaterRecords records) {
  private static final int PAGE_RECORDS = 10_000;

  /** The regions whose records may be missing, and the members that were silent. */
  public record Missed(Set<String> regions, Set<String> members) {}

  public Missed search(ClusterSearch cluster) {
    var unanswered = new TreeSet<String>();
    var silent = new TreeSet<String>();
    for (String event : LaterRecords.EVENTS) {
      List<Key> keys = List.of(new Key(Key.Kind.EVENT, event));
      for (var after = Optional.of(Place.before(records.sinceMs(event))); after.isPresent(); ) {
        var search = new Search(keys, after.get(), Long.MAX_VALUE, PAGE_RECORDS);
        ClusterSearch.Answer answer = cluster.search(search, Set.copyOf(silent)).join();
        answer.found().lines().lines().forEach(records::add);
        unanswered.addAll(answer.unanswered());
        silent.addAll(answer.silent());
        after = answer.found().through();
      }
    }
    return new Missed(unanswered, silent);
  }

  /**
   * Reads a file, or each audit file in and below a folder. Returns those that could not be read to
   * their end, or hold lines that are no records, as a disk that failed may leave them.
   */
  public List<Path> read(Path path) throws IOException {
    List<Path> all;
    try (var found = Files.walk(path)) {
      all = found.filter(Files::isRegularFile).sorted().toList();
    }
    List<Path> files =
        all.stream()
            .filter(it -> it.equals(path) || it.toString().matches(".*\\.jsonl(\\.zst)?"))
            .toList();
    if (files.isEmpty()) {
      throw new IOException(path + " holds no audit file");
    }
    var damaged = new ArrayList<Path>();
    var journals = new JournalContents();
    for (Path journal : all.stream().filter(JournalContents::isJournal).toList()) {
      try {
        journals.add(journal);
      } catch (IOException _) {
        damaged.add(journal);
      }
    }
    files.stream().filter(file -> !readWhole(file, journals)).forEach(damaged::add);
    return damaged;
  }

  private boolean readWhole(Path file, JournalContents journals) {
    boolean whole = true;
    try (var lines = new BufferedReader(new InputStreamReader(open(file, journals), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        whole &= records.add(line);
      }
      return whole;
    } catch (IOException _) {
      return false;
    }
  }

  private static InputStream open(Path file, JournalContents journals) throws IOException {
    if (!file.toString().endsWith(".zst")) {
      return Files.newInputStream(file);
    }
    Zstandard.load();
    // A segment that was still growing has no end.
    return new ZstdInputStream(journals.open(file)).setContinuous(true);
  }
}
