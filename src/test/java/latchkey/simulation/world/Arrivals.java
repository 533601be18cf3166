package latchkey.simulation.world;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.store.StoreCommand;
import latchkey.wire.Codec;

/**
 * When shells' start and stop records reached their shards. A device cannot see that, and how
 * exactly a stop finds its login depends on it.
 */
public final class Arrivals {
  public static final long NEVER = Long.MAX_VALUE;

  /** As a replica writes it. */
  private record Entry(int level, long run, long batch, long timeMs, List<byte[]> commands) {}

  private static final Codec<Entry> ENTRIES = Codec.of(Entry.class);

  private final Map<String, Long> starts = new HashMap<>();
  private final Map<String, Long> stops = new HashMap<>();

  /** Of the last copy. */
  public long startMs(Shell shell) {
    return starts.getOrDefault(shell.task(), NEVER);
  }

  /** Of the first copy. */
  public long stopMs(Shell shell) {
    return stops.getOrDefault(shell.task(), NEVER);
  }

  void committed(byte[] bytes, long nowMs) {
    Entry entry = ENTRIES.decode(bytes);
    for (byte[] command : entry.commands()) {
      switch (StoreCommand.CODEC.decode(command, entry.level())) {
        case StoreCommand.Start start -> starts.put(start.task(), nowMs);
        case StoreCommand.End end -> stops.putIfAbsent(end.stop().task(), nowMs);
        default -> {}
      }
    }
  }
}
