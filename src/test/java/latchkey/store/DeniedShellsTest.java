package latchkey.store;

import latchkey.model.Device;
import latchkey.model.Platform;

/** The known ways in which a good shell is denied. */
class DeniedShellsTest {
  private final Shard shard = new Shard(Shard.COUNTING);
  private Device leaf = shard.put("leaf", "192.0.2.1", Platform.EOS);
}
