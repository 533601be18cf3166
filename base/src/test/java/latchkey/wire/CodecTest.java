package latchkey.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Figure {
    record Dot() implements Figure {}

    record Path(String name, List<Point> points, Optional<Shade> shade, Bytes note)
        implements Figure {}
  }

  record Point(long x, int y, boolean seen) {
    Point {
      if (y == 13) {
        throw new IllegalArgumentException("unlucky");
      }
    }
  }

  record LoosePoint(long x, int y, boolean seen) {}

  enum Shade {
    LIGHT,
    DARK
  }

  private static final Codec<Figure> FIGURES = Codec.of(Figure.class);
  private static final Figure PATH =
      new Figure.Path(
          "naïve ✓",
          List.of(
              new Point(Long.MIN_VALUE, Integer.MAX_VALUE, true),
              new Point(Long.MAX_VALUE, -1, false)),
          Optional.of(Shade.DARK),
          new Bytes(new byte[] {0, -1}));

  @Test
  void valuesComeBackEqual() {
    assertThat(FIGURES.decode(FIGURES.encode(PATH))).isEqualTo(PATH);
    assertThat(FIGURES.decode(FIGURES.encode(new Figure.Dot()))).isEqualTo(new Figure.Dot());
  }

  @Test
  void aTypeReadsAndWritesAlikeBeforeAndAfterItGetsItsCode() {
    record Fresh(long x, Optional<Shade> shade, @Since(3) int later, String name) {
      Fresh {
        assert x != 13;
      }
    }
    Codec<Fresh> codec = Codec.of(Fresh.class);
    var value = new Fresh(-7, Optional.of(Shade.DARK), 5, "a");
    byte[] first = codec.encode(value);
    record Loose(long x, Optional<Shade> shade, int later, String name) {}
    byte[] unlucky = Codec.of(Loose.class).encode(new Loose(13, Optional.empty(), 0, ""));

    for (int use = 0; use < RecordShape.USES_BY_REFLECTION; use++) {
      assertThat(codec.encode(value)).isEqualTo(first);
      assertThat(codec.decode(first)).isEqualTo(value);
      assertThat(codec.decode(codec.encode(value, 2), 2))
          .isEqualTo(new Fresh(-7, Optional.of(Shade.DARK), 0, "a"));
      assertThatThrownBy(() -> codec.decode(unlucky)).hasMessageContaining("not a valid Fresh");
    }
  }

  @Test
  void inputThatIsShortOrLongIsMalformed() {
    byte[] whole = FIGURES.encode(PATH);
    for (int length = 0; length <= whole.length + 1; length++) {
      byte[] other = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> FIGURES.decode(other)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void damagedInputIsAValueOrMalformedAndNothingElse() {
    var random = new SplittableRandom(7);
    int malformed = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = FIGURES.encode(PATH);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        FIGURES.decode(bytes);
      } catch (MalformedException expected) {
        malformed++;
      }
    }
    assertThat(malformed).isPositive();
  }

  @Test
  void aRecordsOwnChecksApplyToWhatIsRead() {
    byte[] bytes = Codec.of(LoosePoint.class).encode(new LoosePoint(1, 13, true));
    assertThatThrownBy(() -> Codec.of(Point.class).decode(bytes))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("unlucky");
  }

  @Test
  void streamsOfValuesFollowEachOther() throws IOException {
    List<Figure> many = Collections.nCopies(2500, PATH);
    var bytes = new ByteArrayOutputStream();
    FIGURES.writeAll(many, new DataOutputStream(bytes), Level.FIRST);
    FIGURES.writeAll(List.of(), new DataOutputStream(bytes), Level.FIRST);

    var in = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    assertThat(FIGURES.readAll(in)).isEqualTo(many);
    assertThat(FIGURES.readAll(in)).isEmpty();
    assertThat(in.available()).isZero();
  }
}
