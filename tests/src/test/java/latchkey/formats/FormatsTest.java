package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import latchkey.wire.Codec;
import latchkey.wire.Level;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@link Codec} writes no names: a record is its components in order, and a case or a constant is
 * its place in the source. So an innocent edit can change what stored or sent bytes mean.
 */
class FormatsTest {
  private static final Path PINNED = Path.of("tests/src/test/resources/stored");

  @ParameterizedTest
  @ValueSource(ints = {Level.FIRST, 2, 3, 4, 5, 6, Level.NEWEST})
  void everyStoredOrSentTypeKeepsTheShapeThatItHadAtEachLevel(int level) throws IOException {
    String file = "shapes-" + level + ".txt";
    List<String> found = Shapes.at(level);
    Files.write(Path.of("target", file), found);

    List<String> pinned = Files.readAllLines(PINNED.resolve(file));
    var lost = new ArrayList<>(pinned);
    lost.removeAll(found);
    assertThat(lost)
        .as(
            "Shapes of level %d that have changed. Compare target/%s. Mark what is new with @Since; after a mere rename, correct the name in %s. See docs/internals/formats.md.",
            level, file, PINNED.resolve(file))
        .isEmpty();
    if (level == Level.NEWEST) {
      assertThat(found).as("New types. Copy target/%s to %s.", file, PINNED).isSubsetOf(pinned);
    }
  }
}
