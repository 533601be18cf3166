package latchkey.store.shells;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.wire.FrozenPart;

/**
 * The ids of the newest start and stop records, by which a copy is known. It holds at least the
 * last million however old they are, in at most 32 MB.
 */
final class RecentRecords {
  static final int PER_GENERATION = 1 << 20;
  private static final int MOST_COARSENED_BY_NAME = 32;

  /** A line with more shells than this is noted as if any task were theirs. */
  private static final int MOST_TASKS = 4;

  /** That of a shell with no start record. */
  private static final String ANY_TASK = "";

  /** The bits of a kept id that come from its device's name, so that they can be handed over. */
  private static final long DEVICE_BITS = -1L << 44;

  private static final int PLACE_BITS = 2 * PER_GENERATION - 1;

  /** Only ever added to, so that a snapshot can share its array. */
  private static final class Generation {
    long[] ids = new long[16];
    int size;

    /** Open addressing. A slot is 0, or some of an id's bits above its place plus one. */
    int[] slots = new int[32];

    boolean contains(long id) {
      return slots[slotOf(id)] != 0;
    }

    void add(long id) {
      if (size == ids.length) {
        ids = Arrays.copyOf(ids, 2 * size);
        slots = new int[4 * size];
        for (int at = 0; at < size; at++) {
          slots[slotOf(ids[at])] = hintOf(ids[at]) | (at + 1);
        }
      }
      ids[size++] = id;
      slots[slotOf(id)] = hintOf(id) | size;
    }

    /** Ids are hashes already. */
    int slotOf(long id) {
      int slot = (int) id & (slots.length - 1);
      while (slots[slot] != 0 && !holds(slots[slot], id)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      return slot;
    }

    /** The hint spares nearly every look at another id. */
    boolean holds(int slot, long id) {
      return (slot & ~PLACE_BITS) == hintOf(id) && ids[(slot & PLACE_BITS) - 1] == id;
    }

    static int hintOf(long id) {
      return (int) id & ~PLACE_BITS;
    }

    FrozenPart freeze() {
      long[] shared = ids;
      int count = size;
      return (out, _) -> {
        out.writeInt(count);
        for (int at = 0; at < count; at++) {
          out.writeLong(shared[at]);
        }
      };
    }

    static Generation read(DataInputStream in) throws IOException {
      var generation = new Generation();
      for (int left = in.readInt(); left > 0; left--) {
        generation.add(in.readLong());
      }
      return generation;
    }
  }

  private Generation older = new Generation();
  private Generation newer = new Generation();
  private long generation;

  /** Rises whenever the oldest ids are forgotten. */
  long generation() {
    return generation;
  }

  boolean hasForgottenNone() {
    return generation < 2;
  }

  /** Whether this is the first copy. */
  boolean add(String device, long record) {
    if (contains(device, record)) {
      return false;
    }
    if (newer.size == PER_GENERATION) {
      generation++;
      older = newer;
      newer = new Generation();
    }
    newer.add(idOf(device, record));

    return true;
  }

  boolean contains(String device, long record) {
    long id = idOf(device, record);
    return newer.contains(id) || older.contains(id);
  }

  /**
   * Notes a line whose shells are no longer there to take their own late stop records.
   *
   * @param tasks theirs, in an order that is the same on every member
   */
  void addDropped(Line line, Set<String> tasks) {
    for (String task : tasks.size() > MOST_TASKS ? Set.of(ANY_TASK) : tasks) {
      add(line.device(), idOfTask(line, task));
    }
    add(line.device(), idOf(line));
    if (!line.box().isEmpty()) {
      add(line.device(), idOnItsBox(line));
    }
  }

  /**
   * The same for a line that is coarsened to save memory. Past a few of its principal's lines on
   * the device, one note stands for them all.
   */
  void addCoarsened(Line line, Set<String> tasks) {
    if (hasDropped(line, false)) {
      addDropped(line, tasks);
    }
    if (hasCoarsened(line, false)) {
      return;
    }
    int place = 0;
    while (!add(line.device(), idOfPlace(line, place))) {
      place++;
    }
    if (place < MOST_COARSENED_BY_NAME) {
      addDropped(line, tasks);
    }
  }

  boolean hasCoarsened(Line line, boolean moved) {
    return hasDropped(line, moved)
        || contains(line.device(), idOfPlace(line, MOST_COARSENED_BY_NAME));
  }

  /** Once its record has {@code moved}, the shell may have been noted under any box. */
  boolean hasDropped(Line line, boolean moved) {
    return contains(line.device(), idOf(line))
        && (moved || line.box().isEmpty() || contains(line.device(), idOnItsBox(line)));
  }

  /** For a line that {@link #hasDropped} a shell, whether that may have had this task. */
  boolean hasDroppedTask(Line line, String task) {
    return contains(line.device(), idOfTask(line, task))
        || contains(line.device(), idOfTask(line, ANY_TASK));
  }

  /** The device's, and perhaps a few of others. */
  long[] of(String device) {
    long tag = tagOf(device);
    var found = LongStream.builder();
    for (Generation kept : List.of(older, newer)) {
      for (int at = 0; at < kept.size; at++) {
        if ((kept.ids[at] & DEVICE_BITS) == tag) {
          found.add(kept.ids[at]);
        }
      }
    }
    return found.build().toArray();
  }

  /** Without the device and the box, which may change in a hand-over. */
  private static long idOf(Line line) {
    return Digest.of(String.join("\0", line.loginName().text(), line.remoteAddress(), line.port()))
        .high();
  }

  /** Counts a principal's coarsened lines on a device. */
  private static long idOfPlace(Line line, int place) {
    return Digest.of(place + " " + line.user()).high();
  }

  private static long idOfTask(Line line, String task) {
    return idOf(line) ^ Digest.of("task " + task).high();
  }

  private static long idOnItsBox(Line line) {
    return idOf(line) ^ Digest.of(line.box()).high();
  }

  private static long idOf(String device, long record) {
    return tagOf(device) | (record & ~DEVICE_BITS);
  }

  private static long tagOf(String device) {
    return (device.hashCode() * 0x9e3779b97f4a7c15L) & DEVICE_BITS;
  }

  FrozenPart freeze() {
    return FrozenPart.all(FrozenPart.ofLongs(generation), older.freeze(), newer.freeze());
  }

  void restore(DataInputStream in) throws IOException {
    generation = in.readLong();
    older = Generation.read(in);
    newer = Generation.read(in);
  }
}
