package latchkey.audit.proof;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import latchkey.audit.Ranges;

/** Gathers findings, and joins those on neighbouring records. For any thread. */
final class Findings {
  private record Subject(Finding.Kind kind, String detail, RunId run) {}

  /** By subject, the end of each range by its first number. */
  private final Map<Subject, TreeMap<Long, Long>> ranges = new HashMap<>();

  /** A file is read twice if the auditor names both its folder and one above. */
  private final Set<Finding> others = new LinkedHashSet<>();

  synchronized void add(Finding.Kind kind, String detail) {
    others.add(new Finding(kind, "", detail));
  }

  void add(Finding.Kind kind, RunId run, long seq, String detail) {
    add(kind, run, seq, seq + 1, detail);
  }

  synchronized void add(Finding.Kind kind, RunId run, long first, long end, String detail) {
    TreeMap<Long, Long> known =
        ranges.computeIfAbsent(new Subject(kind, detail, run), _ -> new TreeMap<>());
    Map.Entry<Long, Long> before = known.floorEntry(first);
    known.merge(
        before != null && before.getValue() >= first ? before.getKey() : first, end, Math::max);
  }

  /** The gravest first. */
  synchronized List<Finding> all() {
    var all = new ArrayList<>(others);
    ranges.forEach(
        (subject, known) -> {
          List<Ranges.Range> parts =
              known.entrySet().stream()
                  .map(it -> new Ranges.Range("", "", it.getKey(), it.getValue()))
                  .toList();
          for (Ranges.Range range : new Ranges(parts).list()) {
            String to = range.end() - 1 > range.first() ? "-" + (range.end() - 1) : "";
            String records = subject.run() + "/" + range.first() + to;
            all.add(new Finding(subject.kind(), records, subject.detail()));
          }
        });
    all.sort(
        Comparator.comparing(Finding::kind)
            .thenComparing(it -> it.records().substring(0, it.records().lastIndexOf('/') + 1))
            .thenComparing(Finding::detail));
    return all;
  }
}
