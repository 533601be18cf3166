package latchkey.store.migration.shells;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.model.platforms.Line;
import latchkey.store.tables.KeyHash;
import org.jspecify.annotations.Nullable;

/**
 * Holds a shard's lines, by number and by name. Each is kept either as a {@link TrackedLine} or as
 * a {@link PackedLine}'s bytes. Nothing that it returns depends on which, nor on its hashes.
 */
final class LineStore {
  private static final Comparator<TrackedLine> ORDER =
      Comparator.comparing(
          TrackedLine::line,
          Comparator.comparing(Line::user)
              .thenComparingLong(Line::number)
              .thenComparing(Line::remoteAddress)
              .thenComparing(Line::port)
              .thenComparing(Line::box)
              .thenComparing(Line::kind));

  /** A heavier line costs too much to pack at each change, and waits for {@link #rest}. */
  private static final int HEAVIEST_PACKED_AT_ONCE = 4;

  /** The low bits of a key. The others depend on the user alone, whose lines so lie together. */
  private static final int LINE_BITS = 0xffff;

  private final NumberedTable<Object> byNumber = new NumberedTable<>();
  private final PackedLine packer = new PackedLine();
  private final IntFunction<DeviceLines.Key> devices;

  /** Differs between processes, so that nobody can choose names that share a key. */
  private final long seed = System.identityHashCode(this);

  /** A command asks for one line several times. */
  private @Nullable DeviceLines lastDevice;

  private @Nullable Line lastLine;
  private int lastKey;
  private @Nullable Object lastKept;
  private @Nullable TrackedLine lastFound;

  /** {@code devices} gives the key of the device with a number. */
  LineStore(IntFunction<DeviceLines.Key> devices) {
    this.devices = devices;
  }

  @Nullable TrackedLine get(DeviceLines device, Line line) {
    if (!device.equals(lastDevice) || !line.equals(lastLine)) {
      lastDevice = device;
      lastLine = line;
      lastKey = keyOf(line);
      lastKept =
          device.lines.find(
              lastKey,
              kept -> {
                lastFound = open(kept, _ -> device.key, packer);
                return isSameOnItsDevice(lastFound.line(), line);
              });
      lastFound = lastKept == null ? null : lastFound;
    }
    return lastFound;
  }

  /** Adds the line, or replaces the one with its name and number. */
  void put(DeviceLines device, TrackedLine tracked) {
    keep(device, tracked, tracked.state().weight() <= HEAVIEST_PACKED_AT_ONCE);
  }

  /** Packs a line that is unlikely to change soon. */
  void rest(DeviceLines device, TrackedLine tracked) {
    keep(device, tracked, true);
  }

  /** It must be here. */
  void remove(DeviceLines device, Line line) {
    byNumber.remove(requireNonNull(get(device, line)).number());
    device.lines.replace(lastKey, requireNonNull(lastKept), null);
    lastKept = null;
    lastFound = null;
  }

  /** Those with higher numbers, in that order. Each is unpacked only once it is read. */
  Stream<TrackedLine> after(DeviceLines device, long number) {
    var found = new TreeMap<Long, Object>();
    device.lines.forEach(0, Integer.MAX_VALUE, kept -> found.put(headOf(kept).number(), kept));
    return found.tailMap(number, false).values().stream().map(this::open);
  }

  /** In the order of their names. */
  List<TrackedLine> of(DeviceLines device) {
    var found = new ArrayList<TrackedLine>();
    device.lines.forEach(0, Integer.MAX_VALUE, kept -> found.add(open(kept)));
    found.sort(ORDER);
    return found;
  }

  /** Those of the principal's whose heads pass, in the order of their names. */
  List<TrackedLine> of(DeviceLines device, String principal, Predicate<PackedLine.Head> wanted) {
    var found = new ArrayList<TrackedLine>();
    int first = firstKeyOf(principal);
    device.lines.forEach(
        first,
        first | LINE_BITS,
        kept -> {
          if (wanted.test(headOf(kept))) {
            found.add(open(kept));
          }
        });
    found.removeIf(tracked -> !tracked.line().user().equals(principal));
    found.sort(ORDER);
    return found;
  }

  List<TrackedLine> before(long number, int limit) {
    return byNumber.before(number, limit).stream().map(this::open).toList();
  }

  /** The lines as they are kept, for {@link #headOf} and {@link #open}. */
  List<Object> keptAfter(long number, int limit) {
    return byNumber.after(number, limit);
  }

  PackedLine.Head headOf(Object kept) {
    return kept instanceof byte[] packed
        ? packer.head(packed)
        : PackedLine.headOf((TrackedLine) kept);
  }

  TrackedLine open(Object kept) {
    return open(kept, devices, packer);
  }

  /** Every line as it is now. One other thread may read them later, and unpacks each as it does. */
  Supplier<List<TrackedLine>> freeze(IntFunction<DeviceLines.Key> frozenDevices) {
    Supplier<List<Object>> frozen = byNumber.freeze();
    return () -> {
      List<Object> all = frozen.get();
      var unpacker = new PackedLine();
      return new AbstractList<>() {
        @Override
        public TrackedLine get(int at) {
          return open(all.get(at), frozenDevices, unpacker);
        }

        @Override
        public int size() {
          return all.size();
        }
      };
    };
  }

  private void keep(DeviceLines device, TrackedLine tracked, boolean pack) {
    Object kept =
        pack && PackedLine.canPack(tracked) ? packer.pack(tracked, device.number) : tracked;
    assert open(kept).equals(tracked);
    if (get(device, tracked.line()) == null) {
      device.lines.add(lastKey, kept);
    } else {
      device.lines.replace(lastKey, requireNonNull(lastKept), kept);
    }
    byNumber.put(tracked.number(), kept);
    lastKept = kept;
    lastFound = tracked;
  }

  private static TrackedLine open(
      Object kept, IntFunction<DeviceLines.Key> devices, PackedLine unpacker) {
    return kept instanceof byte[] packed ? unpacker.unpack(packed, devices) : (TrackedLine) kept;
  }

  private static boolean isSameOnItsDevice(Line one, Line other) {
    return one.user().equals(other.user())
        && one.number() == other.number()
        && one.remoteAddress().equals(other.remoteAddress())
        && one.port().equals(other.port())
        && one.box().equals(other.box())
        && one.kind() == other.kind();
  }

  private int keyOf(Line line) {
    long hash = KeyHash.of(seed + line.number(), line.remoteAddress(), line.port(), line.box());
    return firstKeyOf(line.user()) | ((int) hash & LINE_BITS);
  }

  private int firstKeyOf(String principal) {
    return (int) KeyHash.of(seed ^ principal.hashCode()) & Integer.MAX_VALUE & ~LINE_BITS;
  }
}
