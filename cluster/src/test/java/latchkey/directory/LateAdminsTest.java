package latchkey.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.feed.Notices;
import latchkey.feed.View;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Enrolment;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.estate.Upstream;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Role;
import latchkey.testing.KnownIssue;
import latchkey.wire.Bytes;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** An override loses changes of admins, which witnesses then tell of. */
class LateAdminsTest {
  private static final String HASH =
      "$argon2id$v=19$m=8,t=1,p=1$" + "A".repeat(22) + '$' + "A".repeat(43);

  private static final String LONG_NAME = "x".repeat(50);
  private static final Role NIGHT = new Role("night", 15, List.of(new Role.Rule(true, "show .*")));

  private static final String KEPT = "keep deny_always rules in grant:restored-";

  private static final Edit NEVER_RELOAD =
      new Edit.PutRole(new Role("never", 0, List.of(Role.Rule.veto("reload"))));

  private final Mirror lost = new Mirror();
  private DirectoryState state = new DirectoryState();

  @Test
  void theLastAdminsNewPasswordIsTaken() throws IOException {
    overrideWith(engineer("ann", 1));

    assertThat(handOver(lose(engineer("ann", 2)))).containsExactly("take admin principal:ann");
    assertThat(admins()).containsExactly(engineer("ann", 2));
  }

  @Test
  void aVetoThatOnlyTheWitnessHasHoldsEvenForALaterMember() throws IOException {
    overrideAfter(NEVER_RELOAD);

    assertThat(handOver(lose(grantTo("noc", "never")))).singleElement().asString().startsWith(KEPT);
    assertOnlyTheNocIsVetoed();
  }

  @Test
  void soDoesOneThatIsRemovedWithItsRolesPermits() throws IOException {
    var mixed = new Role("never", 1, List.of(Role.Rule.veto("reload"), new Role.Rule(true, "x")));
    overrideAfter(new Edit.PutRole(mixed), grantTo("noc", "never"));

    assertThat(handOver(lose(new Edit.PutRole(new Role("never", 0, List.of())))))
        .satisfiesExactly(
            it -> assertThat(it).isEqualTo("remove grant:noc-never"),
            it -> assertThat(it).startsWith(KEPT));
    assertOnlyTheNocIsVetoed();
  }

  @Test
  void oneThatAnAdminHasAppliedAgainIsNotDoubled() throws IOException {
    overrideAfter(NEVER_RELOAD);
    state.mirror().step(new Delta.Edited(List.of(grantTo("noc", "never"))));

    assertThat(handOver(lose(grantTo("noc", "never")))).isEmpty();
  }

  @Test
  void aGrantThatOnlyVetoesIsNeverRemoved() throws IOException {
    overrideAfter(NEVER_RELOAD, grantTo("noc", "never"));

    assertThat(handOver(lose(new Edit.RemoveGrant("noc-never")))).isEmpty();
  }

  @Test
  void aVetoThatBothHaveTakesNothing() throws IOException {
    overrideAfter(NEVER_RELOAD, grantTo("noc", "never"));

    assertThat(handOver(lose(new Edit.RemoveGrant("lab-all"))))
        .containsExactly("remove grant:lab-all");
  }

  private void assertOnlyTheNocIsVetoed() {
    var late = new Principal("late", Principal.Kind.JOB, List.of("lab", "noc"), false);
    var box =
        new Device(
            "box",
            Prefix.parse("192.0.2.1"),
            Platform.IOS,
            "west",
            List.of(),
            List.of(new Bytes(new byte[1])),
            false,
            0,
            false);
    state
        .mirror()
        .step(new Delta.Edited(List.of(new Edit.PutPrincipal(late), new Edit.PutDevice(box))));
    Estate estate = state.mirror().view().estate();

    assertThat(Stream.of("n", "late", "l").map(it -> estate.rights(it, "box", Occasion.at(0))))
        .allMatch(it -> it.permits("show clock"))
        .map(it -> it.permits("reload"))
        .containsExactly(false, false, true);
  }

