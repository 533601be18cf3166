package latchkey.simulation;

import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.directory.LockOrigins;
import latchkey.directory.NoticedDenials;
import latchkey.feed.Delta;
import latchkey.feed.Knowledge;
import latchkey.feed.Mirror;
import latchkey.feed.Notices;
import latchkey.feed.Page;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Enrolment;
import latchkey.model.estate.Estate;
import latchkey.model.estate.LostVeto;
import latchkey.model.estate.Principal;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;
import latchkey.testing.KnownIssue;
import latchkey.wire.Level;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What outlines tell a mirror, beside what the deltas do. */
class OutlinesTest {
  private static final int PEOPLE = 150;
  private static final int DEVICES = 150;

  private final Mirror directory = new Mirror();
  private final Notices notices = Notices.of(directory);
  private final Mirror behind = new Mirror();
  private final List<SignIn> revoked = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);

  @BeforeEach
  void populate() {
    directory.step(new Delta.Raised(Level.NEWEST));
    directory.step(new Delta.Edited(Population.edits()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void theyPermitNothingThatTheDeltasForbid(long seed) {
    random = new SplittableRandom(seed);
    edit(Stream.of(new Edit.RemoveGrant(Population.GRANT.name())));
    edit(IntStream.range(0, 4).mapToObj(this::role));
    IntStream.range(0, 30).forEach(_ -> changeSomething());
    behind.jumpTo(directory.view());
    int permits = 0;

    for (int step = 0; step < 40; step++) {
      IntStream.range(0, 1 + random.nextInt(4)).forEach(_ -> changeSomething());
      if (random.nextInt(15) == 0) {
        behind.accept(notices.after(behind.known(), behind.knownChain(), true));
        changeSomething();
      }
      permits += assertNoWrongPermit(outlined());
    }

    assertThat(permits).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void theyLeaveOutNoVeto(long seed) {
    random = new SplittableRandom(seed);
    edit(IntStream.range(0, 4).mapToObj(this::role));
    edit(
        Stream.of(
            new Edit.PutRole(new Role("all", 1, List.of(new Role.Rule(true, ".*")))),
            new Edit.PutRole(new Role("never", 0, List.of(Role.Rule.veto("reload")))),
            new Edit.PutGrant(new Grant("all", List.of("*"), List.of("*"), "all"))));
    int vetoed = 0;

    for (int step = 0; step < 40; step++) {
      behind.jumpTo(directory.view());
      IntStream.range(0, 1 + random.nextInt(4)).forEach(_ -> changeSomething());
      List<String> people = random.nextBoolean() ? group() : List.of("*");
      edit(Stream.of(new Edit.PutGrant(new Grant("never-" + step % 3, people, group(), "never"))));
      changeSomething();
      Knowledge known = outlined();
      for (int pair = 0; pair < 2000; pair++) {
        String user = "person-" + random.nextInt(PEOPLE);
        String device = "device-" + random.nextInt(DEVICES);
        Rights truth = directory.view().estate().rights(user, device, Occasion.at(0));
        Rights told = known.estate().rights(user, device, Occasion.at(0));
        if (truth != null && !truth.permits("reload") && told != null) {
          vetoed++;
          assertThat(
                  !told.permits("reload")
                      || known.doubts(user, device)
                      || known.outlook().moves(device, known.view().index()))
              .as("%s on %s at step %d", user, device, step)
              .isTrue();
        }
      }
    }

    assertThat(vetoed).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVetoHoldsForThoseWhoseJoiningWasLeftOutAsAGift(boolean joinFirst) {
    edit(
        IntStream.range(0, 1000)
            .mapToObj(n -> new Edit.PutDevice(device(n, WEST).withGroups(List.of()))));
    edit(
        Stream.of(
            person(0), new Edit.PutRole(new Role("never", 0, List.of(Role.Rule.veto("reload"))))));
    behind.jumpTo(directory.view());
    Stream<Edit> joining =
        IntStream.range(0, 1000)
            .mapToObj(n -> new Edit.PutDevice(device(n, WEST).withGroups(List.of("core"))));
    Stream<Edit> veto =
        Stream.of(new Edit.PutGrant(new Grant("never", List.of("*"), List.of("core"), "never")));

    edit(joinFirst ? joining : veto);
    edit(joinFirst ? veto : joining);

    Knowledge known = outlined();
    assertThat(known.estate().devices().get("device-0").groups()).isEmpty();
    assertThat(known.doubts("person-0", "device-0")).isTrue();
  }

  @Test
  void anImportOfDevicesPeopleAndGrantsHasAnEmptyOne() {
    behind.jumpTo(directory.view());

    edit(
        IntStream.range(0, 5000)
            .boxed()
            .flatMap(
                n ->
                    Stream.of(
                        new Edit.PutDevice(device(n, EAST)),
                        person(n),
                        new Edit.PutGrant(
                            new Grant("grant-" + n, group(), group(), Population.GRANT.role())))));

    Page.Outlined outline = notices.outlineAfter(behind.index(), Level.NEWEST);
    assertThat(outline.reach()).isEqualTo(directory.index());
    assertThat(outline.deflated()).hasSizeLessThan(20);
  }

  @Test
  void aGrantThatIsRenamedInAnImportStillGivesItsRole() {
    Grant old = Population.GRANT;
    var renamed = new Grant("renamed", old.principalGroups(), old.deviceGroups(), old.role());
    behind.jumpTo(directory.view());

    edit(
        Stream.concat(
            IntStream.range(PEOPLE, 1000).mapToObj(this::person),
            Stream.of(new Edit.RemoveGrant(old.name()), new Edit.PutGrant(renamed))));

    assertThat(outlined().estate().policy().grants()).containsOnlyKeys("renamed");
  }

  @Test
  void otherNewGrantsBesideItAreLeftOut() {
    Grant old = Population.GRANT;
    var renamed = new Grant("renamed", old.principalGroups(), old.deviceGroups(), old.role());
    edit(IntStream.range(0, 4).mapToObj(this::role));
    behind.jumpTo(directory.view());

    edit(
        Stream.concat(
            IntStream.range(0, 2500).mapToObj(this::grant),
            Stream.of(new Edit.RemoveGrant(old.name()), new Edit.PutGrant(renamed))));

    assertThat(outlined().estate().policy().grants()).containsOnlyKeys("renamed");
  }

  @KnownIssue
  @Test
  void aTerseOneKeepsARenamedGrantToo() {
    Grant old = Population.GRANT;
    var renamed = new Grant("renamed", old.principalGroups(), old.deviceGroups(), old.role());
    behind.jumpTo(directory.view());
    edit(
        Stream.concat(
            IntStream.range(PEOPLE, 1000).mapToObj(this::person),
            Stream.of(new Edit.RemoveGrant(old.name()), new Edit.PutGrant(renamed))));

    behind.accept(notices.outlineAfter(behind.index(), Level.NEWEST, true));

    assertThat(behind.knowledge(LocalLocks.NONE).estate().policy().grants()).containsKey("renamed");
  }

  @Test
  void aTerseOneDoubtsNoOwnerOfAFewMarks() {
    behind.jumpTo(directory.view());
    revokeSignIns(5);

    behind.accept(notices.outlineAfter(behind.index(), Level.NEWEST, true));

    assertThat(behind.outlook().marks().against(revoked.getLast())).isNotNull();
    assertThat(behind.outlook().principalsInDoubt(behind.index())).isEmpty();
  }

  @Test
  void aChangeTooLargeForANoticeHasOneToo() {
    List<Device> fleet = IntStream.range(0, 100_001).mapToObj(n -> device(n, EAST)).toList();
    edit(fleet.stream().map(Edit.PutDevice::new));
    behind.jumpTo(directory.view());

    edit(fleet.stream().map(it -> new Edit.RemoveDevice(it.name())));

    assertThat(notices.after(behind.known(), behind.knownChain(), true).notices()).isEmpty();
    assertThat(outlined().doubts(Population.BACKUP, "device-7")).isTrue();
    assertThat(outlined().doubts(Population.BACKUP, Population.ROUTER.name())).isFalse();
  }

  @Test
  void aRestoreRetiresThePlainNamesOfThePrincipalsInDoubt() {
    behind.jumpTo(directory.view());
    revokeSignIns(4000);

    Mirror restored = copyOf(outlined());

    assertThat(
            new NoticedDenials(restored.knowledge(LocalLocks.NONE))
                .addTo(restored, restored.index(), new LockOrigins()))
        .hasSize(10)
        .contains("retire the plain names of principal:person-0");
  }

  /** Both the new member of the group and the grant are among too many gifts to be told. */
  @Test
  void andKeepsAVetoWhoseGrantAndMembersAnOutlineLeftOut() {
    Function<List<String>, Stream<Edit>> everybodyIn =
        groups ->
            IntStream.range(0, 2000)
                .mapToObj(n -> new Principal("person-" + n, Principal.Kind.JOB, groups, false))
                .map(Edit.PutPrincipal::new);
    edit(everybodyIn.apply(List.of()));
    edit(IntStream.range(0, 4).mapToObj(this::role));
    behind.jumpTo(directory.view());
    edit(everybodyIn.apply(List.of("limited")));
    var limit = new Grant("limit", List.of("limited"), List.of("*"), "role-0");
    edit(
        Stream.concat(
            IntStream.range(0, 2000).mapToObj(this::grant), Stream.of(new Edit.PutGrant(limit))));
    edit(Stream.of(new Edit.PutRole(new Role("role-0", 0, List.of(Role.Rule.veto("reload"))))));

    Mirror restored = copyOf(outlined());
    new NoticedDenials(restored.knowledge(LocalLocks.NONE))
        .addTo(restored, restored.index(), new LockOrigins());

    assertThat(restored.view().marks().lockOn(Subject.principal("person-7"))).isNotZero();
    assertThat(LostVeto.in(restored.view().estate(), _ -> true))
        .containsAll(LostVeto.in(directory.view().estate(), "limit"::equals).toList())
        .isNotEmpty();
  }

  @Test
  void andLocksAnEngineerWhosePasswordWasReplaced() {
    behind.jumpTo(directory.view());
    Enrolment old =
        directory.view().estate().accounts().get(Population.ALICE).enrolment().orElseThrow();
    var next =
        new Enrolment(old.passwordHash(), old.sealedCodeSecret(), old.version() + 1, old.inviter());
    edit(Stream.of(new Edit.PutEnrolment(Population.ALICE, next), person(1), enrolment(1)));

    Mirror restored = copyOf(outlined());

    assertThat(
            new NoticedDenials(restored.knowledge(LocalLocks.NONE))
                .addTo(restored, restored.index(), new LockOrigins()))
        .containsExactly("lock principal:" + Population.ALICE);
  }

  @Test
  void oneWitnessesOutlineGivesWayToAnothersNoticesInARestore() {
    behind.jumpTo(directory.view());
    revokeSignIns(4000);
    Mirror restored = copyOf(outlined());

    restored.accept(notices.after(behind.known(), behind.knownChain(), true));

    assertThat(restored.outlook().marks().against(revoked.getLast())).isNotNull();
    assertThat(restored.outlook().principalsInDoubt(restored.index())).isEmpty();
  }

  /** As a backup or a witness gives it to a restore. */
  private static Mirror copyOf(Knowledge known) {
    var copy = new Mirror();
    copy.jumpTo(known.view());
    known.outlook().pagesAfter(copy.index()).forEach(copy::accept);
    return copy;
  }

  private Knowledge outlined() {
    behind.accept(notices.outlineAfter(behind.outlined(), Level.NEWEST));
    assertThat(behind.outlined()).isEqualTo(directory.index());
    return behind.knowledge(LocalLocks.NONE);
  }

  /** Gives how many pairs it still serves. */
  private int assertNoWrongPermit(Knowledge known) {
    assertThat(revoked).allMatch(it -> known.markOn(it) != null);
    Estate truth = directory.view().estate();
    int permits = 0;
    for (int pair = 0; pair < 2000; pair++) {
      String user = "person-" + random.nextInt(PEOPLE);
      String device = "device-" + random.nextInt(DEVICES);
      int privilege = known.estate().privilege(user, device, Occasion.at(0));
      if (privilege >= 0
          && !known.doubts(user, device)
          && !known.outlook().moves(device, known.view().index())) {
        assertThat(privilege).isLessThanOrEqualTo(truth.privilege(user, device, Occasion.at(0)));
        permits++;
      }
    }
    return permits;
  }

  private void changeSomething() {
    int count = random.nextInt(4) == 0 ? PEOPLE : 1;
    IntStream some = count == 1 ? IntStream.of(random.nextInt(PEOPLE)) : IntStream.range(0, count);
    int one = random.nextInt(PEOPLE);
    try {
      switch (random.nextInt(9)) {
        case 0, 1 -> edit(some.mapToObj(n -> new Edit.PutDevice(device(n, WEST))));
        case 2, 3 -> edit(some.mapToObj(this::person));
        case 4 -> edit(some.mapToObj(this::grant));
        case 5 -> edit(Stream.of(role(one % 4), new Edit.RemoveGrant("grant-" + one)));
        case 6 ->
            edit(
                Stream.of(
                    new Edit.RemovePrincipal("person-" + one),
                    new Edit.RemoveDevice("device-" + one)));
        case 7 -> edit(some.mapToObj(this::enrolment));
        default -> revokeSignIns(count * 2);
      }
    } catch (Refused _) {
      // The directory publishes no change that does not fit.
    }
  }

  private void revokeSignIns(int count) {
    List<SignIn> signIns =
        Stream.generate(() -> "person-" + random.nextInt(10))
            .limit(count)
            .map(it -> new SignIn(it, random.nextLong(), 0, directory.index(), Long.MAX_VALUE))
            .toList();
    List<Subject> subjects = signIns.stream().map(SignIn::subject).toList();
    directory.step(new Delta.Marked(subjects.stream().map(Mark::revoke).toList()));
    revoked.addAll(signIns);
  }

  private void edit(Stream<? extends Edit> edits) {
    directory.step(new Delta.Edited(edits.<Edit>map(it -> it).toList()));
  }

  private Device device(int number, Region region) {
    return Population.device(
            "device-" + number, Prefix.ofIpv4((11 << 24) + number), region, Platform.EOS)
        .withGroups(group());
  }

  /** Identities pass from one to another. */
  private Edit person(int number) {
    Optional<SsoIdentity> sso =
        Optional.of(new SsoIdentity("https://issuer.example", "id-" + random.nextInt(3)))
            .filter(_ -> number < PEOPLE && random.nextInt(PEOPLE) < 2);
    return new Edit.PutPrincipal(
        new Principal("person-" + number, Principal.Kind.ENGINEER, List.of(), false)
            .with(group(), sso, Optional.empty()));
  }

  private Edit enrolment(int number) {
    var enrolment = directory.view().estate().accounts().get(Population.ALICE).enrolment();
    return new Edit.PutEnrolment("person-" + number, enrolment.orElseThrow());
  }

  private Edit role(int number) {
    return new Edit.PutRole(new Role("role-" + number, random.nextInt(16), List.of()));
  }

  private Edit grant(int number) {
    return new Edit.PutGrant(
        new Grant("grant-" + number, group(), group(), "role-" + random.nextInt(4)));
  }

  private List<String> group() {
    return List.of("group-" + random.nextInt(12));
  }
}
