package latchkey.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.wire.Codec;
import latchkey.wire.FrozenPart;

/**
 * Shells whose logins expired before their stop records came. Such a record must end no other
 * login, not even one that is too new to have a task id. Only the latest are kept, since some
 * devices never send a stop.
 */
final class Overdue {
  private static final int MAX_SHELLS = 100_000;
  private static final Codec<Digest> SHELLS = Codec.of(Digest.class);

  private final SequencedSet<Digest> shells = new LinkedHashSet<>();

  void add(Line line, String task) {
    if (!task.isEmpty() && shells.add(nameOf(line, task)) && shells.size() > MAX_SHELLS) {
      shells.removeFirst();
    }
  }

  /** Whether it was here. */
  boolean remove(Line line, String task) {
    return !shells.isEmpty() && shells.remove(nameOf(line, task));
  }

  FrozenPart freeze() {
    return FrozenPart.of(SHELLS, shells);
  }

  /** A snapshot of version 1 has none. */
  void restore(DataInputStream in, int version) throws IOException {
    shells.clear();
    if (version >= 2) {
      shells.addAll(SHELLS.readAll(in));
    }
  }

  private static Digest nameOf(Line line, String task) {
    return Digest.of(StoreCommand.CODEC.encode(new StoreCommand.Start(line, task)));
  }
}
