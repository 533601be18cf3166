package latchkey.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.model.Keyring.Purpose;
import latchkey.wire.Bytes;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

class RemovedResealTest {
  @Test
  void aRemovedDeviceThatTakesDisconnectsIsResealedToo() {
    Keyring old = Keyring.generate(new Random(1));
    Keyring fresh = Keyring.generate(new Random(2));
    List<Bytes> secrets = List.of(old.seal(Purpose.DEVICE_SECRET, new byte[16]));
    var box =
        new Device(
            "box",
            Prefix.parse("192.0.2.1"),
            Platform.IOS,
            "east",
            List.of(),
            secrets,
            true,
            3799,
            false);
    var mirror = new Mirror();
    mirror.step(new Delta.Raised(Level.NEWEST));
    mirror.step(new Delta.Edited(List.of(new Edit.PutDevice(box))));
    mirror.step(new Delta.Edited(List.of(new Edit.RemoveDevice("box"))));

    Keyring both = Keyring.parse(fresh.format() + old.format());
    mirror.step(new Delta.Edited(Resealing.of(mirror.view().estate(), both).edits()));

    assertThat(Lineages.recipientOf("box", mirror.view().estate()).sealedSecrets())
        .containsExactly(fresh.seal(Purpose.DEVICE_SECRET, new byte[16]));
  }
}
