package latchkey.directory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;

/**
 * The directory's newest restore or override, if any, and how far late witnesses have added to it.
 */
final class LastRestore {
  /**
   * What one witness's denials changed.
   *
   * @param index the directory had them all by then
   * @param lines one for each removal and mark, in words for the audit log
   */
  record Taken(long index, List<String> lines) {}

  /**
   * The directory lacks nothing that a view denies which is below one of {@code heard}, in its era.
   */
  private record State(Optional<Restore> restore, long[] heard) {}

  private static final Codec<State> STATES = Codec.of(State.class);
  private static final State NONE = new State(Optional.empty(), new long[0]);

  private State state = NONE;

  void begin(Restore restore) {
    state = new State(Optional.of(restore), new long[] {restore.basis()});
  }

  /** An override loses changes as a restore does. A restored view has no index until now. */
  void enterEra(long era, View before) {
    if (before.index() > 0 && Feature.CAUTIOUS_RESTORES.isOnAt(before.level())) {
      begin(Restore.of(era, before.index(), before));
    }
  }

  /**
   * A restore below level 4 noted no devices. Those of this view are the nearest that are known.
   */
  void noteDevices(View view) {
    state = new State(state.restore().map(it -> it.withDevicesOf(view)), state.heard());
  }

  /**
   * The restore, if a witness at this index may deny more than the directory does. Its basis is of
   * that witness's era, if an earlier restore or override noted one.
   */
  Optional<Restore> lacking(long index, View view) {
    long kept = Eras.newestBeside(index, view.lost().kept());
    boolean isHeard =
        LongStream.of(state.heard()).anyMatch(it -> index <= it && Eras.of(index) == Eras.of(it));
    return state
        .restore()
        .filter(restore -> !isHeard && Eras.of(index) < restore.era())
        .filter(_ -> kept == 0 || index > kept)
        .map(it -> kept == 0 || Eras.of(index) == Eras.of(it.basis()) ? it : it.from(kept));
  }

  /** Each index is heard once, so that a late copy does not undo an admin's unlock. */
  Taken take(LateDenials late, Mirror mirror) {
    if (lacking(late.index(), mirror.view()).isEmpty()) {
      return new Taken(mirror.index(), List.of());
    }
    if (!late.more()) {
      state =
          new State(
              state.restore(),
              LongStream.concat(LongStream.of(state.heard()), LongStream.of(late.index()))
                  .toArray());
    }
    List<String> lines = late.applyTo(mirror);
    return new Taken(mirror.index(), lines);
  }

  FrozenPart freeze() {
    FrozenPart frozen = FrozenPart.of(STATES, List.of(state));
    return (out, level) -> {
      if (Feature.BACKUPS.isOnAt(level)) {
        frozen.writeTo(out, level);
      }
    };
  }

  void restore(DataInputStream in, int level) throws IOException {
    state = Feature.BACKUPS.isOnAt(level) ? STATES.readAll(in).getFirst() : NONE;
  }
}
