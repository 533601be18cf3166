package latchkey.store.logins;

import java.util.List;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.store.tables.Lists;
import latchkey.wire.Since;

/**
 * What a device's lines under plain names have been used for, long after their logins are dropped.
 * Each line is held as a hash.
 *
 * @param idle shared lines on which a token's connection may still open a session
 * @param crowded there were too many of those, so any line may have one
 * @param taken lines on which the upstream has accepted a login, oldest first
 * @param takenSince the hand-over that those followed
 */
@Since(6)
record PlainLines(
    Line line, List<Digest> idle, boolean crowded, List<Digest> taken, long takenSince)
    implements Entry {
  private static final int MOST_IDLE = 32;
  private static final int MOST_TAKEN = 256;

  static PlainLines none(String device) {
    return new PlainLines(Note.lineOf(device, "", false), List.of(), false, List.of(), 0);
  }

  boolean mayBeIdle(Line other) {
    return crowded || idle.contains(hashOf(other));
  }

  boolean isTaken(Line other, long handedOverAt) {
    return takenSince == handedOverAt && taken.contains(hashOf(other));
  }

  /** {@code bounded} is false once the device takes no more tokens under plain names. */
  PlainLines withIdle(Line other, boolean bounded) {
    boolean full = bounded && idle.size() >= MOST_IDLE;
    List<Digest> more = full ? List.of() : Lists.plus(idle, hashOf(other));
    return new PlainLines(line, more, full, taken, takenSince);
  }

  PlainLines withTaken(Line other, long handedOverAt) {
    Digest hash = hashOf(other);
    List<Digest> others =
        takenSince == handedOverAt ? Lists.keeping(taken, it -> !it.equals(hash)) : List.of();
    List<Digest> all =
        Lists.plus(others.size() < MOST_TAKEN ? others : Lists.without(others, 0), hash);
    return new PlainLines(line, idle, crowded, all, handedOverAt);
  }

  private static Digest hashOf(Line line) {
    return Digest.of(String.join("\0", line.box(), line.user(), line.remoteAddress(), line.port()));
  }
}
