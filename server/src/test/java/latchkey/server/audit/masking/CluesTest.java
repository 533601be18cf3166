package latchkey.server.audit.masking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import latchkey.model.Shipped;
import latchkey.model.commands.FixedPattern;
import latchkey.server.audit.Redaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CluesTest {
  private static final List<String> SIGNS =
      List.of(
          " ", " ", " ", " ", " ", " ", "", ";", " | ", "=", "-", "/", "\"", "'", "\n", ">", ":");
  private static final List<String> EXTRAS =
      List.of("Canary7x", "c4nary77", "./a.sh", "bash", "description", "connect", "7", "<cr>");

  @Test
  void noRuleHidesAnythingInATextWithNoClue() {
    List<String> words =
        Stream.concat(
                CommandSecretsTest.commands().flatMap(it -> Stream.of(it.split("[ {}]+", -1))),
                Stream.of(Clues.ANY.pattern().split("[^a-z0-9-]+", -1)))
            .distinct()
            .toList();
    var random = new Random(1);
    int withNoClue = 0;
    for (int i = 0; i < 150_000; i++) {
      var line = new StringBuilder();
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        line.append(pick(random.nextInt(4) == 0 ? EXTRAS : words, random));
        line.append(left > 1 ? pick(SIGNS, random) : "");
      }
      String field = pick(List.of("command", "details", "attributes"), random);
      String text = field.equals("attributes") ? "A=\"" + line + '"' : line.toString();
      byte[] utf8 = text.getBytes(UTF_8);
      if (!Clues.areIn(utf8, 0, utf8.length)) {
        withNoClue++;
        var grammar = Shipped.named(pick(Shipped.names(), random)).grammar();
        assertThat(CommandSecrets.byTheRules(field, text, grammar)).as(field).isEqualTo(text);
      }
    }
    assertThat(withNoClue).isGreaterThan(30_000);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          command, exit
          command, ping 198.51.100.7 repeat 5
          command, copy tftp://192.0.2.1/image.bin flash:
          command, show users
          command, description uplink to spine-07 port 12
          command, set interfaces ge-0/0/0 mtu 9000
          command, /usr/local/bin/show interfaces status Ethernet12
          details, task_id=7 timezone=UTC service=shell start_time=1799570000 priv-lvl=15
          """)
  void aUsualLineIsCleanAndCostsNoGarbage(String field, String text) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] utf8 = text.getBytes(UTF_8);
    assertThat(Redaction.isClean(field, utf8, 0, utf8.length)).isTrue();

    int calls = 10_000;
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < calls; i++) {
      Redaction.isClean(field, utf8, 0, utf8.length);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(calls);
  }

  /** States are never dropped, and each takes about a kilobyte. */
  @Test
  void noTextsCanMakeManyStates() {
    var seen = new HashSet<Integer>(List.of(Clues.ANY.start()));
    var left = new ArrayDeque<>(seen);
    var letters = new ArrayList<Integer>();
    for (int letter = '\t'; letter <= 128; letter++) {
      if (!Character.isUpperCase(letter) && (letter < 14 || letter >= ' ')) {
        letters.add(letter);
      }
    }
    while (!left.isEmpty()) {
      int state = left.remove();
      letters.stream()
          .map(letter -> Clues.ANY.after(state, letter))
          .filter(it -> seen.add(it) && !FixedPattern.isAMatch(it))
          .forEach(left::add);
      assertThat(seen.size()).isLessThan(5000);
    }
  }

  private static <T> T pick(List<T> from, Random random) {
    return from.get(random.nextInt(from.size()));
  }
}
