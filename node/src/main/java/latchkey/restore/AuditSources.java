package latchkey.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
  private static final int MOST_SINGLE_SEARCHES = 100;
  private static final long CLOCKS_DIFFER_MS = 60_000;

  /** The regions whose records may be missing, and the members that were silent. */
  public record Missed(Set<String> regions, Set<String> members) {}

  public Missed search(ClusterSearch cluster) {
    var missed = new Missed(new TreeSet<>(), new TreeSet<>());
    for (String event : LaterRecords.EVENTS) {
      search(cluster, missed, records.sinceMs(), event(event));
    }
    searchOlderLocalLocks(cluster, missed);
    return missed;
  }

  /** One can be held for any time. Marks are far too many to be read from the beginning. */
  private void searchOlderLocalLocks(ClusterSearch cluster, Missed missed) {
    search(cluster, missed, 0, event("local_lock"));
    Map<String, Long> sinceMs =
        records.unsaved.localLocks().stream()
            .filter(it -> it.timeMs() < records.sinceMs())
            .collect(toMap(UnsavedMarks.Local::subject, UnsavedMarks.Local::timeMs, Math::min));
    if (sinceMs.size() > MOST_SINGLE_SEARCHES) {
      search(cluster, missed, Collections.min(sinceMs.values()) - CLOCKS_DIFFER_MS, event("mark"));
      return;
    }
    sinceMs.forEach(
        (subject, timeMs) -> {
          var kind = subject.startsWith("device:") ? Key.Kind.DEVICE : Key.Kind.USER;
          var name = new Key(kind, subject.substring(subject.indexOf(':') + 1));
          search(cluster, missed, timeMs - CLOCKS_DIFFER_MS, name, event("mark"));
        });
  }

  private void search(ClusterSearch cluster, Missed missed, long sinceMs, Key... keys) {
    for (var after = Optional.of(Place.before(sinceMs)); after.isPresent(); ) {
      var search = new Search(List.of(keys), after.get(), Long.MAX_VALUE, PAGE_RECORDS);
      ClusterSearch.Answer answer = cluster.search(search, Set.copyOf(missed.members())).join();
      answer.found().lines().lines().forEach(records::add);
      missed.regions().addAll(answer.unanswered());
      missed.members().addAll(answer.silent());
      after = answer.found().through();
    }
  }

  private static Key event(String name) {
    return new Key(Key.Kind.EVENT, name);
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
