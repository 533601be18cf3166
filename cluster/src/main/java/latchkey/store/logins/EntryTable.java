package latchkey.store.logins;

import java.util.function.ToIntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntFunction;
import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.store.tables.Holdings;
import latchkey.store.tables.KeyHash;
import latchkey.store.tables.SlotHeap;
import latchkey.store.tables.SlotIndex;
import latchkey.wire.Codec;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/**
 * Holds a shard's entries, each encoded in a slot of one heap: by line, in the order in which they came, and
 * on the shelves from which the spare ones are dropped. Nothing that it returns depends on a hash.
 */
public final class EntryTable {
  /** Each but the first is a queue with a budget of its own. */
  public enum Shelf {
    NEEDED,
    /** Lines whose sessions have all stopped. */
    STOPPED,
    /** Lines that may have sessions, and whose logins have all expired. */
    EXPIRED,
    NOTES,
    /** Expired lines that a Disconnect-Request can reach. */
    DISCONNECTABLE
  }

  /**
   * @param number its place among all entries, for as long as it is kept
   * @param turn its place on its shelf
   */
  public record Shelved(long number, Shelf shelf, long turn, Entry entry) {}

  /**
   * What a scan can tell of an entry without decoding it.
   *
   * @param listed whether it may stand for an open session
   * @param mayNotAsk whether such a session can run commands without asking
   * @param sinceIndex no mark up to this index has hit it
   */
  public record Head(
      boolean listed,
      boolean mayNotAsk,
      boolean mayBeOverRadius,
      int userHash,
      int deviceHash,
      long sinceIndex,
      long number) {
    private static final int BYTES = 25;

    public boolean isOfAnybody() {
      return userHash == "".hashCode();
    }

    private static Head of(Entry entry, long number) {
      Line line = entry.line();
      boolean listed = entry instanceof Note;
      boolean mayNotAsk = true;
      long since = -1;
      if (entry instanceof LineLog log) {
        listed = log.mayBeOpen();
        mayNotAsk = log.advised() || line.kind() == LineKind.UNASKED;
        since = Long.MAX_VALUE;
        for (Row row : log.rows()) {
          since = Math.min(since, row.terms().past() == Row.Past.NONE ? row.sinceIndex() : -1);
        }
      }
      return new Head(
          listed,
          mayNotAsk,
          line.isOverRadius() || entry instanceof Note,
          line.user().hashCode(),
          line.device().hashCode(),
          since,
          number);
    }

    private static Head in(ByteBuffer in) {
      int flags = in.get();
      return new Head(
          (flags & 1) != 0,
          (flags & 2) != 0,
          (flags & 4) != 0,
          in.getInt(),
          in.getInt(),
          in.getLong(),
          in.getLong());
    }

    private byte[] bytes() {
      return ByteBuffer.allocate(BYTES)
          .put((byte) ((listed ? 1 : 0) | (mayNotAsk ? 2 : 0) | (mayBeOverRadius ? 4 : 0)))
          .putInt(userHash)
          .putInt(deviceHash)
          .putLong(sinceIndex)
          .putLong(number)
          .array();
    }
  }

  /** Go on after {@code last} unless it is 0. */
  public record Scan(List<Shelved> found, long last) {}

  private static final Codec<Shelved> CODEC = Codec.of(Shelved.class);

  /** Its label and address in the heap, its share of the dead bytes there, and its two keys. */
  private static final int OVERHEAD_BYTES = 60;

  // From the top, a key has bits for the device, the user, whether it is over RADIUS, and the rest.
  private static final long LINE_BITS = (1L << 20) - 1;
  private static final long RADIUS_BIT = LINE_BITS + 1;
  private static final long BELOW_DEVICE = (1L << 37) - 1;
  private static final long USER_BITS = BELOW_DEVICE & ~(RADIUS_BIT | LINE_BITS);

  private static final int HEADS_PER_WEIGHT = 10;

  /** The entries on one shelf, by their turns. */
  private static final class Queue {
    final SlotIndex byTurn = new SlotIndex();
    long weight;
  }

  private final SlotHeap heap = new SlotHeap();
  private final SlotIndex byNumber = new SlotIndex();
  private final SlotIndex byLine = new SlotIndex();
  private final Map<Shelf, Queue> queues = new EnumMap<>(Shelf.class);
  private final Holdings needed = Holdings.ofBytes();
  private final Holdings onDevices = new Holdings();

