package latchkey.store.shells;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Lineage;
import latchkey.model.Place;
import latchkey.model.Prefix;

/**
 * Both ends of a hand-over. The old record's shard keeps its copy, since two records may inherit
 * from one. What the new one receives is barred until it is accounted for.
 */
public final class Inheritance {
  private static final int WEIGHT_PER_PAGE = 2000;

  private final LineTable table;
  private final Numbering numbering;

  private final RecentRecords records;

  Inheritance(LineTable table, Numbering numbering, RecentRecords records) {
    this.records = records;
    this.table = table;
    this.numbering = numbering;
  }

  /** Whether the device's record has all that it inherits. */
  public boolean isSettled(String device) {
    return table.lineageOf(device) == null || settled(device) >= table.generationOf(device);
  }

  /**
   * The mirror must have reached the index at which the boxes left. That is the fence: from then on
   * this shard opens no shell on them. Changes nothing.
   */
  public Bequest bequest(Lineage.Origin origin, long after) {
    Lineage from = origin.from();
    DeviceLines device = table.device(new DeviceLines.Key(from.place().name(), from.incarnation()));
    List<TrackedLine> left =
        device.lines.values().stream()
            .filter(tracked -> tracked.number() > after && isLeftBehind(tracked, origin))
            .sorted(Comparator.comparingLong(TrackedLine::number))
            .toList();
    var lines = new ArrayList<Bequest.Held>();
    int weight = 0;
    for (TrackedLine tracked : left) {
      lines.add(new Bequest.Held(tracked.line(), tracked.state()));
      weight += tracked.state().weight();
      if (weight >= WEIGHT_PER_PAGE) {
        return new Bequest(lines, List.of(), new long[0], 0, device.settled, tracked.number());
      }
    }
    // These go last, so that they hold any line that was coarsened between two pages.
    long[] recent = device.number == 0 ? new long[0] : records.of(from.place().name());
    boolean shared = from.place().platform().lineKind() == LineKind.SHARED;
    long lowest = Math.max(device.lowestForAll, shared ? numbering.aboveLostShells(device) : 0);
    return new Bequest(lines, device.coarse.freeze().get(), recent, lowest, device.settled, 0);
  }

  /** What a record that has kept its own lines through a change still has to ask its origins. */
  public int settled(String device) {
    return table.device(device).settled;
  }

  /** Adds one page to the heir's lines. Doing it twice changes nothing more. */
  public void receive(Lineage heir, Place from, Bequest page, long newestMint, long nowMs) {
    DeviceLines device = table.own(heir.place().name());
    device.inheritedAtMint = newestMint;
    for (Bequest.Held held : page.lines()) {
      Line line = held.line().movedTo(heir.place(), from).orElse(null);
      if (line != null) {
        LineState merged = table.stateOf(device, line).inheriting(held.state(), newestMint, nowMs);
        table.put(device, line, merged, 0);
      } else if (held.state().hasShells()) {
        receive(device, held.line().user(), coarse(held.line(), heir.place()), nowMs);
      }
    }
    Arrays.stream(page.records()).forEach(id -> records.add(heir.place().name(), id));
    boolean shared = heir.place().platform().lineKind() == LineKind.SHARED;
    for (CoarseEntry entry : page.coarse()) {
      CoarseRecord record = shared ? entry.record().onSharedLines() : entry.record();
      receive(device, entry.principal(), record.revoked(), nowMs);
      // A login that the heir kept may be from another box, and so have replaced no shell here.
      bar(
          device,
          List.copyOf(device.linesOf(entry.principal(), 0, Long.MAX_VALUE)),
          entry.record().onSharedLines().revoked().lowestUsable());
    }
    if (page.lowestForAll() > device.lowestForAll) {
      device.lowestForAll = page.lowestForAll();
      device.coarseGrewAtMs = nowMs;
      bar(device, device.lines.values().stream().toList(), page.lowestForAll());
    }
  }

  public void settle(Lineage heir) {
    table.own(heir.place().name()).settled = heir.generation();
  }

  private void receive(DeviceLines device, String principal, CoarseRecord record, long nowMs) {
    CoarseRecord own = table.coarseOf(device, principal);
    table.put(device, principal, own.with(record, table.mirror.index()));
    device.coarseGrewAtMs = nowMs;
    bar(device, List.copyOf(device.linesOf(principal, 0, Long.MAX_VALUE)), record.lowestUsable());
  }

  /** An inherited shell whose line is not known may be on any of these. */
  private void bar(DeviceLines device, List<TrackedLine> lines, long below) {
    for (TrackedLine tracked : lines) {
      if (tracked.line().number() < below && tracked.line().kind() != LineKind.UNASKED) {
        table.put(device, tracked.line(), table.stateOf(tracked).besideRevokedShells());
      }
    }
  }

  /** The record may have had the wrong platform, so the shell is taken to be of both kinds. */
  private static CoarseRecord coarse(Line line, Place heir) {
    boolean wasUnasked = line.kind() == LineKind.UNASKED;
    boolean isUnasked = line.isOverRadius() || heir.platform().lineKind() == LineKind.UNASKED;
    long above = wasUnasked && isUnasked ? 0 : line.number() + 1;
    return new CoarseRecord(above, above, isUnasked, isUnasked, 0, 0);
  }

  private static boolean isLeftBehind(TrackedLine tracked, Lineage.Origin origin) {
    String box = tracked.line().box();
    return tracked.sinceIndex() < origin.leftAt()
        && (box.isEmpty() || origin.boxes().contains(Prefix.parse(box)));
  }
}
