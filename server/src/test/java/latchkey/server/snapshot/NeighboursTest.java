package latchkey.server.snapshot;

import static latchkey.feed.RandomDeltas.imageOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.feed.Patch;
import latchkey.feed.RandomDeltas;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.credentials.Keyring;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeighboursTest {
  private static final Keyring KEYRING = Keyring.generate(new Random(0));
  private static final Seal SEAL = new Seal(KEYRING, "cluster", "west");

  /** By index. */
  private static final List<View> HISTORY = history(1);

  private static final List<View> OTHER_HISTORY = history(2);

  @TempDir private Path machine;
  private final List<IOException> losses = new ArrayList<>();

  @Test
  void aServerWithNoSnapshotsGoesAsFarAsTheNeighbourWithTheNewestBase() throws IOException {
    write("west-server-1", HISTORY, Span.base(2));
    write("west-server-2", HISTORY, Span.base(3), Span.increment(3, 4), Span.increment(4, 6));

    assertThat(imageOf(start("west-server-0").restore())).isEqualTo(imageOf(HISTORY.get(6)));
    assertThat(Union.of(folderOf("west-server-0"), SEAL).view().index())
        .as("it need write no base of its own")
        .isEqualTo(6);
  }

  @Test
  void aServerBorrowsOnlyWhatLeadsBeyondItsOwnSnapshots() throws IOException {
    write("west-server-0", HISTORY, Span.base(2), Span.increment(2, 4));
    write("west-server-1", HISTORY, Span.base(2), Span.increment(3, 5));
    write("west-server-2", HISTORY, Span.base(3));

    assertThat(start("west-server-0").restore().index()).isEqualTo(4);
    assertThat(folderOf("west-server-0").list()).hasSize(2);
    assertThat(start("west-server-1").restore().index()).isEqualTo(5);
  }

  @Test
  void anotherRegionsBaseHidesNoneOfThisRegions() throws IOException {
    var east = new Seal(KEYRING, "cluster", "east");
    write("east-server-1", east, HISTORY, Span.base(6));
    write("west-server-a-server-1", east, HISTORY, Span.base(6));
    write("west-server-2", HISTORY, Span.base(3));

    assertThat(start("west-server-0").restore().index()).isEqualTo(3);
  }

  @Test
  void anOwnIncrementDoesNotContinueABorrowedBaseOfAnotherHistory() throws IOException {
    write("west-server-0", HISTORY, Span.increment(3, 5));
    write("west-server-1", OTHER_HISTORY, Span.base(3));

    assertThat(imageOf(start("west-server-0").restore())).isEqualTo(imageOf(OTHER_HISTORY.get(3)));
  }

  @Test
  void aDamagedBaseLeavesTheServerItsOwnAndTheNeighbourItsFile() throws IOException {
    write("west-server-0", HISTORY, Span.base(2));
    write("west-server-1", HISTORY, Span.base(5));
    Path damaged = folderOf("west-server-1").path().resolve(Span.base(5).name());
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damaged, bytes);

    assertThat(imageOf(start("west-server-0").restore())).isEqualTo(imageOf(HISTORY.get(2)));
    assertThat(damaged).exists();
  }

  @Test
  void aBaseThatHasStoppedAServerIsNotBorrowedAgain() throws IOException {
    write("west-server-1", HISTORY, Span.base(5));
    start("west-server-2").restore();
    Snapshots snapshots = start("west-server-0");
    snapshots.restore();
    Files.write(folderOf("west-server-1").path().resolve(Span.base(5).name()), new byte[100]);

    snapshots.readTheRest();

    assertThat(losses).hasSize(1);
    for (String id : List.of("west-server-0", "west-server-1", "west-server-2")) {
      assertThat(folderOf(id).list()).isEmpty();
    }
  }

  @Test
  void checkedCertificatesAreBorrowedWithNoBase() throws IOException {
    write("west-server-1", HISTORY);
    var chains = new ChainsFile(folderOf("west-server-1"), SEAL);
    chains.add(new Digest(1, 2));
    chains.writeIfChanged();

    Snapshots snapshots = start("west-server-0");
    snapshots.restore();

    assertThat(snapshots.checkedChains().contains(new Digest(1, 2))).isTrue();
  }

  @Test
  void aFolderWhosePathLacksTheIdHasNoNeighbours() throws IOException {
    write("west-server-1", HISTORY, Span.base(5));
    var folder = folderOf("elsewhere");

    new Neighbours(folder.path(), "west-server-0").borrow();

    assertThat(folder.list()).isEmpty();
  }

  private Snapshots start(String id) {
    var snapshots = new Snapshots(folderOf(id), SEAL, new PrometheusRegistry());
    snapshots.borrowFrom(new Neighbours(folderOf(id).path(), id));
    snapshots.onLoss(losses::add);
    return snapshots;
  }

  private Folder folderOf(String id) {
    return new Folder(machine.resolve(id).resolve("snapshots"));
  }

  private void write(String id, List<View> history, Span... spans) throws IOException {
    write(id, SEAL, history, spans);
  }

  private void write(String id, Seal seal, List<View> history, Span... spans) throws IOException {
    Files.createDirectories(folderOf(id).path());
    for (Span span : spans) {
      var patch = new Patch(history.get((int) span.after()), history.get((int) span.through()));
      folderOf(id).write(span.name(), out -> PatchFile.write(span.name(), patch, seal, out));
    }
  }

  private static List<View> history(long seed) {
    var mirror = new Mirror();
    var deltas = new RandomDeltas(new Random(seed));
    var views = new ArrayList<>(List.of(View.EMPTY));
    while (views.size() <= 6) {
      mirror.step(views.size() == 1 ? new Delta.Raised(Level.NEWEST) : deltas.revocations(2000));
      views.add(mirror.view());
    }
    return views;
  }
}
