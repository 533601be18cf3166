package latchkey.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import latchkey.feed.Sample;
import latchkey.model.Edit;
import latchkey.model.Estate;
import latchkey.model.EstateEditor;
import latchkey.model.Keyring;
import org.junit.jupiter.api.Test;

class KeyFitTest {
  private Estate estate = Estate.EMPTY;

  @Test
  void aKeyringThatOpensNoSecretDoesNotFitAndSealsNothing() {
    var right = new KeyFit(Sample.KEYRING, () -> estate);
    var old = new KeyFit(Keyring.generate(new Random(1)), () -> estate);
    assertThat(old.fits()).as("with no devices").isTrue();

    var editor = new EstateEditor(estate);
    editor.apply(new Edit.PutDevice(Sample.DEVICE));
    estate = editor.done();

    assertThat(right.fits()).isTrue();
    assertThat(old.fits()).isFalse();
    assertThatThrownBy(old::require).hasMessageContaining("keyring does not open");
  }
}
