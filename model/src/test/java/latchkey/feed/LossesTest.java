package latchkey.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Conditions;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.wire.Bytes;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that knows only the losses of some deltas permits nothing that they forbid (P6). */
class LossesTest {
  private static final int SEEDS = 1500;
  private static final long DUE_MS = 1000;
  private static final List<String> PRINCIPALS = List.of("ann", "bob", "cy");
  private static final List<String> DEVICES = List.of("d0", "d1", "d2", "d3");
  private static final List<String> GROUPS = List.of("g0", "g1", "g2");
  private static final List<String> ROLES = List.of("r0", "r1");
  private static final List<String> COMMANDS = List.of("show clock", "ping x", "reload");
  private static final List<Prefix> BOXES =
      Stream.of("10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.1.1").map(Prefix::parse).toList();
  private static final List<Prefix> ADDRESSES =
      Stream.concat(BOXES.stream(), Stream.of("10.0.0.0/24", "10.0.0.0/16").map(Prefix::parse))
          .toList();

  private SplittableRandom random = new SplittableRandom(0);
  private Mirror witness;
  private RecentLosses recent;
  private int served;
  private int taken;

  LossesTest() {
    begin();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whateverTheChangesTakeAwayIsInDoubtOrLeftToTheShard(boolean byAnImage) {
    for (int seed = 0; seed < SEEDS; seed++) {
      random = new SplittableRandom(seed);
      begin();
      IntStream.range(0, 30).forEach(_ -> tryStep(new Delta.Edited(List.of(anyEdit()))));
      tryStep(new Delta.Marked(List.of(anyMark())));
      View old = witness.view();

      IntStream.range(0, 1 + random.nextInt(3)).forEach(_ -> takeAnyChange());
      if (byAnImage && witness.index() > old.index()) {
        takeAsAnImageAfter(old);
      }

      for (String principal : PRINCIPALS) {
        for (Prefix box : BOXES) {
          check("seed " + seed + ", " + principal + " on " + box, old, principal, box);
        }
      }
    }
    assertThat(taken).as("cases that lost something").isGreaterThan(SEEDS / 2);
    assertThat(served).as("cases that were served without a wait").isGreaterThan(SEEDS);
  }

  @Test
  void anImportWithItsOwnGrantAndAWiderOneTakesNothing() {
    View old = withAnOperator();
    step(new Delta.Staged(7, List.of(new Edit.PutDevice(device("d1", BOXES.get(1), "g1")))));
    step(new Delta.Staged(7, List.of(grant("more", "g0", "g2"), grant("ops", "g0", "g0", "g1"))));
    step(new Delta.SwitchedOn(7));

    assertThat(recent.after(old.index(), old.chain()).orElseThrow().keys()).isEmpty();
    assertThat(known(old, DUE_MS).isOverdue()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void toJoinAGroupThatIsUnderAVetoIsALoss(boolean byTheDevice) {
    withAnOperator();
    List<String> vetoed = List.of("g1");
    List<String> all = List.of("*");
    var never = new Role("never", 0, List.of(Role.Rule.veto("reload")));
    var grant = new Grant("never", byTheDevice ? all : vetoed, byTheDevice ? vetoed : all, "never");
    step(new Delta.Edited(List.of(new Edit.PutRole(never), new Edit.PutGrant(grant))));
    View old = witness.view();
    List<String> both = List.of("g0", "g1");

    step(
        new Delta.Edited(
            List.of(
                byTheDevice
                    ? new Edit.PutDevice(old.estate().devices().get("d0").withGroups(both))
                    : new Edit.PutPrincipal(
                        new Principal("ann", Principal.Kind.JOB, both, false)))));

    assertThat(known(old, DUE_MS).doubts("ann", "d0")).isTrue();
  }

  @Test
  void resealingTakesNothing() {
    View old = withAnOperator();
    List<Bytes> sealed = old.estate().devices().get("d0").sealedSecrets();

    step(new Delta.Edited(List.of(new Edit.ResealDevice("d0", sealed, List.of(secret(9))))));

    assertThat(witness.view().estate().devices().get("d0").sealedSecrets()).isNotEqualTo(sealed);
    assertThat(known(old, DUE_MS).doubts("ann", "d0")).isFalse();
  }

  @Test
  void aMarkCountsAtOnceAndALostRightOnlyOnceItIsDue() {
    View old = withAnOperator();

    step(new Delta.Marked(List.of(Mark.revoke(new Subject(Subject.Kind.TOKEN, "ann", "d0", 1)))));
    step(new Delta.Edited(List.of(new Edit.RemoveGrant("ops"))));

    assertThat(known(old, DUE_MS - 1).indexFor("ann", "d0")).isGreaterThan(old.index());
    assertThat(known(old, DUE_MS - 1).doubts("ann", "d0")).isFalse();
    assertThat(known(old, DUE_MS).doubts("ann", "d0")).isTrue();
    assertThat(known(witness.view(), DUE_MS).doubts("ann", "d0")).isFalse();
  }

  @Test
  void nothingIsToldAcrossADeltaThatMayBearOnEverybody() {
    View old = withAnOperator();

    step(new Delta.Closed(List.of(), true, old.index()));
    View closed = witness.view();
    step(new Delta.Marked(List.of(Mark.revoke(Subject.principal("ann")))));

    assertThat(recent.after(old.index(), old.chain())).isEmpty();
    assertThat(recent.after(closed.index(), closed.chain())).isPresent();
  }

  @Test
  void nothingIsToldToAServerWithAnotherHistory() {
    View old = withAnOperator();
    assertThat(recent.after(old.index(), old.chain() + 2)).isEmpty();

    step(new Delta.Marked(List.of(Mark.revoke(Subject.principal("ann")))));

    assertThat(recent.after(old.index(), old.chain())).isPresent();
    assertThat(recent.after(old.index(), old.chain() + 2)).isEmpty();
  }

  @Test
  void keysAreTheSameInEveryRelease() {
    assertThat(
            List.of(
                LossKeys.Kind.LOGINS_OF_PRINCIPAL.key("ann"),
                LossKeys.Kind.LOCKED_DEVICE.key("d0"),
                LossKeys.rights(LossKeys.group("g0"), LossKeys.named("d0"))))
        .containsExactly(304770319, 1632765092, 52504789);
  }

  private void check(String what, View old, String principal, Prefix box) {
    View now = witness.view();
    Knowledge known = known(old, DUE_MS);
    var signIn = new SignIn(principal, 1, 0, old.index(), Long.MAX_VALUE);
    if (now.againstUse(signIn, 0) != null) {
      assertThat(known.againstUse(signIn, 0)).as(what).isNotNull();
    }
    Device device = old.estate().deviceAt(box);
    Rights rights = device == null ? null : old.estate().rights(principal, device.name(), at());
    if (rights == null) {
      return;
    }
    String name = device.name();
    if (known.doubts(principal, name)) {
      taken++;
      return;
    }
    served++;
    Device present = now.estate().deviceAt(box);
    assertThat(present).as(what).isNotNull();
    assertThat(present.withGroups(device.groups()).withSecrets(device.sealedSecrets()))
        .as(what)
        .isEqualTo(device);
    assertThat(present.sealedSecrets()).as(what).containsAll(device.sealedSecrets());
    Rights left = now.estate().rights(principal, name, at());
    assertThat(left).as(what).isNotNull();
    assertThat(left.privilege()).as(what).isGreaterThanOrEqualTo(rights.privilege());
    assertThat(COMMANDS.stream().filter(rights::permits)).as(what).allMatch(left::permits);
    if (new Knowledge(LocalLocks.NONE, Outlook.NONE, now).lockOn(principal, name) != null) {
      assertThat(known.lockOn(principal, name)).as(what).isNotNull();
    }
    var token = new Minted(signIn, name, 1, old.index());
    if (now.marks().against(token) != old.marks().against(token)
        || !now.names()
            .standingName(principal, name)
            .equals(old.names().standingName(principal, name))) {
      assertThat(known.indexFor(principal, name)).as(what).isGreaterThan(old.index());
    }
  }

  private static Occasion at() {
    return Occasion.at(0);
  }

  private Knowledge known(View view, long nowMs) {
    Losses losses = recent.after(view.index(), view.chain()).orElseThrow();
    Unbuilt unbuilt = Unbuilt.NONE.with(losses, DUE_MS, view);
    return new Knowledge(LocalLocks.NONE, unbuilt.asOf(nowMs), Outlook.NONE, view);
  }

  private void begin() {
    witness = new Mirror();
    recent = RecentLosses.of(witness);
    step(new Delta.Raised(Level.NEWEST));
  }

  private void takeAsAnImageAfter(View old) {
    var image = new Image(witness.view());
    witness = new Mirror();
    witness.jumpTo(old);
    recent = RecentLosses.of(witness);
    image.allParts().forEach(witness::accept);
  }

  private View withAnOperator() {
    step(
        new Delta.Edited(
            List.of(
                new Edit.PutPrincipal(
                    new Principal("ann", Principal.Kind.JOB, List.of("g0"), false)),
                new Edit.PutDevice(device("d0", BOXES.getFirst(), "g0")),
                new Edit.PutRole(new Role("r0", 1, List.of(new Role.Rule(true, ".*")))),
                grant("ops", "g0", "g0"))));
    return witness.view();
  }

  private void step(Delta delta) {
    witness.accept(Sample.page(witness.index() + 1, delta));
  }

  private void tryStep(Delta delta) {
    try {
      step(delta);
    } catch (Refused _) {
      // The directory would publish no such delta.
    }
  }

  private void takeAnyChange() {
    switch (random.nextInt(3)) {
      case 0 -> tryStep(new Delta.Marked(List.of(anyMark())));
      case 1 -> tryStep(new Delta.Edited(List.of(anyEdit(), anyEdit())));
      default -> {
        long bulk = witness.index();
        step(new Delta.Staged(bulk, List.of(anyEdit())));
        tryStep(new Delta.SwitchedOn(bulk));
      }
    }
  }

  private Mark anyMark() {
    String principal = one(PRINCIPALS);
    Mark.Kind kind = random.nextBoolean() ? Mark.Kind.LOCK : Mark.Kind.REVOKE;
    return switch (random.nextInt(4)) {
      case 0 -> new Mark(kind, Subject.principal(principal), 0);
      case 1 -> new Mark(kind, Subject.device(one(DEVICES)), 0);
      case 2 -> Mark.revoke(new Subject(Subject.Kind.SIGN_IN, principal, "", 1));
      default -> Mark.revoke(new Subject(Subject.Kind.TOKEN, principal, one(DEVICES), 1));
    };
  }

  private Edit anyEdit() {
    return switch (random.nextInt(16)) {
      case 0 -> new Edit.RemovePrincipal(one(PRINCIPALS));
      case 1 -> new Edit.RemoveDevice(one(DEVICES));
      case 2 -> new Edit.RemoveGrant(one(GROUPS));
      case 3, 4, 5 ->
          new Edit.PutPrincipal(
              new Principal(one(PRINCIPALS), Principal.Kind.JOB, some(GROUPS), false));
      case 6, 7, 8, 9 -> new Edit.PutDevice(anyDevice());
      case 10, 11 ->
          new Edit.PutRole(
              new Role(
                  one(ROLES), random.nextInt(2), COMMANDS.stream().map(this::anyRule).toList()));
      default -> new Edit.PutGrant(anyGrant());
    };
  }

  private Role.Rule anyRule(String command) {
    return random.nextInt(10) == 0
        ? Role.Rule.veto(command)
        : new Role.Rule(random.nextBoolean(), command);
  }

  /** Often only one thing about a record changes, which is where an exception could go wrong. */
  private Device anyDevice() {
    String name = one(DEVICES);
    Device old = witness.view().estate().devices().get(name);
    if (old == null || random.nextInt(3) == 0) {
      return device(name, one(ADDRESSES), one(GROUPS));
    }
    return random.nextBoolean()
        ? old.withGroups(some(GROUPS))
        : old.withSecrets(random.ints(2, 0, 3).distinct().mapToObj(LossesTest::secret).toList());
  }

  private Grant anyGrant() {
    String name = one(GROUPS);
    Grant old = witness.view().estate().policy().grants().get(name);
    Supplier<Boolean> keeps = () -> old != null && random.nextInt(4) > 0;
    List<String> groups = Stream.concat(GROUPS.stream(), Stream.of("*")).toList();
    return new Grant(
        name,
        keeps.get() ? old.principalGroups() : some(groups),
        keeps.get() ? old.deviceGroups() : some(groups),
        keeps.get() ? old.role() : one(ROLES),
        keeps.get() ? old.principals() : some(PRINCIPALS),
        keeps.get() ? old.devices() : some(DEVICES),
        keeps.get() ? old.allDeviceGroups() : random.nextInt(4) == 0 ? some(GROUPS) : List.of(),
        Conditions.NONE,
        Optional.empty(),
        Optional.empty());
  }

  private static Edit grant(String name, String principals, String... devices) {
    return new Edit.PutGrant(new Grant(name, List.of(principals), List.of(devices), "r0"));
  }

  private static Device device(String name, Prefix address, String group) {
    return new Device(
        name, address, Platform.IOS, "west", List.of(group), List.of(secret(0)), true, 0, false);
  }

  private static Bytes secret(int number) {
    return new Bytes(new byte[] {(byte) number});
  }

  private <T> T one(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private List<String> some(List<String> all) {
    var some = new ArrayList<>(all);
    some.removeIf(_ -> random.nextInt(3) > 0);
    return some;
  }
}