  /** Two groups with a member each may run anything, before these edits. */
  private void overrideAfter(Edit... edits) {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    Stream<Edit> usual =
        Stream.of(
            new Edit.PutRole(new Role("all", 15, List.of(new Role.Rule(true, ".*")))),
            new Edit.PutPrincipal(new Principal("n", Principal.Kind.JOB, List.of("noc"), false)),
            new Edit.PutPrincipal(new Principal("l", Principal.Kind.JOB, List.of("lab"), false)),
            grantTo("noc", "all"),
            grantTo("lab", "all"));
    state.mirror().step(new Delta.Edited(Stream.concat(usual, Stream.of(edits)).toList()));
    lost.jumpTo(state.mirror().view());
    state.enterEra(1);
  }

  private static Edit grantTo(String group, String role) {
    return new Edit.PutGrant(new Grant(group + "-" + role, List.of(group), List.of("*"), role));
  }

  @Test
  void soIsAnAdminWhoReplacedTheLast() throws IOException {
    overrideWith(job("first", 1));
    lose(engineer("ann", 1));

    handOver(lose(new Edit.RemovePrincipal("first")));

    assertThat(admins()).containsExactly(engineer("ann", 1));
  }

  @Test
  void andASecondKeyWhoseFirstWasLocked() throws IOException {
    overrideWith(job("first", 1));
    var keys = List.of(job("first", 1).keys().getFirst(), job("first", 2).keys().getFirst());
    lose(new Edit.PutKeys("first", keys));
    lost.step(lockOfKey("first", 1));

    handOver(lost.view());

    assertThat(admins()).singleElement().extracting(Account::keys).isEqualTo(keys);
    assertThat(state.mirror().view().marks().lockOn(Subject.key("first", 1))).isPositive();
  }

  @Test
  void eachLostLockComesBackOnceBesideOneThatWasKept() throws IOException {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    state.mirror().step(lockOfKey("first", 2));
    lost.jumpTo(state.mirror().view());
    state.lastRestore().begin(Restore.of(1, lost.index(), lost.index(), lost.view()));
    state.mirror().jumpTo(lost.view().renumbered(0, 0));
    state.enterEra(1);
    lost.step(lockOfKey("first", 2));
    lost.step(lockOfKey("first", 2));

    assertThat(handOver(lost.view())).hasSize(2).allMatch(it -> it.startsWith("lock key:"));
    assertThat(handOver(lose(new Edit.RemoveRole("none")))).isEmpty();
    assertThat(state.locksOn(Subject.key("first", 2)).standing()).hasSize(3);
  }

  @Test
  void noneIsTakenWhileAnotherRemains() throws IOException {
    overrideWith(job("first", 1), job("second", 2));

    handOver(lose(job("first", 3)));

    assertThat(admins()).containsExactly(job("second", 2));
  }

  @Test
  void aLaterWitnessEndsOneThatWasTaken() throws IOException {
    overrideWith(job("first", 1));
    lose(engineer("ann", 1));
    View earlier = lose(new Edit.RemovePrincipal("first"));
    lose(engineer("bob", 1));
    View later = lose(new Edit.RemovePrincipal("ann"));

    handOver(earlier);
    handOver(later);

    assertThat(admins()).containsExactly(engineer("bob", 1));
  }

  @Test
  void orBringsItsNextPassword() throws IOException {
    overrideWith(engineer("ann", 1));
    View earlier = lose(engineer("ann", 2));
    View later = lose(engineer("ann", 3));

    handOver(earlier);
    handOver(later);

    assertThat(admins()).containsExactly(engineer("ann", 3));
  }

  @Test
  void butLeavesItAloneIfItKnowsNothingNewOfIt() throws IOException {
    overrideWith(engineer("ann", 1));
    handOver(lose(engineer("ann", 2)));
    state.mirror().step(new Delta.Edited(engineer("ann", 3).edits()));

    assertThat(handOver(lose(new Edit.RemoveRole("none")))).isEmpty();
    assertThat(admins()).containsExactly(engineer("ann", 3));
  }

