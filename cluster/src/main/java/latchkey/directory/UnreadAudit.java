package latchkey.directory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.LostVeto;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import latchkey.wire.Since;

/**
 * The part of the audit log that may tell of changes which an override has lost, and which no
 * witness has. It is kept until a server has read all of it.
 */
public final class UnreadAudit {
  /**
   * @param basis no change up to this index was lost
   * @param sinceMs no later change was saved before this time
   * @param untilMs when the newest override took effect
   * @param tips the index of the disk that each override went on from
   */
  public record Period(long basis, long sinceMs, long untilMs, long[] tips) {}

  @Since(6)
  private record Stored(Optional<Period> period, long[] taken) {}

  private static final Codec<Stored> STORED = Codec.of(Stored.class);

  private Optional<Period> period = Optional.empty();

  /** Each change and denial is taken once, so that a second reading undoes no admin's repair. */
  private final Set<Long> taken = new TreeSet<>();

  Optional<Period> period() {
    return period;
  }

  void add(Period lost) {
    Period first = period.orElse(lost);
    period =
        Optional.of(
            new Period(
                first.basis(),
                first.sinceMs(),
                lost.untilMs(),
                LastRestore.both(first.tips(), lost.tips())));
  }

  /** Unless an override has come after this time. */
  void endUpTo(long timeMs) {
    if (period.filter(it -> it.untilMs() <= timeMs).isPresent()) {
      period = Optional.empty();
      taken.clear();
    }
  }

  /** Gives one line for each removal and mark, in words for an operator. */
  List<String> take(AuditedDenials lost, Mirror mirror, LockOrigins origins) {
    var lines = new ArrayList<String>();
    if (period.isEmpty() || taken.contains(idOf(lost, ""))) {
      return lines;
    }
    // First, so that no view in between lacks a veto.
    for (LostVeto veto :
        LostVeto.needed(lost.vetoes(), Set.copyOf(lost.grants()), mirror.view().estate())) {
      if (isNew(lost, veto.step())) {
        mirror.step(new Delta.Edited(veto.edits()));
        lines.add(veto.step());
      }
    }
    for (String grant : lost.grants()) {
      var removal = new Edit.RemoveGrant(grant);
      String line = "remove grant:" + grant;
      Estate estate = mirror.view().estate();
      if (isNew(lost, line) && estate.differs(removal) && !estate.policy().onlyTakes(grant)) {
        mirror.step(new Delta.Edited(List.of(removal)));
        lines.add(line);
      }
    }
    Marks own = mirror.view().marks();
    var marks = new ArrayList<Mark>();
    for (Mark mark : lost.marks()) {
      String line = Names.fold(mark.kind().name()) + ' ' + mark.subject().id();
      if (isNew(lost, line + ' ' + mark.lock())
          && !own.isRevokedForGood(mark.subject())
          && own.settledAt(mark.lock()) == 0
          && (mark.kind() != Mark.Kind.LOCK
              || !origins.isAmong(own, new Marks.Lock(mark.subject(), lost.origin())))) {
        marks.add(mark);
        lines.add(line);
      }
    }
    origins.write(marks, lost.origin(), mirror);
    if (!lost.addresses().isEmpty() && isNew(lost, lost.addresses().toString())) {
      mirror.step(new Delta.Lost(lost.addresses()));
    }
    if (lost.ends()) {
      taken.add(idOf(lost, ""));
    }
    return lines;
  }

  private static long idOf(AuditedDenials lost, String step) {
    return Digest.of(lost.index() + " " + step).high();
  }

  private boolean isNew(AuditedDenials lost, String step) {
    return taken.add(idOf(lost, step));
  }

  FrozenPart freeze() {
    var stored = new Stored(period, taken.stream().mapToLong(Long::longValue).toArray());
    return FrozenPart.of(STORED, List.of(stored)).onlyWith(Feature.AUDITED_OVERRIDES);
  }

  void restore(DataInputStream in, int level) throws IOException {
    endUpTo(Long.MAX_VALUE);
    if (Feature.AUDITED_OVERRIDES.isOnAt(level)) {
      Stored stored = STORED.readAll(in).getFirst();
      period = stored.period();
      for (long step : stored.taken()) {
        taken.add(step);
      }
    }
  }
}