  /** Differs between processes, so that nobody can choose lines that share a key. */
  private final long seed = System.identityHashCode(this);

  private long lastNumber;
  private long lastTurn;

  // One command asks for the same entry several times.
  private int lastSlot = SlotIndex.NONE;
  private @Nullable Shelved lastOpened;

  /** Of the entries that no budget drops. */
  public Holdings needed() {
    return needed;
  }

  /** The wanted ones among the next entries, up to about this much weight. */
  public Scan after(long number, int weight, Predicate<Head> wanted) {
    return scanned(weight, wanted, step -> byNumber.find(number + 1, Long.MAX_VALUE, step));
  }

  /** The same for one device. */
  public Scan after(long number, String device, int weight, Predicate<Head> wanted) {
    var found = new ArrayList<Shelved>();
    int left = weight;
    for (int slot : slotsOn(device, wanted.and(it -> it.number() > number))) {
      Shelved it = open(slot);
      if (it.entry().line().device().equals(device)) {
        found.add(it);
        left -= it.entry().weight();
        if (left <= 0) {
          return new Scan(found, it.number());
        }
      }
    }
    return new Scan(found, 0);
  }

  /** The same for all devices, going backward. */
  public Scan before(long number, int weight, Predicate<Head> wanted) {
    return scanned(weight, wanted, step -> byNumber.findBelow(number, step));
  }

  /** In the order of their numbers. */
  List<Shelved> on(String device) {
    return after(0, device, Integer.MAX_VALUE, _ -> true).found();
  }

  /** The principal's lines on the device, over one protocol. */
  public List<LineLog> linesOf(String device, String principal, boolean overRadius) {
    long first = firstKeyOf(device, principal, overRadius);
    var logs = new ArrayList<LineLog>();
    for (int slot : among(first, first | LINE_BITS, _ -> true)) {
      if (open(slot).entry() instanceof LineLog log
          && log.line().user().equals(principal)
          && log.line().device().equals(device)) {
        logs.add(log);
      }
    }
    return logs;
  }

  /** Each that has an entry, in order. */
  List<String> devices() {
    return onDevices.names().sorted().toList();
  }

  public <T extends Entry> @Nullable T get(Class<T> kind, Line line) {
    int slot = find(kind, line);
    return slot == SlotIndex.NONE ? null : kind.cast(open(slot).entry());
  }

  /** Adds or replaces it, at the back of its shelf. */
  void put(Entry entry, Shelf shelf) {
    int slot = find(entry.getClass(), entry.line());
    long turn = shelf == Shelf.NEEDED ? 0 : ++lastTurn;
    if (slot == SlotIndex.NONE) {
      add(new Shelved(++lastNumber, shelf, turn, entry));
      return;
    }
    Shelved old = open(slot);
    int oldBytes = heap.get(slot).remaining();
    var it = new Shelved(old.number(), shelf, turn, entry);
    heap.replace(slot, Head.of(entry, it.number()).bytes(), CODEC.encode(it));
    shelve(it, slot);
    unshelve(old, slot, oldBytes);
  }

  void remove(Entry entry) {
    int slot = find(entry.getClass(), entry.line());
    if (slot != SlotIndex.NONE) {
      Shelved old = open(slot);
      unshelve(old, slot, heap.get(slot).remaining());
      byNumber.remove(old.number(), slot);
      byLine.remove(keyOf(entry.line()), slot);
      onDevices.add(entry.line().device(), -1);
      heap.remove(slot);
      lastSlot = SlotIndex.NONE;
    }
  }

  /** The entry that has been on the shelf for longest, if they weigh more than this in all. */
  @Nullable Entry firstOver(long budget, Shelf shelf) {
    Queue queue = queueOf(shelf);
    return queue.weight <= budget
        ? null
        : open(queue.byTurn.find(0, Long.MAX_VALUE, _ -> true)).entry();
  }

  FrozenPart freeze() {
    Supplier<int[]> order = byNumber.freeze();
    IntFunction<ByteBuffer> frozen = heap.freeze();
    return FrozenPart.all(
        FrozenPart.ofLongs(lastNumber, lastTurn),
        (out, level) -> {
          int[] slots = order.get();
          CODEC.writeAllEncoded(slots.length, at -> bodyIn(frozen.apply(slots[at])), out, level);
        });
  }