  @Test
  void nothingComesBackThatWasTakenAwaySinceTheOverride() throws IOException {
    overrideWith(job("first", 1), job("demoted", 2), job("removed", 3), job("locked", 4));
    Stream.of(job("demoted", 5), job("removed", 6), job("locked", 7), job("added", 8))
        .forEach(this::lose);
    lose(job("first", 9));
    var demoted = new Principal("demoted", Principal.Kind.JOB, List.of(), false);
    Stream.of(
            new Delta.Edited(job("added", 8).edits()),
            new Delta.Edited(
                List.of(
                    new Edit.PutPrincipal(demoted),
                    new Edit.RemovePrincipal("removed"),
                    new Edit.RemovePrincipal("added"))),
            new Delta.Marked(
                List.of(
                    new Mark(Mark.Kind.LOCK, Subject.principal("locked"), 0),
                    Mark.revoke(Subject.key("first", 9)))))
        .forEach(state.mirror()::step);

    assertThat(handOver(lost.view())).noneMatch(line -> line.startsWith("take"));
    assertThat(admins()).isEmpty();
  }

  @Test
  void norDoesAJobWhoseKeysWereAllRevokedLockedOrTakenAway() throws IOException {
    overrideWith(job("first", 1), job("revoked", 2), job("emptied", 3), job("locked", 7));
    Stream.of(job("revoked", 4), job("emptied", 5), job("locked", 8)).forEach(this::lose);
    lose(job("first", 6));
    state.mirror().step(new Delta.Marked(List.of(Mark.revoke(Subject.key("revoked", 2)))));
    state.mirror().step(lockOfKey("locked", 7));
    state.mirror().step(new Delta.Edited(List.of(new Edit.PutKeys("emptied", List.of()))));

    handOver(lost.view());

    assertThat(admins()).containsExactly(job("first", 6));
  }

  @Test
  void butOneWhoseKeyWasRevokedBeforeTheOverrideGetsItsNext() throws IOException {
    state.mirror().step(new Delta.Marked(List.of(Mark.revoke(Subject.key("second", 2)))));
    overrideWith(job("first", 1), job("second", 2));
    lose(job("second", 3));

    handOver(lose(new Edit.RemovePrincipal("first")));

    assertThat(admins()).containsExactly(job("second", 3));
  }

  @Test
  void aKeyThatWasSetSinceTheOverrideIsNotReplaced() throws IOException {
    overrideWith(job("first", 1));
    var regrouped = new Principal("first", Principal.Kind.JOB, List.of("noc"), true);
    lose(new Account(regrouped, Optional.empty(), job("first", 2).keys()));
    state.mirror().step(new Delta.Edited(job("first", 3).edits()));

    handOver(lost.view());

    assertThat(admins())
        .containsExactly(new Account(regrouped, Optional.empty(), job("first", 3).keys()));
  }

