package latchkey.server.snapshot;

import static latchkey.feed.Sample.page;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import latchkey.feed.Delta;
import latchkey.feed.Image;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Sample;
import latchkey.formats.Samples;
import latchkey.wire.Level;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StoredSnapshotsTest {
  private static final Seal SEAL = new Seal(Sample.KEYRING, "sample", "west");

  static List<Path> samples() throws IOException {
    return Samples.of("server", StoredSnapshotsTest::write);
  }

  @ParameterizedTest
  @MethodSource("samples")
  void everyReleasesSnapshotsOpenWhole(Path sample) throws IOException {
    Union union = Union.of(new Folder(sample), SEAL);

    assertThat(union.unopened()).isEmpty();
    assertThat(union.view().index()).isEqualTo(union.view().level() == Level.FIRST ? 3 : 4);
    Sample.checkHeldBy(union.view());
  }

  private static void write(Path folder) throws IOException {
    var mirror = new Mirror();
    mirror.accept(page(1, new Delta.Edited(Sample.EDITS)));
    mirror.accept(page(2, new Delta.Marked(List.of(Sample.REVOCATION))));
    mirror.accept(page(3, new Delta.Raised(Level.NEWEST)));
    write(folder, Span.base(3), new Image(mirror.view()).allParts());
    write(folder, Span.increment(3, 4), List.of(page(4, new Delta.Marked(List.of(Sample.LOCK)))));
  }

  private static void write(Path folder, Span span, List<? extends Page> pages) throws IOException {
    new Folder(folder)
        .write(span.name(), out -> SEAL.write(span.name(), Level.NEWEST, pages.iterator(), out));
  }
}
