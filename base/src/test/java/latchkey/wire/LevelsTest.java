package latchkey.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LevelsTest {
  enum Colour {
    RED,
    BLUE,
    @Since(value = 2, standIn = "BLUE")
    NAVY,
    @Since(2)
    GREEN
  }

  record Size(int width, boolean round) {}

  /** What took the place of {@link Colour}'s first level. */
  @Enumerated(
      constants = {"RED", "BLUE"},
      othersSince = 2)
  public record Paint(int rgb) {
    public static final Paint RED = new Paint(0xff0000);
    public static final Paint BLUE = new Paint(0xff);
  }

  sealed interface Painted {
    record Door(String name, Paint paint) implements Painted {}
  }

  sealed interface Before {
    record Door(String name, Colour colour) implements Before {}
  }

  sealed interface After {
    record Door(
        String name,
        Colour colour,
        @Since(2) String maker,
        @Since(2) List<Size> panes,
        @Since(2) Optional<Colour> frame,
        @Since(2) Size size)
        implements After {}

    @Since(2)
    record Gate() implements After {}
  }

  private static final Codec<Before> BEFORE = Codec.of(Before.class);
  private static final Codec<After> AFTER = Codec.of(After.class);
  private static final Codec<After> LABELLED = Codec.labelled(After.class);

  private static final Size SIZE = new Size(3, true);
  private static final After FULL =
      new After.Door("front", Colour.NAVY, "acme", List.of(SIZE), Optional.of(Colour.GREEN), SIZE);
  private static final After BARE = bare(Colour.BLUE);

  @Test
  void theFirstLevelHasTheBytesOfTheTypeAsItWas() {
    byte[] old = BEFORE.encode(new Before.Door("front", Colour.BLUE));

    assertThat(AFTER.encode(FULL, 1)).isEqualTo(old);
    assertThat(LABELLED.encode(FULL, 1)).isEqualTo(old);
    assertThat(AFTER.decode(old, 1)).isEqualTo(BARE);
    assertThat(LABELLED.decode(old)).isEqualTo(BARE);
  }

  @Test
  void aRecordInThePlaceOfAnEnumKeepsItsBytesAndHasOtherValuesOnlyFromItsLevel() {
    Codec<Painted> painted = Codec.of(Painted.class);
    byte[] old = BEFORE.encode(new Before.Door("front", Colour.BLUE));
    var grey = new Painted.Door("front", new Paint(0x808080));

    assertThat(painted.encode(new Painted.Door("front", new Paint(0xff)), 2)).isEqualTo(old);
    assertThat(painted.decode(old, 1)).isEqualTo(new Painted.Door("front", Paint.BLUE));
    assertThat(painted.decode(painted.encode(grey, 2), 2)).isEqualTo(grey);
    assertThatThrownBy(() -> painted.encode(grey, 1)).isInstanceOf(AboveLevelException.class);
    assertThatThrownBy(() -> painted.decode(painted.encode(grey, 2), 1))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void labelledBytesStateTheirLevel() {
    byte[] bytes = LABELLED.encode(FULL, 2);

    assertThat(Codec.levelOf(bytes)).isEqualTo(2);
    assertThat(LABELLED.decode(bytes)).isEqualTo(FULL);
    assertThatThrownBy(() -> BEFORE.decode(bytes)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aLevelThatIsStillToComeIsNotRead() {
    byte[] bytes = LABELLED.encode(FULL, Level.NEWEST + 1);

    assertThatThrownBy(() -> LABELLED.decode(bytes)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aCaseOrAConstantDoesNotExistBelowItsLevel() {
    assertThatThrownBy(() -> AFTER.encode(new After.Gate(), 1))
        .isInstanceOf(AboveLevelException.class);
    assertThatThrownBy(() -> AFTER.encode(bare(Colour.GREEN), 1))
        .isInstanceOf(AboveLevelException.class);
    assertThatThrownBy(() -> AFTER.decode(AFTER.encode(new After.Gate(), 2), 1))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void blocksAreReadAtTheLevelThatTheyWereWrittenAt() throws IOException {
    var bytes = new ByteArrayOutputStream();
    AFTER.writeAll(List.of(FULL), new DataOutputStream(bytes), 1);
    AFTER.writeAll(List.of(FULL), new DataOutputStream(bytes), 2);

    var in = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    assertThat(AFTER.readAll(in)).containsExactly(BARE);
    assertThat(AFTER.readAll(in)).containsExactly(FULL);
  }

  private static After bare(Colour colour) {
    return new After.Door("front", colour, "", List.of(), Optional.empty(), new Size(0, false));
  }
}
