package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.api.ChangesRequest;
import latchkey.api.Json;
import latchkey.api.RecordKind;
import latchkey.consensus.floor.FloorOverride;
import latchkey.directory.AuditedDenials;
import latchkey.directory.LockOrigins;
import latchkey.directory.Proposal;
import latchkey.directory.UnreadAudit;
import latchkey.feed.Delta;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.Sample;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.Prefix;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Invitation;
import latchkey.model.estate.LostVeto;
import latchkey.model.estate.Principal;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LostHistory;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.policy.Occasion;
import latchkey.restore.Basis;
import latchkey.restore.LaterRecords;
import latchkey.restore.LostDenials;
import latchkey.restore.Replay;
import latchkey.server.audit.Redaction;
import latchkey.testing.KnownIssue;
import latchkey.wire.Level;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** What a restore makes of the records that real changes leave in the audit log. */
class AuditReplayTest {
  private static final Layout LAYOUT =
      new Layout(Stream.of("west", "central", "east").map(it -> new Layout.Region(it, 1)).toList());
  private static final Subject ALICE = Subject.principal("alice");

  private static final long SURVIVING = 1L << 52;

  private static final String VETO =
      "{'roles': [{'name': 'never', 'privilege': 0, 'rules': [{'deny_always': 'show clock'}%s]}], 'grants': [{'name': 'never', 'role': 'never', 'principal_groups': ['*'], 'device_groups': ['*']}]}";

  private final Mirror lost = new Mirror();
  private final Mirror restored = new Mirror();
  private final LockOrigins origins = new LockOrigins();
  private final List<String> lines = new ArrayList<>();
  private long overriddenAtMs = Long.MAX_VALUE;

  @BeforeEach
  void backUp() {
    lost.step(new Delta.Raised(Level.NEWEST));
    lost.step(new Delta.Edited(Sample.EDITS));
    restored.jumpTo(lost.view());
  }

  @Test
  void editsAreMadeAgainInTheirOrderFromShuffledCopies() {
    apply("{'principals': [{'name': 'alice', 'kind': 'engineer', 'groups': ['lab']}]}");
    apply("{'principals': [{'name': 'alice', 'kind': 'engineer', 'admin_rights': ['read']}]}");
    apply("{'remove': {'principals': ['backup']}}");
    apply(
        "{'devices': [{'name': 'core-2', 'address': '192.0.2.0/30', 'platform': 'nxos', 'region': 'east'}], 'remove': {'devices': ['core-1']}}");
    apply(longRole());
    lines.addAll(List.copyOf(lines));
    Collections.shuffle(lines, new Random(1));

    replay();

    View view = restored.view();
    assertThat(view.estate().accounts().values().toList())
        .isEqualTo(lost.view().estate().accounts().values().toList());
    assertThat(view.estate().devices().values().toList())
        .isEqualTo(lost.view().estate().devices().values().toList());
    assertThat(view.estate().policy().roles()).isEqualTo(lost.view().estate().policy().roles());
    assertThat(view.marks().isRevokedForGood(Sample.KEY.subject())).isTrue();
    assertThat(locked())
        .as("the rename may have come with a new secret")
        .containsExactly(Subject.device("core-2"));
  }

  @ParameterizedTest
  @EnumSource
  void eachKindOfRecordIsAddedChangedAndRemovedAgain(RecordKind kind) {
    View backup = lost.view();
    for (String change :
        List.of(put(kind, 1), put(kind, 2), "{'remove': {'%s': ['n']}}".formatted(kind.plural()))) {
      apply(change);
      restored.jumpTo(backup);
      assertThat(replay()).noneMatch(it -> it.contains("could not be made"));

      assertThat(
              new Differences(
                      lost.view().estate(),
                      restored.view().estate(),
                      it -> it == kind ? Set.of("n") : Set.of())
                  .diff(List.of(), List.of())
                  .entries())
          .as(change)
          .allMatch(it -> it.fields().equals(List.of("secret")));
    }
  }