  @Test
  void aWitnessThatMissedTwoOverridesEndsAnAdminAtAnIndexThatTheFirstGaveToAnotherChange()
      throws IOException {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    state.mirror().step(new Delta.Edited(job("second", 2).edits()));
    View behind = state.mirror().view();
    lost.jumpTo(behind);
    state.mirror().step(new Delta.Marked(List.of()));
    state.enterEra(1);
    state.enterEra(2);

    lost.step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, Subject.principal("second"), 0))));

    assertThat(state.lastRestore().lacking(behind.index(), state.mirror().view()))
        .hasValueSatisfying(restore -> assertThat(restore.hasPassed(behind)).isTrue());
    assertThat(handOver(lost.view())).containsExactly("lock principal:second");
  }

  @Test
  void norDoesOneThatWasSetForAPlainJobBecomeAnAdmins() throws IOException {
    var plain = new Principal("job", Principal.Kind.JOB, List.of(), false);
    overrideWith(job("first", 1), new Account(plain, Optional.empty(), job("job", 2).keys()));
    lose(job("job", 2));
    lose(new Edit.RemovePrincipal("first"));
    state.mirror().step(new Delta.Edited(List.of(new Edit.PutKeys("job", job("job", 3).keys()))));

    assertThat(handOver(lost.view())).noneMatch(line -> line.startsWith("take"));
    assertThat(admins()).isEmpty();
  }

  @Test
  void evenIfThatKeyIsLockedForNow() throws IOException {
    var plain = new Principal("job", Principal.Kind.JOB, List.of(), false);
    overrideWith(job("first", 1), new Account(plain, Optional.empty(), job("job", 2).keys()));
    lose(job("job", 2));
    lose(new Edit.RemovePrincipal("first"));
    var keys = List.of(job("job", 2).keys().getFirst(), job("job", 3).keys().getFirst());
    state.mirror().step(new Delta.Edited(List.of(new Edit.PutKeys("job", keys))));
    state.mirror().step(lockOfKey("job", 3));

    assertThat(handOver(lost.view())).noneMatch(line -> line.startsWith("take"));
  }

  @Test
  void anAdminIsTakenAfterAnOverrideOfAYoungClusterBelowTheLevel() throws IOException {
    state.apply(new DirectoryCommand.Found(job("first", 1), Feature.BACKUPS.level()));
    lost.jumpTo(state.mirror().view());
    state.enterEra(1);
    lost.step(new Delta.Raised(Level.NEWEST));
    lose(job("first", 2));
    state.apply(new DirectoryCommand.Regain(Level.NEWEST, lost.index()));

    handOver(lost.view());

    assertThat(admins()).containsExactly(job("first", 2));
  }

  @Test
  void aWitnessThatIsBehindWhatARestoreReplayedUndoesNoDemotion() throws IOException {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    lost.jumpTo(state.mirror().view());
    long basis = lost.index();
    View behind = lose(new Edit.RemoveRole("none"));
    lose(new Edit.PutPrincipal(new Principal("first", Principal.Kind.JOB, List.of(), false)));
    state.mirror().jumpTo(lost.view());

    restoreWithAllReplayedSince(basis);

    assertThat(handOver(behind)).noneMatch(line -> line.startsWith("take"));
    assertThat(admins()).isEmpty();
  }

  @Test
  void butOneThatHasAllOfItBringsTheKeyThatTheAuditLogLacks() throws IOException {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    lost.jumpTo(state.mirror().view());
    long basis = lost.index();
    lose(job("first", 2));
    state.mirror().step(new Delta.Marked(List.of(Mark.revoke(Subject.key("first", 1)))));

    restoreWithAllReplayedSince(basis);

    handOver(lost.view());
    assertThat(admins()).containsExactly(job("first", 2));
  }

  /** Its own admin has since been removed. */
  private void restoreWithAllReplayedSince(long basis) {
    View restored = state.mirror().view();
    state.mirror().jumpTo(restored.renumbered(0, 0));
    state.lastRestore().begin(Restore.of(1, basis, lost.index(), restored));
    state.enterEra(1);
  }

  /** The marks are the same as if an operator had revoked that key to shut the job out. */
  @Test
  void anAdminIsAddedIfAnEarlierWitnessRevokedTheLastOnesKey() throws IOException {
    overrideWith(job("first", 1), job("second", 2));
    handOver(lose(job("first", 3)));

    handOver(lose(new Edit.RemovePrincipal("second")));

    assertOneAdminCanBeAdded();
  }

  @Test
  void orIfTheLastOnesUnlockWasLost() throws IOException {
    state
        .mirror()
        .step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, Subject.principal("ann"), 0))));
    overrideWith(job("first", 1), engineer("ann", 1));
    lost.step(new Delta.Marked(List.of(new Mark(Mark.Kind.UNLOCK, Subject.principal("ann"), 1))));

    handOver(lose(new Edit.RemovePrincipal("first")));

    assertOneAdminCanBeAdded();
  }

  @Test
  void aLockWhoseUnlockWasLostIsNamed() throws IOException {
    state.mirror().step(lockOfKey("second", 2));
    state.mirror().step(lockOfKey("third", 3));
    overrideWith(job("first", 1), job("second", 2), job("third", 3));
    lost.step(new Delta.Marked(List.of(new Mark(Mark.Kind.UNLOCK, Subject.key("second", 2), 1))));

    assertThat(handOver(lost.view()))
        .singleElement()
        .asString()
        .startsWith("keep the lock on " + Subject.key("second", 2).id());
  }

  @Test
  void soIsOneOfTwoOnItsSubject() throws IOException {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    state.mirror().step(lockOfKey("second", 2));
    long older = state.mirror().index();
    state.mirror().step(lockOfKey("second", 2));
    overrideWith(job("first", 1));
    lost.step(
        new Delta.Marked(List.of(new Mark(Mark.Kind.UNLOCK, Subject.key("second", 2), older))));

    assertThat(handOver(lost.view())).singleElement().asString().endsWith("(index " + older + ")");
  }

  @Test
  void aNewLockIsNotTakenForALostOne() throws IOException {
    overrideWith(job("first", 1), job("second", 2));
    lost.step(lockOfKey("second", 2));
    state.mirror().step(lockOfKey("second", 2));

    handOver(lost.view());

    assertThat(state.locksOn(Subject.key("second", 2)).standing()).hasSize(2);
  }

  @Test
  void norForTheLockOnAnOldPassword() throws IOException {
    overrideWith(job("first", 1), engineer("ann", 1));
    Subject ann = Subject.principal("ann");
    state.mirror().step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, ann, 0))));

    handOver(lose(engineer("ann", 2)));

    assertThat(state.locksOn(ann).standing()).hasSize(2);
  }

  @Test
  void anAdminIsTakenThoughItsOldNameHasItsIdentity() throws IOException {
    overrideWith(withAnIdentity(engineer("ann", 1)));
    lose(new Edit.RemovePrincipal("ann"));

    assertThat(handOver(lose(withAnIdentity(engineer("anna", 2)))))
        .containsExactly("take admin principal:anna", "remove principal:ann");
  }

  @Test
  void aDeviceWhoseUpstreamWasTakenAwayOrChangedIsLocked() throws IOException {
    overrideWithUpstreams();
    lose(device(1, ""));

    assertThat(handOver(lose(upstream("b", "192.0.2.99"))))
        .containsExactlyInAnyOrder("lock device:d1", "lock device:d3");
  }

  @Test
  void aRevokedOldPasswordStaysOutAndNoNewSignInEnds() throws IOException {
    overrideWithUpstreams();
    Subject user = Subject.principal("first");
    lost.step(new Delta.Marked(List.of(Mark.revoke(user))));

    assertThat(handOver(lost.view())).containsExactly("retire the plain names of " + user.id());
    assertThat(state.mirror().view().retirements().of(user).isOpen()).isTrue();
    assertThat(state.mirror().view().marks().newestOnSignIns("first")).isZero();
  }

  @Test
  void soItDoesIfTheFirstUpstreamComesLater() throws IOException {
    overrideWith(job("first", 1));
    Subject user = Subject.principal("first");
    lost.step(new Delta.Marked(List.of(Mark.revoke(user))));

    handOver(lost.view());

    assertThat(state.mirror().view().retirements().of(user).isOpen()).isTrue();
  }

  @Test
  void aLockFromTheAuditLogIsTakenOnceAndBesideNoWitnesssCopy() throws IOException {
    overrideWithUpstreams();
    var lock = new Mark(Mark.Kind.LOCK, Subject.device("d1"), 0);
    lost.step(new Delta.Marked(List.of(lock)));

    assertThat(readInTheLog(lock, lost.index())).containsExactly("lock device:d1");
    assertThat(readInTheLog(new Mark(Mark.Kind.LOCK, Subject.device("d2"), 0), lost.index()))
        .as("a second reading")
        .isEmpty();
    assertThat(handOver(lost.view())).isEmpty();
    long index = state.mirror().view().marks().lockOn(lock.subject());
    state
        .mirror()
        .step(new Delta.Marked(List.of(new Mark(Mark.Kind.UNLOCK, lock.subject(), index))));

    assertThat(readInTheLog(lock, lost.index())).as("a witness had it").isEmpty();
    assertThat(readInTheLog(lock, 0)).hasSize(1);
    assertThat(readInTheLog(lock, 0)).isEmpty();
    state.apply(
        new DirectoryCommand.EndReading(state.unreadAudit.period().orElseThrow().untilMs()));
    assertThat(state.unreadAudit.period()).isEmpty();
    assertThat(readInTheLog(lock, lost.index() + 1)).isEmpty();
  }

  /** That level is frozen, and its directory has no place for the period that is to be read. */
  @KnownIssue
  @Test
  void soItIsAfterAnOverrideAtTheLevelBefore() {
    state.apply(new DirectoryCommand.Found(job("first", 1), Feature.AUDITED_OVERRIDES.level() - 1));
    long lostIndex = state.mirror().index() + 1;
    state.enterEra(1);

    assertThat(readInTheLog(new Mark(Mark.Kind.LOCK, Subject.key("first", 1), 0), lostIndex))
        .hasSize(1);
  }

  private List<String> readInTheLog(Mark mark, long index) {
    var read = new AuditedDenials(index, index, List.of(mark), List.of(), List.of(), index != 0);
    return ((LastRestore.Taken) state.apply(new DirectoryCommand.DenyAudited(read))).lines();
  }

  @Test
  void aLateLockFollowsABoxThatWasRenamedMeanwhile() throws IOException {
    overrideWithUpstreams();
    lost.step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, Subject.device("d1"), 0))));
    state
        .mirror()
        .step(new Delta.Edited(List.of(new Edit.RemoveDevice("d1"), device("new", 1, "a"))));

    assertThat(handOver(lost.view())).containsExactly("lock device:d1", "lock device:new");
  }

  @Test
  void noticesLockTheNetworkOfANewBoxAndDoNotCountAsHeard() {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    Device box = ((Edit.PutDevice) device(1, "")).device();
    var network =
        new Device(
            "campus",
            Prefix.parse("192.0.2.0/24"),
            Platform.IOS,
            "west",
            List.of(),
            box.sealedSecrets(),
            true,
            0,
            false);
    state.mirror().step(new Delta.Edited(List.of(new Edit.PutDevice(network))));
    overrideWith(job("first", 1));
    var behind = new Mirror();
    behind.jumpTo(lost.view());
    Notices notices = Notices.of(lost);
    lose(new Edit.PutDevice(box));
    behind.accept(notices.after(behind.index(), behind.view().chain(), true));
    Restore restore =
        state.lastRestore().lacking(lost.index(), state.mirror().view()).orElseThrow();

    new NoticedDenials(behind.knowledge(LocalLocks.NONE))
        .unknownTo(restore)
        .pieces()
        .forEach(it -> state.apply(new DirectoryCommand.Deny(it)));

    assertThat(state.mirror().view().marks().lockOn(Subject.device("campus"))).isPositive();
    assertThat(state.lastRestore().lacking(lost.index(), state.mirror().view())).isPresent();
  }

  @Test
  void noticesTakeBackWhatWasGivenAfterTheWitnesssView() {
    var wider = new Role("night", 15, List.of(new Role.Rule(true, ".*")));
    Principal plain = new Principal("promoted", Principal.Kind.JOB, List.of(), false);
    Device old = ((Edit.PutDevice) device(1, "")).device();
    Device added = ((Edit.PutDevice) device(2, "")).device();
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    state
        .mirror()
        .step(
            new Delta.Edited(
                List.of(
                    new Edit.PutRole(NIGHT),
                    new Edit.PutRole(new Role("day", 1, List.of())),
                    grant("older", "night"),
                    new Edit.PutPrincipal(plain),
                    new Edit.PutDevice(old))));
    lost.jumpTo(state.mirror().view());
    var behind = new Mirror();
    behind.jumpTo(lost.view());
    Notices notices = Notices.of(lost);
    List<Edit> gifts =
        List.of(
            new Edit.PutRole(wider),
            grant("tonight", "day"),
            grant("kept", "day"),
            new Edit.PutPrincipal(new Principal("promoted", Principal.Kind.JOB, List.of(), true)),
            new Edit.PutPrincipal(
                new Principal("guest", Principal.Kind.ENGINEER, List.of(), false)),
            new Edit.PutDevice(old.withGroups(List.of("core"))),
            new Edit.PutDevice(added.withGroups(List.of("core"))),
            device(3, ""));
    state.mirror().step(new Delta.Edited(gifts));
    lose(gifts.toArray(Edit[]::new));
    long basis = lost.index();
    lose(
        new Edit.PutRole(NIGHT),
        new Edit.RemoveGrant("tonight"),
        new Edit.PutPrincipal(plain),
        new Edit.RemovePrincipal("guest"),
        new Edit.PutDevice(old),
        new Edit.PutDevice(added));
    behind.accept(notices.after(behind.index(), behind.view().chain(), true));

    List<String> lines =
        new NoticedDenials(behind.knowledge(LocalLocks.NONE))
            .addTo(state.mirror(), basis, new LockOrigins());

    assertThat(lines)
        .filteredOn(it -> !it.startsWith("retire") && !it.equals("lock principal:guest"))
        .containsExactlyInAnyOrder(
            "remove principal:guest",
            "remove grant:older",
            "remove grant:tonight",
            "lock principal:promoted",
            "lock device:d1",
            "lock device:d2");
  }

  /** A doubt names a group, and the witness does not know that these devices were ever in it. */
  @Test
  void soDoesAnOutlineForDevicesThatTheViewLacks() {
    List<Device> added =
        IntStream.rangeClosed(1, 200)
            .mapToObj(it -> ((Edit.PutDevice) device(LONG_NAME + it, it, "")).device())
            .toList();

    List<String> lines =
        handOverAnOutlineOf(
            added.stream().<Edit>map(it -> new Edit.PutDevice(it.withGroups(List.of("core")))),
            added.stream().map(Edit.PutDevice::new));

    assertThat(lines).contains("lock device:" + LONG_NAME + 1);
  }

  /** An outline leaves so many new grants out, and with them which role they have. */
  @Test
  void andForNewGrantsWhoseRoleIsPutBack() {
    var wider = new Role("night", 15, List.of(new Role.Rule(true, ".*")));
    Stream<Edit> grants =
        IntStream.rangeClosed(1, 200).mapToObj(it -> grant(LONG_NAME + it, "night"));

    List<String> lines =
        handOverAnOutlineOf(
            Stream.concat(Stream.of(new Edit.PutRole(wider)), grants),
            Stream.of(new Edit.PutRole(NIGHT)));

    assertThat(lines).contains("remove grant:" + LONG_NAME + 1);
  }

  /** The restored state has the gifts, and the witness's view has neither change. */
  private List<String> handOverAnOutlineOf(Stream<Edit> gifts, Stream<Edit> losses) {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    state
        .mirror()
        .step(new Delta.Edited(List.of(new Edit.PutRole(NIGHT), grant("older", "night"))));
    lost.jumpTo(state.mirror().view());
    var behind = new Mirror();
    behind.jumpTo(lost.view());
    Notices notices = Notices.of(lost);
    var given = new Delta.Edited(gifts.toList());
    state.mirror().step(given);
    lost.step(given);
    long basis = lost.index();
    lost.step(new Delta.Edited(losses.toList()));
    behind.accept(notices.outlineAfter(behind.index(), Level.NEWEST));
    return new NoticedDenials(behind.knowledge(LocalLocks.NONE))
        .addTo(state.mirror(), basis, new LockOrigins());
  }

  private static Edit grant(String name, String role) {
    return new Edit.PutGrant(new Grant(name, List.of("*"), List.of("core"), role));
  }

  private void overrideWithUpstreams() {
    state.apply(new DirectoryCommand.Found(job("first", 1), Level.NEWEST));
    state
        .mirror()
        .step(
            new Delta.Edited(
                List.of(
                    upstream("a", "192.0.2.90"),
                    upstream("b", "192.0.2.91"),
                    device(1, "a"),
                    device(2, "a"),
                    device(3, "b"))));
    overrideWith(job("first", 1));
  }

  private static Edit upstream(String name, String server) {
    return new Edit.PutUpstream(
        new Upstream(name, List.of(Upstream.Server.parse(server)), Optional.empty(), List.of()));
  }

  private static Edit device(int number, String upstream) {
    return device("d" + number, number, upstream);
  }

  private static Edit device(String name, int number, String upstream) {
    return new Edit.PutDevice(
        new Device(
            name,
            Prefix.parse("192.0.2." + number),
            Platform.IOS,
            "west",
            List.of(),
            List.of(new Bytes(new byte[1])),
            true,
            0,
            false,
            List.of(),
            upstream));
  }

  private static Account withAnIdentity(Account engineer) {
    var identity = Optional.of(new SsoIdentity("https://sso.example", "4711"));
    return new Account(
        engineer.principal().with(List.of(), identity, Optional.empty()),
        engineer.enrolment(),
        List.of());
  }

  private void assertOneAdminCanBeAdded() {
    state.apply(new DirectoryCommand.Rescue(job("rescue", 8)));
    assertThatThrownBy(() -> state.apply(new DirectoryCommand.Rescue(job("another", 9))))
        .isInstanceOf(Refused.class);
    assertThat(admins()).containsExactly(job("rescue", 8));
  }

  private void overrideWith(Account... admins) {
    state.apply(new DirectoryCommand.Found(admins[0], Level.NEWEST));
    Stream.of(admins).forEach(it -> state.mirror().step(new Delta.Edited(it.edits())));
    lost.jumpTo(state.mirror().view());
    state.enterEra(1);
  }

  private View lose(Account account) {
    return lose(account.edits().toArray(Edit[]::new));
  }

  private View lose(Edit... edits) {
    lost.step(new Delta.Edited(List.of(edits)));
    return lost.view();
  }

  /** To a member that has just started from its snapshot. */
  private List<String> handOver(View witness) throws IOException {
    var bytes = new ByteArrayOutputStream();
    state.freeze().writeTo(new DataOutputStream(bytes), Level.NEWEST);
    state = new DirectoryState();
    state.restore(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())), Level.NEWEST);
    Restore restore =
        state.lastRestore().lacking(witness.index(), state.mirror().view()).orElseThrow();
    Object taken = state.apply(new DirectoryCommand.Deny(restore.denialsIn(witness)));
    return ((LastRestore.Taken) taken).lines();
  }

  private List<Account> admins() {
    View view = state.mirror().view();
    return view.estate()
        .accounts()
        .values()
        .filter(it -> ChangeRules.isUsableAdmin(it, view))
        .toList();
  }

  private static Delta lockOfKey(String job, long key) {
    return new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, Subject.key(job, key), 0)));
  }

  private static Account job(String name, long key) {
    return new Account(
        new Principal(name, Principal.Kind.JOB, List.of(), true),
        Optional.empty(),
        List.of(new JobKey.Stored(key, new Bytes(new byte[32]))));
  }

  private static Account engineer(String name, long version) {
    return new Account(
        new Principal(name, Principal.Kind.ENGINEER, List.of(), true),
        Optional.of(new Enrolment(HASH, new Bytes(new byte[1]), version, Optional.empty())),
        List.of());
  }
}
