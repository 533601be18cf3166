package latchkey.restore;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Key;
import latchkey.audit.Place;
import latchkey.audit.Search;
import latchkey.audit.disk.AuditFiles;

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
    var found = AuditFiles.in(path);
    var damaged = new ArrayList<>(found.badJournals());
    found.files().stream().filter(file -> !readWhole(file, found)).forEach(damaged::add);
    return damaged;
  }

  private boolean readWhole(Path file, AuditFiles among) {
    var whole = new AtomicBoolean(true);
    Consumer<String> reader = line -> whole.compareAndSet(!records.add(line), false);
    try {
      String rest = among.readLines(file, reader);
      return (rest.isEmpty() || records.add(rest)) && whole.get();
    } catch (IOException _) {
      return false;
    }
  }
}
