package latchkey.store.shells;

import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.wire.Feature;

/**
 * Counts shells on a platform whose exec request only looks the user up. That comes before a login,
 * and also before a further session of an earlier one, whose start record may be lost. So a look-up
 * beside an open shell counts as a shell, unless a token follows it.
 */
record LookUps(LineTable table, Numbering numbering) {
  boolean comeFirstOn(Line line) {
    if (line.kind() != LineKind.SHARED || !table.has(Feature.SHELLS_IN_DOUBT)) {
      return false;
    }
    Device record = table.mirror.view().estate().devices().get(line.device());
    return record != null && record.platform().looksUpBeforeLogin();
  }

  void count(Line asked, long permit, long nowMs) {
    DeviceLines device = numbering.keeperOf(asked);
    if (device != null) {
      Line line = table.counting(device, table.namesakes.counting(device, asked, ""));
      LineState state = table.namesakes.forAFurtherShell(device, line);
      if (state.hasLogins()) {
        table.put(device, line, state.lookedUp(permit, nowMs));
      }
    }
  }

  /** Takes back the look-up that a login has followed, under whichever address it was counted. */
  void explainOne(Line asked, long nowMs) {
    DeviceLines device = comeFirstOn(asked) ? numbering.keeperOf(asked) : null;
    if (device == null) {
      return;
    }
    Stream<Line> others = table.namesakes.of(device, asked).stream().map(TrackedLine::line);
    for (Line line : Stream.concat(Stream.of(table.counting(device, asked)), others).toList()) {
      LineState state = table.stateOf(device, line);
      LineState after = state.withoutALookUp(nowMs);
      if (after.count().open() < state.count().open()) {
        table.put(device, line, after);
        return;
      }
    }
  }
}
