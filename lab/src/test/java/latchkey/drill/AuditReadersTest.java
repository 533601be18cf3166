package latchkey.drill;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import latchkey.api.AuditQuery;
import latchkey.api.AuditReply;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AuditReadersTest {
  private static final int RECORDS = 500;
  private static final int PAGE = 7;

  private final Queue<Integer> taken = new ConcurrentLinkedQueue<>();
  private final AuditReaders readers =
      new AuditReaders(
          Collections.<AuditReaders.Reader>nCopies(4, this::page),
          (_, page) -> page.records().forEach(it -> taken.add(it.path("seq").asInt())));
  private long[] timesMs = new long[RECORDS];

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "50, true", "100000, true", "50, false"})
  void eachRecordOfAPeriodIsTakenOnce(long lengthMs, boolean hasAnEnd) {
    timesMs = new Random(1).longs(RECORDS, 0, lengthMs).sorted().toArray();
    Instant until = hasAnEnd ? Instant.ofEpochMilli(lengthMs) : null;

    assertThat(readers.readPeriod(Instant.EPOCH, until, RECORDS)).isTrue();

    assertThat(taken.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, RECORDS).boxed().toList());
  }

  @Test
  void tooManyRecordsAreNotAllReadAndThatIsSaid() {
    assertThat(readers.readPeriod(Instant.EPOCH, null, RECORDS / 2)).isFalse();

    assertThat(taken).hasSizeBetween(RECORDS / 2, RECORDS - 1);
  }

  private AuditReply page(AuditQuery query, @Nullable String after) {
    long sinceMs = requireNonNull(query.since()).toEpochMilli();
    long untilMs = query.until() == null ? Long.MAX_VALUE : query.until().toEpochMilli();
    List<Integer> rest =
        IntStream.range(after == null ? 0 : Integer.parseInt(after), RECORDS)
            .filter(it -> timesMs[it] >= sinceMs && timesMs[it] < untilMs)
            .boxed()
            .toList();
    String next = rest.size() > PAGE ? rest.get(PAGE).toString() : null;
    return new AuditReply(
        rest.stream().limit(PAGE).map(this::record).toList(), List.of(), null, next, null);
  }

  private JsonNode record(int seq) {
    String time = Instant.ofEpochMilli(timesMs[seq]).toString();
    return JsonMapper.shared().createObjectNode().put("time", time).put("seq", seq);
  }
}
