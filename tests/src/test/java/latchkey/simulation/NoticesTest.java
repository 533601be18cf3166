package latchkey.simulation;

import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.GRANT;
import static latchkey.simulation.world.Region.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import latchkey.feed.Delta;
import latchkey.feed.Knowledge;
import latchkey.feed.Mirror;
import latchkey.feed.Notices;
import latchkey.feed.PackedNotices;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Grant;
import latchkey.model.LocalLocks;
import latchkey.model.Platform;
import latchkey.model.Prefix;
import latchkey.simulation.world.Population;
import latchkey.wire.Level;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What notices tell a mirror, beside what the deltas do. */
class NoticesTest {
  private final Mirror directory = new Mirror();
  private final Notices notices = Notices.of(directory);
  private final Mirror behind = new Mirror();

  @BeforeEach
  void populate() {
    directory.step(new Delta.Raised(Level.NEWEST));
    directory.step(new Delta.Edited(Population.edits()));
  }

  @Test
  void aChangeOfTwentyThousandDevicesGroupsTakesAFewBytesForEach() {
    directory.step(fleetIn("site-a"));
    behind.jumpTo(directory.view());

    directory.step(fleetIn("site-b"));

    assertThat(packed().deflated()).hasSizeLessThan(100_000);
    assertThat(told().estate().devices().get("edge-7").groups()).containsExactly("site-b");
  }

  @Test
  void aPrincipalThatIsRemovedAndAddedAgainKeepsItsNewGrant() {
    var principal = directory.view().estate().accounts().get(BACKUP).principal();
    var own =
        new Grant(
            "own",
            List.of(),
            List.of("*"),
            GRANT.role(),
            List.of(BACKUP),
            List.of(),
            List.of(),
            GRANT.conditions(),
            Optional.empty(),
            Optional.empty());
    behind.jumpTo(directory.view());

    directory.step(new Delta.Edited(List.of(new Edit.RemovePrincipal(BACKUP))));
    directory.step(
        new Delta.Edited(List.of(new Edit.PutPrincipal(principal), new Edit.PutGrant(own))));

    assertThat(told().estate().policy().grants()).containsEntry("own", own);
  }

  @Test
  void aReplacedSecretStaysReplacedThroughALaterChangeOfGroups() {
    Device replaced =
        Population.ROUTER.withSecrets(
            Population.device("other", EAST, Platform.EOS, 20).sealedSecrets());
    Device regrouped = replaced.withGroups(List.of("new"));
    behind.jumpTo(directory.view());

    directory.step(new Delta.Edited(List.of(new Edit.PutDevice(replaced))));
    directory.step(new Delta.Edited(List.of(new Edit.PutDevice(regrouped))));

    assertThat(told().estate().deviceAt(regrouped.prefix())).isEqualTo(regrouped);
  }

  private PackedNotices packed() {
    return PackedNotices.of(notices.after(behind.known(), behind.knownChain(), true), Level.NEWEST);
  }

  private Knowledge told() {
    behind.accept(packed().page());
    return behind.knowledge(LocalLocks.NONE);
  }

  private static Delta fleetIn(String group) {
    return new Delta.Edited(
        IntStream.range(0, 20_000)
            .mapToObj(
                n ->
                    Population.device(
                        "edge-" + n, Prefix.ofIpv4((11 << 24) + n), EAST, Platform.EOS))
            .<Edit>map(device -> new Edit.PutDevice(device.withGroups(List.of(group))))
            .toList());
  }
}