  /** Into an empty table. */
  void restore(DataInputStream in) throws IOException {
    lastNumber = in.readLong();
    lastTurn = in.readLong();
    CODEC.readEach(in, this::add);
  }

  /** The walk offers slots until a step wants no more, and returns that step's slot. */
  private Scan scanned(int weight, Predicate<Head> wanted, ToIntFunction<IntPredicate> walk) {
    var found = new ArrayList<Shelved>();
    int last =
        walk.applyAsInt(
            new IntPredicate() {
              int weightLeft = weight;
              int headsLeft = weight * HEADS_PER_WEIGHT;

              @Override
              public boolean test(int slot) {
                if (wanted.test(headOf(slot))) {
                  found.add(open(slot));
                  weightLeft -= found.getLast().entry().weight();
                }
                return weightLeft <= 0 || --headsLeft == 0;
              }
            });
    return new Scan(found, last == SlotIndex.NONE ? 0 : headOf(last).number());
  }

  /** A few may be another device's. */
  private List<Integer> slotsOn(String device, Predicate<Head> wanted) {
    long first = firstKeyOf(device);
    return among(first, first | BELOW_DEVICE, wanted);
  }

  /** In the order of their numbers. */
  private List<Integer> among(long least, long most, Predicate<Head> wanted) {
    var found = new ArrayList<Integer>();
    byLine.find(least, most, slot -> wanted.test(headOf(slot)) && !found.add(slot));
    found.sort(Comparator.comparingLong(slot -> headOf(slot).number()));
    return found;
  }

  private int find(Class<?> kind, Line line) {
    if (lastSlot != SlotIndex.NONE && holds(lastSlot, kind, line)) {
      return lastSlot;
    }
    long key = keyOf(line);
    return byLine.find(key, key, slot -> holds(slot, kind, line));
  }

  private boolean holds(int slot, Class<?> kind, Line line) {
    Entry entry = open(slot).entry();
    return kind.isInstance(entry) && entry.line().equals(line);
  }

  private void add(Shelved it) {
    Line line = it.entry().line();
    int slot = heap.add(Head.of(it.entry(), it.number()).bytes(), CODEC.encode(it));
    byNumber.add(it.number(), slot);
    byLine.add(keyOf(line), slot);
    onDevices.add(line.device(), 1);
    shelve(it, slot);
  }

  private void shelve(Shelved it, int slot) {
    if (it.shelf() == Shelf.NEEDED) {
      needed.add(it.entry().line().user(), heap.get(slot).remaining() + OVERHEAD_BYTES);
    } else {
      Queue queue = queueOf(it.shelf());
      queue.byTurn.add(it.turn(), slot);
      queue.weight += it.entry().weight();
    }
    lastSlot = slot;
    lastOpened = it;
  }

  private void unshelve(Shelved it, int slot, int bytes) {
    if (it.shelf() == Shelf.NEEDED) {
      needed.add(it.entry().line().user(), -(bytes + OVERHEAD_BYTES));
    } else {
      Queue queue = queueOf(it.shelf());
      queue.byTurn.remove(it.turn(), slot);
      queue.weight -= it.entry().weight();
    }
  }

  private Queue queueOf(Shelf shelf) {
    return queues.computeIfAbsent(shelf, _ -> new Queue());
  }

  private Head headOf(int slot) {
    return Head.in(heap.get(slot));
  }

  private Shelved open(int slot) {
    if (slot != lastSlot) {
      lastOpened = CODEC.decode(bodyIn(heap.get(slot)));
      lastSlot = slot;
    }
    return requireNonNull(lastOpened);
  }

  private static ByteBuffer bodyIn(ByteBuffer packed) {
    return packed.position(packed.position() + Head.BYTES);
  }

  private long keyOf(Line line) {
    long hash = KeyHash.of(seed + line.number(), line.remoteAddress(), line.port(), line.box());
    return firstKeyOf(line.device(), line.user(), line.isOverRadius()) | (hash & LINE_BITS);
  }

  private long firstKeyOf(String device, String principal, boolean overRadius) {
    return firstKeyOf(device)
        | (KeyHash.of(seed, principal) & USER_BITS)
        | (overRadius ? RADIUS_BIT : 0);
  }

  private long firstKeyOf(String device) {
    return KeyHash.of(seed, device) & ~BELOW_DEVICE;
  }
}
