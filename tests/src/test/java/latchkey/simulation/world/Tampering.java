package latchkey.simulation.world;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import latchkey.simulation.machine.Scheduler;

/** What may be done to a server's snapshots while it is down. */
public enum Tampering {
  NONE,
  DELETE_ALL,
  DELETE_ONE,
  REPLAY,
  MIX_OLD_AND_NEW,
  FLIP_A_BIT,
  CUT_SHORT,
  SWAP_TWO;

  /** {@code older} holds files from an earlier time, of this server or another. */
  public void apply(Map<String, byte[]> files, Map<String, byte[]> older, Scheduler chance) {
    if (files.isEmpty()) {
      return;
    }
    String name = chance.oneOf(List.copyOf(files.keySet()));
    byte[] bytes = files.get(name).clone();
    int at = chance.random().nextInt(Math.max(1, bytes.length));
    switch (this) {
      case NONE -> {}
      case DELETE_ALL -> files.clear();
      case DELETE_ONE -> files.remove(name);
      case REPLAY -> {
        files.clear();
        files.putAll(older);
      }
      case MIX_OLD_AND_NEW -> {
        files.remove(name);
        files.putAll(older);
      }
      case FLIP_A_BIT -> {
        bytes = Arrays.copyOf(bytes, Math.max(1, bytes.length));
        bytes[at] ^= 1;
        files.put(name, bytes);
      }
      case CUT_SHORT -> files.put(name, Arrays.copyOf(bytes, at));
      case SWAP_TWO -> files.put(name, files.put(chance.oneOf(List.copyOf(files.keySet())), bytes));
    }
  }
}
