package latchkey.store.migration.shells;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import latchkey.model.estate.Lineage;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/** All that a shard remembers under one incarnation of one device's record. */
final class DeviceLines {
  record Key(String name, int incarnation) {
    static Key of(Lineage lineage) {
      return new Key(lineage.place().name(), lineage.incarnation());
    }
  }

  /** What a snapshot holds besides the lines and the coarse records. */
  record Facts(
      Key key,
      long number,
      int settled,
      long lowestForAll,
      long vouchedLoss,
      long inheritedAtMint,
      long coarseGrewAtMs,
      StartTimes starts,
      @Since(3) List<HeldRecord> held,
      @Since(3) List<DeviceClock> clocks,
      @Since(4) List<BoxStarts> boxes,
      @Since(4) long goneUntilMs,
      @Since(4) List<LookUps.Prompt> prompts,
      @Since(4) List<Report.Id> untimedStarts) {}

  /** The boxes of a network each have a clock of their own. */
  record BoxStarts(String box, StartTimes starts) {}

  /** A principal's first free number from {@code from} on, by the marks up to the index. */
  record FreeNumber(long from, long number, long index) {}

  /** An IPv6 network has no other bound. */
  private static final int MOST_BOXES = 65_536;

  static final int MOST_UNTIMED_STARTS = 64;

  final Key key;

  /** Its place among the shard's devices. */
  final long number;

  /** Only the {@link LineStore} reads and changes it. */
  final LineIndex<Object> lines = new LineIndex<>();

  final CoarseRecords coarse = new CoarseRecords();

  /** Only a cache, for principals with many lines here. No snapshot holds it. */
  final Map<String, FreeNumber> freeNumbers = new HashMap<>();

  /** The newest generation whose inheritance has arrived. */
  int settled;

  /** Anybody's revoked shell may be open under a lower number. */
  long lowestForAll;

  /** The shard's loss of state after which an admin has vouched for this device. */
  long vouchedLoss;

  /** The shard's newest mint when the device last inherited anything. */
  long inheritedAtMint;

  /** When the newest shell that its coarse records stand for was added. */
  long coarseGrewAtMs;

  /** Until then, shells that were gone when its lines ceased to be shared may send their stops. */
  long goneUntilMs;

  /**
   * The parts of {@link #starts}. A new object at each start would be more for a collector to move.
   */
  private long startsGeneration;

  private long forgottenStartS;
  private long olderStartS;
  private long newerStartS;

  /** By box, as a line has it. Null until there is one, since most records are single devices. */
  private @Nullable SortedMap<String, StartTimes> boxStarts;

  /** In order of arrival. It is replaced and never changed, since a snapshot may share it. */
  List<HeldRecord> held = List.of();

  /**
   * Only of boxes with shared lines, or with no start records. It too is replaced and never
   * changed.
   */
  List<DeviceClock> clocks = List.of();

  /** Oldest first. It too is replaced and never changed. */
  List<LookUps.Prompt> prompts = List.of();

  /** The ids of its last starts that had no time. No other device's records push them out. */
  private List<Report.Id> untimedStarts = List.of();

  /** Only a cache, while a network awaits an inheritance. No snapshot holds it. */
  @Nullable AwaitedBoxes awaited;

  DeviceLines(Key key, long number) {
    this.key = key;
    this.number = number;
  }

  DeviceLines(Facts facts) {
    this(facts.key(), facts.number());
    become(facts);
  }

  /** Keeps its own key and number. */
  void become(Facts facts) {
    freeNumbers.clear();
    awaited = null;
    settled = facts.settled();
    lowestForAll = facts.lowestForAll();
    vouchedLoss = facts.vouchedLoss();
    inheritedAtMint = facts.inheritedAtMint();
    coarseGrewAtMs = facts.coarseGrewAtMs();
    setStarts(facts.starts());
    held = facts.held();
    clocks = facts.clocks();
    goneUntilMs = facts.goneUntilMs();
    prompts = facts.prompts();
    untimedStarts = facts.untimedStarts();
    boxStarts = null;
    facts.boxes().forEach(it -> setStarts(it.box(), it.starts()));
  }

  StartTimes starts() {
    return new StartTimes(startsGeneration, forgottenStartS, olderStartS, newerStartS);
  }

  void setStarts(StartTimes times) {
    startsGeneration = times.generation();
    forgottenStartS = times.forgottenS();
    olderStartS = times.olderS();
    newerStartS = times.newerS();
  }

  /** Of one box as a line has it. */
  StartTimes starts(String box) {
    if (box.isEmpty()) {
      return starts();
    }
    return boxStarts == null ? StartTimes.NONE : boxStarts.getOrDefault(box, StartTimes.NONE);
  }

  void setStarts(String box, StartTimes times) {
    if (box.isEmpty()) {
      setStarts(times);
      return;
    }
    boxStarts = boxStarts == null ? new TreeMap<>() : boxStarts;
    if (boxStarts.size() < MOST_BOXES || boxStarts.containsKey(box)) {
      boxStarts.put(box, times);
    }
  }

  /** Those of the device, and of each of its boxes. */
  void changeStarts(UnaryOperator<StartTimes> change) {
    setStarts(change.apply(starts()));
    if (boxStarts != null) {
      boxStarts.replaceAll((_, times) -> change.apply(times));
    }
  }

  List<Report.Id> untimedStarts() {
    return untimedStarts;
  }

  void addUntimedStarts(List<Report.Id> ids) {
    List<Report.Id> all = Stream.concat(untimedStarts.stream(), ids.stream()).distinct().toList();
    untimedStarts =
        List.copyOf(all.subList(Math.max(0, all.size() - MOST_UNTIMED_STARTS), all.size()));
  }

  List<BoxStarts> boxes() {
    return boxStarts == null
        ? List.of()
        : boxStarts.entrySet().stream()
            .map(it -> new BoxStarts(it.getKey(), it.getValue()))
            .toList();
  }

  Facts facts() {
    return new Facts(
        key,
        number,
        settled,
        lowestForAll,
        vouchedLoss,
        inheritedAtMint,
        coarseGrewAtMs,
        starts(),
        held,
        clocks,
        boxes(),
        goneUntilMs,
        prompts,
        untimedStarts);
  }
}
