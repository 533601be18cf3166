package latchkey.audit.proof;

import static java.util.stream.Collectors.joining;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a checkpoint signs. Those of one run follow each other with no gap.
 *
 * @param first the number of its first record, or of the next one if it has none
 * @param previous the SHA-256 of the text of the statement before it, or nothing
 * @param sinceMs when that one was made
 * @param oldestMs when the first of its records was kept that is no checkpoint
 * @param level the feature level that its writer knew to be committed
 * @param retentionMs its writer's {@code audit_retention}, or 0
 * @param isLast whether its run ends with it
 * @param sealedBy nothing, or the store member that has {@linkplain Sealer sealed} these records in
 *     their writer's place. Such a statement is in no chain
 */
record Statement(
    String server,
    String run,
    long first,
    List<Stretch> stretches,
    String previous,
    long sinceMs,
    long oldestMs,
    long timeMs,
    int level,
    long retentionMs,
    boolean isLast,
    String sealedBy) {
  /** Nothing else that a process's key signs can start so. */
  private static final String FORM = "latchkey-audit-1";

  /** Throws {@link IllegalArgumentException} unless it is what {@link #text} gives. */
  static Statement parse(String text) {
    Map<String, String> words = new HashMap<>();
    for (String word : text.split(" ", -1)) {
      int sign = word.indexOf('=');
      words.put(word.substring(0, Math.max(0, sign)), word.substring(sign + 1));
    }
    long first = Long.parseLong(words.getOrDefault("first", ""));
    var stretches = new ArrayList<Stretch>();
    Stream.of(words.getOrDefault("stretches", "").split(",", -1))
        .filter(it -> !it.isEmpty())
        .forEach(it -> stretches.add(Stretch.parse(endOf(first, stretches), it)));
    var statement =
        new Statement(
            words.getOrDefault("server", ""),
            words.getOrDefault("run", ""),
            first,
            List.copyOf(stretches),
            words.getOrDefault("previous", ""),
            timeMs(words, "since"),
            timeMs(words, "oldest"),
            timeMs(words, "time"),
            Integer.parseInt(words.getOrDefault("level", "")),
            Long.parseLong(words.getOrDefault("retention_ms", "")),
            Boolean.parseBoolean(words.get("last")),
            words.getOrDefault("sealed_by", ""));
    if (!statement.text().equals(text)) {
      throw new IllegalArgumentException("it is of no known form");
    }
    return statement;
  }

  String text() {
    return String.join(
        " ",
        isSeal() ? FORM + " sealed_by=" + sealedBy : FORM,
        "server=" + server,
        "run=" + run,
        "first=" + first,
        "last=" + isLast,
        "time=" + Instant.ofEpochMilli(timeMs),
        "since=" + Instant.ofEpochMilli(sinceMs),
        "oldest=" + Instant.ofEpochMilli(oldestMs),
        "level=" + level,
        "retention_ms=" + retentionMs,
        "previous=" + previous,
        "stretches=" + stretches.stream().map(Stretch::text).collect(joining(",")));
  }

  boolean isSeal() {
    return !sealedBy.isEmpty();
  }

  String hash() {
    return Hasher.hexOf(text());
  }

  long end() {
    return endOf(first, stretches);
  }

  /** Whether it is the one that opens its run. */
  boolean isFirst() {
    return previous.isEmpty();
  }

  private static long endOf(long first, List<Stretch> stretches) {
    return stretches.isEmpty() ? first : stretches.getLast().end();
  }

  private static long timeMs(Map<String, String> words, String name) {
    try {
      return Instant.parse(words.getOrDefault(name, "")).toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("a time is malformed", e);
    }
  }
}
