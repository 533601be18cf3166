package latchkey.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.wire.Bytes;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

class LockHeirsTest {
  @Test
  void aBoxLeavesItsRegionByItsNameOrByItsAddress() {
    assertThat(leaving(put("box", "192.0.2.2", "west"))).containsExactly("box");
    assertThat(leaving(new Edit.RemoveDevice("box"), put("heir", "192.0.2.1", "west")))
        .containsExactly("box");

    assertThat(leaving(put("box", "192.0.2.2", "east"), put("new", "192.0.2.3", "west"))).isEmpty();
  }

  @Test
  void soDoesOneWhoseRecordWasRemovedEarlier() {
    var editor = new EstateEditor(Estate.EMPTY);
    editor.apply(put("box", "192.0.2.1", "east"));
    Estate with = editor.done();
    editor = new EstateEditor(with);
    editor.apply(new Edit.RemoveDevice("box"));
    Estate next = editor.done();
    Estate without = next.with(Lineages.after(with, next, editor.editedDevices(), 2, Level.NEWEST));

    for (Edit again : List.of(put("box", "192.0.2.2", "west"), put("heir", "192.0.2.1", "west"))) {
      assertThat(LockHeirs.leavingTheirRegion(List.of(again), without)).containsExactly("box");
    }
    assertThat(LockHeirs.leavingTheirRegion(List.of(put("box", "192.0.2.1", "east")), without))
        .isEmpty();
  }

  private static List<String> leaving(Edit... edits) {
    var editor = new EstateEditor(Estate.EMPTY);
    editor.apply(put("box", "192.0.2.1", "east"));
    return LockHeirs.leavingTheirRegion(List.of(edits), editor.done());
  }

  private static Edit put(String name, String address, String region) {
    List<Bytes> secrets = List.of(new Bytes(new byte[1]));
    return new Edit.PutDevice(
        new Device(
            name, Prefix.parse(address), Platform.IOS, region, List.of(), secrets, true, 0, false));
  }
}
