package latchkey.audit.disk;

import static java.util.Comparator.comparingLong;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What some files of a {@link Journal} hold for the segments beside them. */
public final class JournalContents {
  private final Map<Path, List<JournalEntry>> bySegment = new HashMap<>();

  public static boolean isJournal(Path file) {
    return file.getFileName().toString().startsWith(Journal.PREFIX);
  }

  public void add(Path journal) throws IOException {
    for (JournalEntry entry : JournalEntry.decode(Files.readAllBytes(journal))) {
      bySegment
          .computeIfAbsent(journal.resolveSibling(entry.segment()), _ -> new ArrayList<>())
          .add(entry);
    }
  }

  /** The file's bytes as they would be once its member had started. No file is changed. */
  public InputStream open(Path file) throws IOException {
    if (!bySegment.containsKey(file)) {
      return Files.newInputStream(file);
    }
    byte[] stored = Files.readAllBytes(file);
    List<JournalEntry> entries = fitting(file, stored.length);
    long end = entries.stream().mapToLong(JournalEntry::end).reduce(stored.length, Math::max);
    byte[] whole = Arrays.copyOf(stored, Math.toIntExact(end));
    for (JournalEntry entry : entries) {
      System.arraycopy(entry.bytes(), 0, whole, (int) entry.offset(), entry.bytes().length);
    }
    return new ByteArrayInputStream(whole);
  }

  Set<Path> segments() {
    return bySegment.keySet();
  }

  /** In order, the entries that leave no hole in a segment which has this length now. */
  List<JournalEntry> fitting(Path segment, long length) {
    var entries = new ArrayList<>(bySegment.getOrDefault(segment, List.of()));
    entries.sort(comparingLong(JournalEntry::offset));
    int count = 0;
    for (long end = length; count < entries.size() && entries.get(count).offset() <= end; count++) {
      end = Math.max(end, entries.get(count).end());
    }
    return entries.subList(0, count);
  }
}
