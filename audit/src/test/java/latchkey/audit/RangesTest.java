package latchkey.audit;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangesTest {
  @Test
  void rangesBehaveAsTheSetsThatTheyStandFor() {
    var random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      Ranges a = draw(random);
      Ranges b = draw(random);
      var both = new HashSet<>(members(a));
      both.retainAll(members(b));
      var onlyA = new HashSet<>(members(a));
      onlyA.removeAll(both);
      var either = new HashSet<>(members(b));
      either.addAll(onlyA);

      assertThat(members(a.plus(b))).isEqualTo(either);
      assertThat(members(a.minus(b))).isEqualTo(onlyA);
      assertThat(members(a.within(b))).isEqualTo(both);
      assertThat(a.overlaps(b)).isEqualTo(!both.isEmpty());
      assertThat(b.containsAll(a)).isEqualTo(onlyA.isEmpty());
      assertThat(a.count()).isEqualTo(members(a).size());
      assertThat(Ranges.parse(a.text())).isEqualTo(a);
      assertThat(a.minus(b).plus(a.within(b))).isEqualTo(a);
    }
  }

  private static Ranges draw(Random random) {
    return Ranges.union(
        Stream.generate(
                () -> {
                  long first = random.nextInt(20);
                  String server = "s" + random.nextInt(2);
                  return Ranges.of(
                      server, "r" + random.nextInt(2), first, first + random.nextInt(8));
                })
            .limit(random.nextInt(9))
            .toList());
  }

  private static Set<String> members(Ranges set) {
    return set.list().stream()
        .flatMap(
            it ->
                LongStream.range(it.first(), it.end())
                    .mapToObj(n -> it.server() + it.run() + ' ' + n))
        .collect(toSet());
  }
}
