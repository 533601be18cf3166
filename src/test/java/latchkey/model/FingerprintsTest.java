package latchkey.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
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
      set = set.with(batch, index);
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
    }
    assertThat(set.buckets().stream().mapToInt(pairs -> pairs.length / 2).sum())
        .isEqualTo(indexes.size());
  }

  private static Subject signIn(int serial) {
    return new Subject(Subject.Kind.SIGN_IN, "alice", "", serial);
  }
}
