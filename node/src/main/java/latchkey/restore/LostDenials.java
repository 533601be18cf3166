package latchkey.restore;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import latchkey.directory.AuditedDenials;
import latchkey.directory.LockOrigins;
import latchkey.directory.UnreadAudit;
import latchkey.feed.Delta;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Prefix;
import latchkey.model.estate.Edit;
import latchkey.model.estate.LostVeto;
import latchkey.model.marks.Mark;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.server.api.RecordedEdits;
import latchkey.wire.Feature;

/** What a {@link Replay} on a copy of the running directory denies, for that directory to take. */
public final class LostDenials implements Mirror.Listener {
  /** The origin of a lock that stands for a local one. */
  private static final long A_LOCAL_LOCK = Long.MAX_VALUE;

  private final List<AuditedDenials> all = new ArrayList<>();
  private final List<Delta> steps = new ArrayList<>();

  private LostDenials() {}

  /**
   * @param surviving the numbers of the local locks that a region still has
   */
  public static List<AuditedDenials> in(
      LaterRecords records,
      UnreadAudit.Period period,
      View view,
      RecordedEdits planner,
      Set<Long> surviving) {
    var found = new LostDenials();
    var copy = new Mirror();
    copy.jumpTo(view);
    copy.listen(found);
    var replay = new Replay(copy, new LockOrigins(), planner);
    List<LaterRecords.Change> changes = records.changes();
    long[] commits =
        changes.stream()
            .filter(it -> Feature.AUDITED_OVERRIDES.isOnAt((int) it.committedLevel()))
            .mapToLong(LaterRecords.Change::index)
            .toArray();
    for (LaterRecords.Change change : changes) {
      long index = change.index();
      if (!change.isFromAnEarlierEra() || index <= period.basis()) {
        continue;
      }
      if (index <= Eras.newestBeside(index, period.tips())
          && wasKeptUnnoted(change, Eras.newestBeside(index, commits), records.unsaved)) {
        continue;
      }
      replay.make(change);
      replay.noteLostAddresses();
      found.endChange(index, change.marks().isEmpty() ? LockOrigins.AN_EDIT : index);
      if (change.isWhole()) {
        found.all.add(new AuditedDenials(index, index, List.of(), List.of(), List.of(), true));
      }
    }
    replay.markInDoubt(records, period.untilMs());
    found.endChange(0, LockOrigins.AN_EDIT);
    replay.saveLocalLocks(records, surviving, period.basis(), period.untilMs());
    found.endChange(0, A_LOCAL_LOCK);
    return found.all;
  }

  /**
   * The disk's last changes are known by their requests. An enrolment from before the commit has
   * none. Nor has the saving of a local lock, which is made again unless it stands or was released.
   */
  private static boolean wasKeptUnnoted(
      LaterRecords.Change change, long commit, UnsavedMarks unsaved) {
    return change.edits().isEmpty()
        && (change.enrolments().isEmpty() || change.index() < commit)
        && change.marks().stream()
            .allMatch(
                it ->
                    !it.containsKey("request_id")
                        && unsaved.wasUnlockedAfter(
                            LaterRecords.field(it, "subject"), change.index()));
  }

  @Override
  public void stepped(View view, byte[] delta) {
    steps.add(Delta.CODEC.decode(delta));
  }

  @Override
  public void jumped(View view) {}

  private void endChange(long index, long origin) {
    var marks = new LinkedHashSet<Mark>();
    var grants = new ArrayList<String>();
    var vetoes = new ArrayList<LostVeto>();
    var addresses = new ArrayList<Prefix>();
    for (Delta step : steps) {
      switch (step) {
        case Delta.Marked it -> marks.addAll(it.marks());
        case Delta.Lost it -> addresses.addAll(it.addresses());
        case Delta.Edited(List<Edit> edits)
            when edits.getFirst() instanceof Edit.PutRole(Role role)
                && edits.getLast() instanceof Edit.PutGrant(Grant grant) ->
            vetoes.add(new LostVeto(role, grant));
        case Delta.Edited it ->
            it.edits().forEach(edit -> grants.add(((Edit.RemoveGrant) edit).name()));
        default -> throw new IllegalStateException("a lost change can only deny");
      }
    }
    steps.clear();
    if (!grants.isEmpty() || !vetoes.isEmpty()) {
      all.add(new AuditedDenials(index, origin, List.of(), grants, List.of(), false, vetoes));
    }
    marks.stream()
        .gather(Gatherers.windowFixed(Mark.MAX_PER_CHANGE))
        .forEach(
            some -> all.add(new AuditedDenials(index, origin, some, List.of(), List.of(), false)));
    addresses.stream()
        .gather(Gatherers.windowFixed(Mark.MAX_PER_CHANGE))
        .forEach(
            some -> all.add(new AuditedDenials(index, origin, List.of(), List.of(), some, false)));
  }
}
