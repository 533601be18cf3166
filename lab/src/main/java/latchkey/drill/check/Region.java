package latchkey.drill.check;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.workload.Fault;

/** What the faults mean for one region: when it is excused, and when it is bound. */
final class Region {
  final Spans mayLackMajority;

  /** It may have had no directory majority, or have been catching up after regaining one. */
  final Spans mayBeBehind;

  final Spans surelyCut;

  /** Nothing from another region reached it, so it learned of no new mark. */
  final Spans surelyAlone;

  /** No other region reached it: it was alone, or had no power. */
  final Spans surelyGone;

  final Spans mayBeStale;
  final Spans surelyStale;

  /** The first moments at which a region that was past the ceiling must serve again. */
  final Spans reopened;

  /** A shard may have lacked two members, so that servers had no lease or no lines. */
  final Spans storeMayBeDown;

  /** Two members of a shard may have had nothing in memory, so that it doubts its disks. */
  final Spans storeMayDoubt;

  /** A shard may have been replacing a leader that had just gone bad. */
  final Spans storeMayHandOver;

  /** A member of one of its shards, or of the directory, may have been bad: the test of P12. */
  final Spans mayHaveBadMember;

  /** A request for the directory's leader may have gone unanswered. */
  final Spans directoryMayStall;

  /** One of its processes, or a directory member, was away or coming back: the test of P11. */
  final Spans disturbed;

  private final List<Spans> mayBeCutFrom;

  /** For each region, when this one's witness may not have been taking marks from its witness. */
  private final List<Spans> mayNotHear;

  private final Faults faults;

  Region(int region, Faults faults) {
    this.faults = faults;
    var run = faults.run();
    long ceilingUs = run.limits().ceilingUs();
    int regions = run.regions().size();

    mayLackMajority = faults.possibly(damage -> damage.mayLackMajority(region));
    mayBeBehind = mayLackMajority.map(span -> span.extendedBy(Times.TO_HEAL));
    surelyCut = faults.surely(damage -> damage.surelyLacksMajority(region));
    surelyAlone =
        faults.surely(
            damage ->
                damage.faults().stream()
                    .anyMatch(
                        fault ->
                            fault.action() == Fault.Action.CUT_REGION
                                && fault.region() == region
                                && !fault.oneWay()));
    surelyGone =
        surelyAlone.plus(
            faults.surely(
                damage ->
                    damage.faults().stream()
                        .anyMatch(
                            fault ->
                                fault.action() == Fault.Action.POWER_LOSS
                                    && fault.region() == region
                                    && hitsDirectory(fault))));
    mayBeStale =
        mayBeBehind.map(
            span -> new Span(span.fromUs() + ceilingUs - Times.LAST_ROUND, span.toUs()));
    surelyStale = surelyCut.map(span -> new Span(span.fromUs() + ceilingUs, span.toUs()));
    reopened =
        Spans.union(
            mayBeStale.stream()
                .filter(surelyStale::overlap)
                .map(span -> new Span(span.toUs(), span.toUs() + Times.TO_HEAL)));
    mayBeCutFrom =
        IntStream.range(0, regions)
            .mapToObj(
                other ->
                    faults
                        .possibly(damage -> !damage.reaches(region, other))
                        .map(span -> span.extendedBy(Times.TO_HEAL)))
            .toList();

    mayNotHear =
        IntStream.range(0, regions)
            .mapToObj(
                other ->
                    faults
                        .possibly(
                            damage ->
                                !damage.linked(region, other)
                                    || damage.storeMembersDown(region) > 1
                                    || damage.storeMembersDown(other) > 1)
                        .map(span -> span.extendedBy(Times.TO_HEAL)))
            .toList();
    storeMayBeDown =
        faults
            .possibly(damage -> damage.storeMembersDown(region) > 1)
            .map(span -> span.extendedBy(Times.ELECTION));
    storeMayDoubt =
        faults
            .possibly(damage -> damage.ofEndedProcesses().storeMembersDown(region) > 1)
            .map(span -> span.extendedBy(Times.ELECTION));
    storeMayHandOver = faults.onsets(Times.HOLD_UP, damage -> damage.storeMembersDown(region) > 0);
    mayHaveBadMember =
        faults.possibly(
            damage ->
                damage.storeMembersDown(region) > 0
                    || damage.faults().stream().anyMatch(Region::hitsDirectory));

    // The leader may be anywhere: behind a cut link, or waiting on its own region's store.
    var elections =
        faults.onsets(
            Times.ELECTION,
            damage ->
                damage.faults().stream()
                    .anyMatch(
                        fault ->
                            Damage.isCut(fault) || Damage.groupsHit(fault).findAny().isPresent()));
    var cutLinks =
        faults.possibly(
            damage ->
                damage.hasCutLink(region)
                    && damage.faults().stream()
                        .anyMatch(fault -> fault.action() == Fault.Action.CUT_LINK));
    directoryMayStall =
        mayBeBehind
            .plus(elections)
            .plus(cutLinks.map(span -> span.extendedBy(Times.TO_HEAL)))
            .plus(storeMayBeDown);

    disturbed =
        Spans.union(
            faults.all().stream()
                .filter(
                    fault ->
                        hitsDirectory(fault)
                            || (fault.region() == region && !fault.processes().isEmpty()))
                .map(fault -> new Span(fault.beginUs(), fault.undoneUs() + Times.TO_HEAL)));
  }

  /** When the region must have a mark that was saved at this time, from a directory majority. */
  long deadlineUs(long savedUs) {
    if (savedUs == Times.NEVER) {
      return Times.NEVER;
    }
    long connectedUs = savedUs + Times.TO_DENY;
    var behind = mayBeBehind.around(connectedUs);
    return behind == null ? connectedUs : behind.toUs();
  }

  /** When the region must have a mark from another region, which has it by this time. */
  long heardFromUs(int other, long otherHasUs) {
    long linkedUs = otherHasUs + Times.TO_HEAL;
    var deaf = mayNotHear.get(other).around(linkedUs);
    return deaf == null ? linkedUs : deaf.toUs();
  }

  /** The outage that holds up a mark saved at this time, if there is one. */
  Optional<Span> outageDelaying(long savedUs) {
    return outageAround(savedUs + Times.TO_DENY);
  }

  /** The outage that the region may be in or catching up from, from its onset to its heal. */
  Optional<Span> outageAround(long us) {
    return Optional.ofNullable(mayBeBehind.around(us))
        .map(behind -> new Span(behind.fromUs(), healUs(behind)));
  }

  private long healUs(Span behind) {
    return faults.all().stream()
        .filter(fault -> Damage.isCut(fault) || Damage.groupsHit(fault).findAny().isPresent())
        .mapToLong(FaultSpan::undoUs)
        .filter(undoUs -> undoUs <= behind.toUs() - Times.TO_HEAL)
        .reduce(behind.fromUs(), Math::max);
  }

  boolean mayBeCutFrom(int other, Span when) {
    return mayBeCutFrom.get(other).overlap(when);
  }

  static boolean hitsDirectory(FaultSpan fault) {
    return Damage.groupsHit(fault).anyMatch(Damage.DIRECTORY::equals);
  }
}
