package latchkey.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final int SERIALS = 200_000;

  @Test
  void itAgreesWithAPlainMapThroughRepeatsAndHorizons() {
    var random = new SplittableRandom(7);
    var indexes = new HashMap<Subject, Long>();
    Fingerprints set = Fingerprints.EMPTY;
    for (long index = 1; index <= 300; index++) {
      List<Subject> batch =
          random.ints(1000, 0, SERIALS).mapToObj(FingerprintsTest::signIn).toList();
      set = set.with(ids(batch), index);
      for (Subject subject : batch) {
        indexes.put(subject, index);
      }
      if (index % 100 == 0) {
        long horizon = index - 150;
        set = set.after(horizon);
        indexes.values().removeIf(markedAt -> markedAt <= horizon);
      }
    }
    Fingerprints reloaded = Fingerprints.ofBuckets(set.buckets());
    for (int serial = 0; serial < SERIALS; serial++) {
      Subject subject = signIn(serial);
      assertThat(List.of(set.contains(subject), reloaded.contains(subject)))
          .containsOnly(indexes.containsKey(subject));
      assertThat(reloaded.indexOf(subject.id())).isEqualTo(indexes.getOrDefault(subject, 0L));
    }
    assertThat(set.buckets().stream().mapToInt(pairs -> pairs.length / 2).sum())
        .isEqualTo(indexes.size());
  }

  @Test
  void manyCredentialsAreEachFoundAndAnEarlierCopyIsUntouched() {
    List<Subject> subjects =
        LongStream.range(0, 40_000)
            .mapToObj(n -> new Subject(Subject.Kind.TOKEN, "alice", "core-1", n))
            .toList();
    Fingerprints half = Fingerprints.EMPTY.with(ids(subjects.subList(0, 20_000)), 1);
    Fingerprints all = half.with(ids(subjects.subList(10_000, 40_000)), 2);

    assertThat(subjects.stream().filter(half::contains)).isEqualTo(subjects.subList(0, 20_000));
    assertThat(subjects).allMatch(Fingerprints.ofBuckets(all.buckets())::contains);
    assertThat(subjects.stream().filter(all.after(1)::contains))
        .isEqualTo(subjects.subList(10_000, 40_000));
  }

  private static Subject signIn(int serial) {
    return new Subject(Subject.Kind.SIGN_IN, "alice", "", serial);
  }

  private static List<String> ids(List<Subject> subjects) {
    return subjects.stream().map(Subject::id).toList();
  }
}