  @ParameterizedTest
  @EnumSource
  void andAfterAnOverrideItsLostChangeAllowsNothing(RecordKind kind) {
    apply(put(kind, 1));
    apply(
        switch (kind) {
          case PLATFORM ->
              "{'devices': [{'name': 'd', 'address': '198.51.100.9', 'platform': 'n', 'region': 'west', 'secret': 's'}]}";
          case UPSTREAM ->
              "{'devices': [{'name': 'd', 'address': '198.51.100.9', 'platform': 'ios', 'region': 'west', 'secret': 's', 'upstream': 'n'}]}";
          case ROLE ->
              "{'grants': [{'name': 'g', 'role': 'n', 'principal_groups': ['noc'], 'device_groups': ['*']}]}";
          case PRINCIPAL, DEVICE, GRANT -> longRole();
        });
    restored.jumpTo(lost.view());
    long basis = lost.index();
    apply(put(kind, 2));
    beginAnEra();

    assertThat(lostSince(basis)).anyMatch(it -> !it.marks().isEmpty() || !it.grants().isEmpty());
  }

  private static String put(RecordKind kind, int version) {
    String fields =
        switch (kind) {
          case PRINCIPAL -> "'kind': 'engineer', 'groups': ['g$']";
          case DEVICE ->
              "'address': '198.51.100.1', 'platform': 'ios', 'region': 'west', 'secret': 's', 'groups': ['g$']";
          case ROLE -> "'privilege': $, 'rules': []";
          case GRANT ->
              "'role': 'viewer', 'principal_groups': ['noc'], 'all_device_groups': ['core']"
                  + (version == 1 ? ", 'device_groups': ['leeds']" : "");
          case PLATFORM -> "'like': 'ios', 'lowest_privilege': $";
          case UPSTREAM -> "'servers': ['198.51.100.10$'], 'secret': 's'";
        };
    return "{'%s': [{'name': 'n', %s}]}"
        .formatted(kind.plural(), fields.replace("$", "" + version));
  }

  @Test
  void aRenameLeavesNoReplacedSecretUnlocked() {
    apply(
        "{'devices': [{'name': 'core-1', 'address': '192.0.2.0/30', 'platform': 'nxos', 'region': 'east', 'secret': 'sixteen-characters'}]}");
    apply(
        "{'devices': [{'name': 'core-2', 'address': '192.0.2.0/30', 'platform': 'nxos', 'region': 'east'}], 'remove': {'devices': ['core-1']}}");

    replay();

    assertThat(locked()).contains(Subject.device("core-2"));
  }

  @Test
  void locksAndRevokedKeysAreTakenButNoUnlock() {
    record("mark", "kind", "lock", "subject", ALICE.id(), "index", "3");
    record("mark", "kind", "unlock", "subject", ALICE.id(), "index", "4");
    record("mark", "kind", "revoke", "subject", Sample.KEY.subject().id(), "index", "5");

    assertThat(replay())
        .containsExactly("principal:alice stays locked, though the audit log has an unlock.");
    assertThat(restored.view().marks().lockOn(ALICE)).isPositive();
    assertThat(restored.view().marks().isRevokedForGood(Sample.KEY.subject())).isTrue();
  }

  @Test
  void soIsALockThatWasOnlyAskedForUnlessItWasRefusedOrItsAuthorLacksTheRight() {
    String admin = addAnAdmin();
    ask(ALICE, admin, "unanswered");
    ask(Subject.device("core-1"), admin, "refused");
    record(
        "change", "outcome", "conflict", "sign_in", admin, "request_id", "refused", "marks", "1");
    ask(Subject.principal("backup"), admin, "in-the-backup");
    record(
        "change",
        "outcome",
        "ok",
        "sign_in",
        admin,
        "request_id",
        "in-the-backup",
        "marks",
        "1",
        "index",
        "2");
    ask(Subject.principal("boss"), "sign_in:1:alice", "forbidden");

    assertThat(replay()).singleElement().asString().contains("principal:alice is locked");
    assertThat(locked()).containsExactly(ALICE);
  }

  /** The records of its outcome and its unlock are in a region that is cut off. */
  @KnownIssue
  @Test
  void butNotOneThatTheRestoredStateHadAndReleased() {
    ask(ALICE, addAnAdmin(), "answered-elsewhere");
    restored.step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, ALICE, 0))));
    restored.step(new Delta.Marked(List.of(new Mark(Mark.Kind.UNLOCK, ALICE, restored.index()))));

    replay();

    assertThat(locked()).isEmpty();
  }

  @Test
  void soIsALocalLockThatNoRegionHasAndNobodyLifted() {
    String admin = addAnAdmin();
    long lostLock = SURVIVING + 1;
    String lifted = Long.toString(SURVIVING + 2);
    record("local_lock", "subject", ALICE.id(), "sign_in", admin, "local_lock", "" + lostLock);
    record(
        "local_lock", "subject", "device:core-1", "sign_in", admin, "local_lock", "" + SURVIVING);
    record("local_lock", "subject", "principal:backup", "sign_in", admin, "local_lock", lifted);
    record(
        "mark",
        "kind",
        "revoke",
        "subject",
        "principal:backup",
        "index",
        "2",
        "local_lock",
        lifted);

    replay();

    assertThat(locked()).containsExactly(ALICE);
    assertThat(restored.view().marks().settledAt(lostLock)).isPositive();
  }

  private String addAnAdmin() {
    var boss = new Principal("boss", Principal.Kind.JOB, List.of(), true);
    restored.step(new Delta.Edited(List.of(new Edit.PutPrincipal(boss))));
    return "sign_in:1:boss";
  }

  private void ask(Subject locked, String signIn, String request) {
    record(
        "mark",
        "outcome",
        "asked",
        "kind",
        "lock",
        "subject",
        locked.id(),
        "sign_in",
        signIn,
        "request_id",
        request);
  }

  @Test
  void aPasswordThatWasReplacedSignsNobodyIn() {
    record("enrol", "outcome", "ok", "user", "alice", "index", "3");

    assertThat(replay()).singleElement().asString().contains("old ones");
    assertThat(restored.view().marks().lockOn(ALICE)).isPositive();
  }

  @Test
  void aRoleThatHasLostAPartAllowsNothing() {
    apply(longRole());
    lines.removeFirst();

    assertThat(replay()).anyMatch(note -> note.startsWith("Grant noc-views is removed"));
    assertThat(restored.view().estate().rights("alice", "core-1", Occasion.at(0))).isNull();
  }

  @Test
  void aVetoIsMadeAgain() {
    apply(VETO.formatted(""));

    assertThat(replay()).isEmpty();
    assertThat(
            restored
                .view()
                .estate()
                .rights("alice", "core-1", Occasion.at(0))
                .permits("show clock"))
        .isFalse();
  }

  @Test
  void aVetoThatCannotBeReadDeniesEveryCommandEvenUnderALaterGrant() {
    apply(VETO.formatted(""));
    lines.replaceAll(it -> it.replace("show clock", "("));
    apply(
        "{'grants': [{'name': 'later', 'role': 'viewer', 'principal_groups': ['noc'], 'device_groups': ['*']}]}");

    assertThat(replay()).anyMatch(note -> note.startsWith("Role and grant restored-"));
    apply("{'principals': [{'name': 'late', 'kind': 'engineer', 'groups': ['noc']}]}");
    restored.step(new Delta.Edited(lost.view().estate().accounts().get("late").edits()));
    assertThat(Stream.of("alice", "late"))
        .map(it -> restored.view().estate().rights(it, "core-1", Occasion.at(0)))
        .noneMatch(it -> it.permits("show clock") || it.permits("show version"));
  }

  @Test
  void aVetoThatAnOverrideLostIsAddedAgain() {
    long basis = lost.index();
    apply(VETO.formatted(""));
    List<LostVeto> vetoes = LostVeto.in(lost.view().estate(), _ -> true).toList();
    beginAnEra();

    assertThat(lostSince(basis)).flatMap(AuditedDenials::vetoes).isEqualTo(vetoes).hasSize(1);
  }

  @Test
  void soIsOneThatIsRemovedWithItsRolesPermits() {
    apply(VETO.formatted(", {'permit': 'ping .*'}"));
    List<LostVeto> vetoes = LostVeto.in(lost.view().estate(), _ -> true).toList();
    restored.jumpTo(lost.view());
    long basis = lost.index();
    apply("{'roles': [{'name': 'never', 'privilege': 0, 'rules': []}]}");
    beginAnEra();

    assertThat(lostSince(basis)).flatMap(AuditedDenials::grants).containsExactly("never");
    assertThat(lostSince(basis)).flatMap(AuditedDenials::vetoes).isEqualTo(vetoes).hasSize(1);
  }

  @Test
  void norDoesOneWhoseDenyWasMasked() {
    String role = lost.view().estate().policy().grants().get("noc-views").role();
    apply(
        "{'roles': [{'name': '%s', 'privilege': 1, 'rules': [{'deny': 'echo %s'}, {'permit': '.*'}]}]}"
            .formatted(role, "lk1." + "a".repeat(40) + "." + "b".repeat(43)));
    lines.replaceAll(Redaction::apply);

    assertThat(replay()).anyMatch(note -> note.startsWith("Grant noc-views is removed"));
  }

  @Test
  void aNewDeviceThatLacksItsSecretHoldsUpNoRemoval() {
    apply(
        "{'devices': [{'name': 'edge', 'address': '198.51.100.1', 'platform': 'ios', 'region': 'east', 'secret': 'sixteen-characters'}], 'remove': {'principals': ['alice']}}");

    assertThat(replay()).containsExactly("Apply device edge again, with its secret.");
    assertThat(restored.view().estate().accounts().get("alice")).isNull();
  }

  @Test
  void aChangeThatWasNotSavedIsNotMade() {
    apply("{'remove': {'principals': ['alice']}}");
    lines.removeLast();

    assertThat(replay()).isEmpty();
    assertThat(restored.view().estate().accounts().get("alice")).isNotNull();
  }

  @Test
  void aNewBoxDoesNotFallBackIntoItsNetwork() {
    apply(
        "{'devices': [{'name': 'box', 'address': '192.0.2.1', 'platform': 'ios', 'region': 'east', 'secret': 'sixteen-characters'}]}");

    replay();

    Estate estate = restored.view().estate();
    assertThat(estate.deviceAt(Prefix.parse("192.0.2.1")))
        .extracting(Device::name, Device::sealedSecrets)
        .containsExactly("box", estate.devices().get("core-1").sealedSecrets());
    assertThat(locked()).containsExactly(Subject.device("box"));
  }

  @Test
  void norDoesALockedOneLockItsWholeNetwork() {
    apply(
        "{'devices': [{'name': 'box', 'address': '192.0.2.1', 'platform': 'ios', 'region': 'east', 'secret': 'sixteen-characters'}]}");
    restored.jumpTo(lost.view());
    restored.step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, Subject.device("box"), 0))));
    lost.step(new Delta.Marked(List.of()));
    apply("{'remove': {'devices': ['box']}}");

    assertThat(replay()).anyMatch(it -> it.startsWith("device:box is locked"));
    assertThat(locked()).containsExactly(Subject.device("box"));
  }

  @Test
  void aDrainThatIsLostIsNamed() {
    record("drain", "outcome", "ok", "drained", "east", "index", "3");

    assertThat(replay()).singleElement().asString().startsWith("The drain of east is lost");
  }

  @Test
  void aCommitOfALevelIsMadeAgain() {
    var earlier = new Mirror();
    earlier.step(new Delta.Raised(Level.NEWEST - 1));
    restored.jumpTo(earlier.view());
    record("upgrade", "outcome", "ok", "level", "" + Level.NEWEST, "index", "2");

    replay();

    assertThat(restored.level()).isEqualTo(Level.NEWEST);
  }

  @Test
  void aDeviceSecretThatWasReplacedLetsNobodyIn() {
    apply(
        "{'devices': [{'name': 'core-1', 'address': '192.0.2.0/30', 'platform': 'nxos', 'region': 'east', 'secret': 'sixteen-characters'}]}");

    replay();

    assertThat(locked()).containsExactly(Subject.device("core-1"));
  }

  @Test
  void aRemovalIsMadeAgainThoughItsRecordSeemsFarTooOld() {
    apply("{'remove': {'principals': ['alice']}}");

    replay(Long.MAX_VALUE);

    assertThat(restored.view().estate().accounts().get("alice")).isNull();
  }

  @Test
  void aStateFromBeforeAnEarlierRestoreAddsWhatThatLostAndNothingElse() {
    View kept = lost.view();
    lost.step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, ALICE, 0))));
    beginAnEra();
    var added = new Principal("added-since", Principal.Kind.JOB, List.of(), false);
    restored.step(new Delta.Edited(List.of(new Edit.PutPrincipal(added))));
    var basis = new Basis(restored.view());

    assertThat(basis.addDenials(kept, restored, origins)).isEmpty();
    assertThat(basis.addDenials(lost.view(), restored, origins))
        .containsExactly("lock " + ALICE.id());
    assertThat(locked()).containsExactly(ALICE);
  }

  @Test
  void soDoItsAuditRecordsThoughTheyMakeNoEdit() {
    record("mark", "kind", "lock", "subject", "device:core-1", "index", "2");
    apply("{'remove': {'principals': ['alice']}}");
    beginAnEra();

    replay();

    assertThat(locked()).containsExactly(ALICE);
    assertThat(restored.view().estate().accounts().get("alice")).isNotNull();
  }

  @Test
  void aRunningDirectoryIsToldWhatTheLostChangesDenied() {
    long basis = lost.index();
    apply("{'remove': {'principals': ['alice'], 'grants': ['noc-views']}}");
    record("mark", "kind", "lock", "subject", "device:core-1", "index", "99");
    beginAnEra();
    record(
        "mark",
        "kind",
        "lock",
        "subject",
        "principal:backup",
        "index",
        "" + (restored.index() + 1));

    List<AuditedDenials> told = lostSince(basis);

    assertThat(told).flatMap(AuditedDenials::grants).containsExactly("noc-views");
    assertThat(told)
        .flatMap(AuditedDenials::marks)
        .map(Mark::subject)
        .containsExactly(ALICE, Subject.device("core-1"));
  }

  private List<AuditedDenials> lostSince(long basis) {
    return lostSince(basis, 0);
  }

  private List<AuditedDenials> lostSince(long basis, int tail) {
    var records = new LaterRecords(new Basis(restored.view()), 0);
    lines.forEach(records::add);
    var planner = new RecordedEdits(Sample.KEYRING, LAYOUT, "stand-in");
    return LostDenials.in(
        records,
        new UnreadAudit.Period(basis, 0, overriddenAtMs, new long[] {basis + tail}),
        restored.view(),
        planner,
        Set.of(SURVIVING));
  }

  @Test
  void anEnrolmentAtTheEndOfTheDiskIsLostUnlessTheDiskHasItsInvitation() {
    long basis = lost.index();
    long print = LostHistory.printOf(Digest.of(Invitation.requestOf("kept")), basis + 1);
    restored.jumpTo(restored.view().renumbered(Eras.firstIndexOf(7), basis, print));
    record("enrol", "invitation", "kept", "user", "alice", "index", "" + (basis + 1));
    assertThat(lockedSince(basis, 2)).isEmpty();

    record("enrol", "invitation", "lost", "user", "alice", "index", "" + (basis + 1));
    assertThat(lockedSince(basis, 2)).containsExactly(ALICE);

    record("upgrade", "level", "" + Level.NEWEST, "index", "" + (basis + 2));
    assertThat(lockedSince(basis, 2)).as("none was noted before the commit").isEmpty();
  }

  @Test
  void soIsALocalLockThatWasSavedThereUnlessItWasReleased() {
    long basis = lost.index();
    beginAnEra();
    record("mark", "kind", "lock", "subject", ALICE.id(), "index", "" + (basis + 1));
    assertThat(lockedSince(basis, 2)).containsExactly(ALICE);

    record("mark", "kind", "unlock", "subject", ALICE.id(), "index", "" + restored.index());
    assertThat(lockedSince(basis, 2)).isEmpty();
  }

  @Test
  void anOverrideTakesTheLocalLocksFromBeforeItThatNoRegionHas() {
    String admin = addAnAdmin();
    long basis = restored.index();
    beginAnEra();
    lockLocally(ALICE, admin, SURVIVING + 1);
    lockLocally(Subject.device("core-1"), admin, SURVIVING);

    assertThat(lockedSince(basis, 0)).containsExactly(ALICE);
    overriddenAtMs = 1;
    assertThat(lockedSince(basis, 0)).isEmpty();
  }

  @Test
  void aRestoreTakesOneOfAnyAge() {
    lockLocally(ALICE, addAnAdmin(), SURVIVING + 1);

    replay(Long.MAX_VALUE);

    assertThat(locked()).containsExactly(ALICE);
  }

  @Test
  void oneThatMayNeverHaveBeenTakenEndsWithAnyLaterUnlock() {
    String admin = addAnAdmin();
    String number = "" + (SURVIVING + 1);
    record(
        "local_lock", "subject", ALICE.id(), "sign_in", admin, "basis", "0", "local_lock", number);
    record("mark", "kind", "unlock", "subject", ALICE.id(), "index", "2");
    lines.add(lines.removeLast().replace("09:14", "09:15"));
    replay();
    assertThat(locked()).isEmpty();

    record(
        "local_lock", "subject", ALICE.id(), "sign_in", admin, "basis", "1", "local_lock", number);
    replay();
    assertThat(locked()).as("a retry was answered").containsExactly(ALICE);
  }

  @Test
  void unlessItsAuthorWasRevoked() {
    addAnAdmin();
    Subject key = Subject.key("boss", 7);
    Subject signIn = new SignIn("boss", 8, 0, 0, 0).subject();
    String other = new SignIn("boss", 9, 0, 0, 0).subject().id();
    String basis = "" + restored.index();
    restored.step(new Delta.Marked(List.of(Mark.revoke(key), Mark.revoke(signIn))));
    beginAnEra();
    record(
        "local_lock",
        "subject",
        ALICE.id(),
        "sign_in",
        other,
        "key",
        key.id(),
        "local_lock",
        "" + (SURVIVING + 2));
    lockLocally(Subject.principal("backup"), signIn.id(), SURVIVING + 1);
    record(
        "local_lock",
        "subject",
        "device:core-1",
        "sign_in",
        other,
        "basis",
        basis,
        "local_lock",
        "" + (SURVIVING + 3));

    View before = restored.view();

    replay();
    assertThat(locked()).containsExactly(Subject.device("core-1"));

    restored.jumpTo(before);
    restored.step(new Delta.Marked(List.of(Mark.revoke(Subject.principal("boss")))));
    replay();
    assertThat(locked()).isEmpty();
  }

  @Test
  void andPutsItOnTheBoxsNewName() {
    String admin = addAnAdmin();
    lost.jumpTo(restored.view());
    lockLocally(Subject.device("core-1"), admin, SURVIVING + 1);
    apply(
        "{'devices': [{'name': 'core-2', 'address': '192.0.2.0/30', 'platform': 'nxos', 'region': 'east'}], 'remove': {'devices': ['core-1']}}");
    restored.jumpTo(lost.view());

    assertThat(replay()).contains("device:core-2 is locked, because it was device:core-1.");
    assertThat(locked()).contains(Subject.device("core-2"));
  }

  @Test
  void butNotAgainOnceAnEarlierRestoreHasAndItWasReleased() {
    lockLocally(ALICE, addAnAdmin(), SURVIVING + 1);
    long nextDayMs = Instant.parse("2027-01-06T00:00:00Z").toEpochMilli();
    long first = Eras.firstIndexOf(FloorOverride.eraAfter(0, nextDayMs));
    restored.jumpTo(restored.view().renumbered(first, restored.index()));
    record("mark", "kind", "unlock", "subject", ALICE.id(), "index", "" + first);
    lines.add(lines.removeLast().replace("01-05", "01-06"));

    replay(Long.MAX_VALUE);

    assertThat(locked()).isEmpty();
  }

  private void lockLocally(Subject subject, String signIn, long number) {
    record("local_lock", "subject", subject.id(), "sign_in", signIn, "local_lock", "" + number);
  }

  private List<Subject> lockedSince(long basis, int tail) {
    return lostSince(basis, tail).stream()
        .flatMap(it -> it.marks().stream())
        .map(Mark::subject)
        .toList();
  }

  @Test
  void aLockInDoubtThatWasReleasedStaysSoAndALockedAuthorsLocalLockIsNotSaved() {
    String admin = addAnAdmin();
    ask(ALICE, admin, "unanswered");
    record("mark", "kind", "unlock", "subject", ALICE.id(), "index", "2");
    lines.add(lines.removeLast().replace("09:14", "09:15"));
    record(
        "local_lock",
        "subject",
        "device:core-1",
        "sign_in",
        admin,
        "local_lock",
        "" + (SURVIVING + 1));
    record("mark", "kind", "lock", "subject", "principal:boss", "index", "9");

    replay();

    assertThat(locked()).containsExactly(Subject.principal("boss"));
  }

  @Test
  void aLockThatTheyBringBackIsNamed() {
    record("mark", "kind", "lock", "subject", ALICE.id(), "index", "99");
    beginAnEra();

    assertThat(replay()).anyMatch(note -> note.startsWith(ALICE.id() + " is locked"));
  }

  @Test
  void aChangeThatAnOverrideKeptIsKnownByItsRequestAndNotByItsNumber() {
    record(
        "mark",
        "kind",
        "lock",
        "subject",
        ALICE.id(),
        "index",
        "99",
        "sign_in",
        "sign-in:1:root",
        "request_id",
        "kept");
    long print =
        LostHistory.printOf(Proposal.Origin.idOf(new SignIn("root", 1, 0, 0, 0), "kept"), 99);
    restored.jumpTo(restored.view().renumbered(Eras.firstIndexOf(7), restored.index(), print));
    assertThat(replay()).isEmpty();
    assertThat(locked()).isEmpty();

    record(
        "mark",
        "kind",
        "lock",
        "subject",
        ALICE.id(),
        "index",
        "99",
        "sign_in",
        "sign-in:1:root",
        "request_id",
        "lost");
    replay();
    assertThat(locked()).containsExactly(ALICE);
  }

  @Test
  void aRevocationStillKeepsAnOldPasswordOut() {
    record("mark", "kind", "revoke", "subject", ALICE.id(), "index", "9");

    replay();

    assertThat(restored.view().retirements().of(ALICE).isOpen()).isTrue();
  }

  @Test
  void aLeaversEmptyRecordIsReplayedWithItsRemoval() {
    var planner = new RecordedEdits(Sample.KEYRING, LAYOUT, "stand-in");
    String empty = "{'name': 'alice', 'kind': 'engineer', 'synced': {'by': 'backup', 'id': '7'}}";
    var record =
        new RecordedEdits.Recorded(RecordKind.PRINCIPAL, "alice", empty.replace('\'', '"'));

    List<Edit> handOver = planner.plan(List.of(record), restored.view());
    assertThat(handOver).as("one who is only handed to a sync stays").hasSize(1);
    Principal handed = ((Edit.PutPrincipal) handOver.getFirst()).principal();
    restored.step(
        new Delta.Edited(
            List.of(
                new Edit.PutPrincipal(
                    handed.with(List.of("noc"), handed.sso(), handed.synced())))));

    assertThat(planner.plan(List.of(record), restored.view()))
        .hasSize(2)
        .startsWith(new Edit.RemovePrincipal("alice"));
  }

  @Test
  void manyRenamesTakeAsFewStepsAsOne() {
    apply("{'devices': [%s]}".formatted(boxes("old")));
    restored.jumpTo(lost.view());
    View backup = lost.view();
    String old = IntStream.range(0, 100).mapToObj("'old-%d'"::formatted).collect(joining(","));
    apply("{'devices': [%s], 'remove': {'devices': [%s]}}".formatted(boxes("new"), old));

    replay();

    assertThat(locked()).hasSize(100);
    assertThat(restored.view().estate().devices().get("new-7").sealedSecrets())
        .isEqualTo(backup.estate().devices().get("old-7").sealedSecrets());
    assertThat(restored.index() - backup.index()).isEqualTo(3);
  }

  private static String boxes(String name) {
    return IntStream.range(0, 100)
        .mapToObj(
            it ->
                "{'name': '%s-%d', 'address': '10.9.0.%2$d', 'platform': 'ios', 'region': 'east', 'secret': 'a-secret-of-this-box'}"
                    .formatted(name, it))
        .collect(joining(","));
  }

  private void beginAnEra() {
    restored.jumpTo(restored.view().renumbered(Eras.firstIndexOf(7), restored.index()));
  }

  private List<Subject> locked() {
    return restored.view().marks().locks().map(Marks.Lock::subject).toList();
  }

  private static String longRole() {
    return IntStream.range(0, 200)
        .mapToObj(rule -> "{'permit': 'show %s %d'}".formatted("x".repeat(100), rule))
        .collect(joining(",", "{'roles': [{'name': 'viewer', 'privilege': 1, 'rules': [", "]}]}"));
  }

  private void apply(String json) {
    var request =
        Json.bind(JsonMapper.shared().readTree(json.replace('\'', '"')), ChangesRequest.class);
    var specs = new Specs(Sample.KEYRING, LAYOUT, 1, Level.NEWEST);
    var plan = new ChangePlan(request, lost.view().estate(), specs, LocalDate.EPOCH);
    String basis = Long.toString(lost.index());
    plan.auditRecords()
        .forEachRemaining(
            fields ->
                record(
                    "edit",
                    Stream.concat(fields.stream(), Stream.of("request_id", basis, "basis", basis))
                        .toArray(String[]::new)));
    lost.step(new Delta.Edited(plan.edits()));
    record("change", "request_id", basis, "edits", "1", "index", Long.toString(lost.index()));
  }

  private void record(String event, String... fields) {
    var all = new LinkedHashMap<String, Object>();
    all.put("v", 1);
    all.put("time", "2027-01-05T09:14:03.512Z");
    all.put("server", "west-server-0");
    all.put("event", event);
    for (int i = 0; i < fields.length; i += 2) {
      all.put(fields[i], fields[i + 1]);
    }
    all.put("run", "a");
    all.put("seq", Integer.toString(lines.size() + 1));
    lines.add(new String(JsonMapper.shared().writeValueAsBytes(all), UTF_8));
  }

  private List<String> replay() {
    return replay(0);
  }

  private List<String> replay(long sinceMs) {
    var records = new LaterRecords(new Basis(restored.view()), sinceMs);
    assertThat(lines).allMatch(records::add);
    var replay =
        new Replay(restored, origins, new RecordedEdits(Sample.KEYRING, LAYOUT, "stand-in"));
    replay.run(records);
    replay.saveLocalLocks(records, Set.of(SURVIVING));
    return replay.notes();
  }
}
