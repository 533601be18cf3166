package latchkey.model.policy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.Platforms;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code deny_always} holds whatever else its user may do. */
class VetoesTest {
  private static final Role.Rule ALL = new Role.Rule(true, ".*");
  private static final Role FULL = new Role("full", 7, List.of(ALL));
  private static final Role NEVER =
      new Role(
          "never",
          15,
          List.of(Role.Rule.veto("reload( .*)?"), Role.Rule.veto("show .*\\| include secret")));

  @ParameterizedTest
  @ValueSource(
      strings = {"reload", "do RELOAD in 5", "show clock ; reload", "show run | inc secret"})
  void noOtherRolePermitsIt(String command) {
    assertThat(requireNonNull(rights(FULL)).permits(command)).isTrue();

    Rights both = requireNonNull(rights(FULL, NEVER));

    assertThat(both.permits(command)).isFalse();
    assertThat(both.explain(command).role()).isEqualTo("never");
    assertThat(both.permits("show clock")).isTrue();
  }

  @Test
  void aRoleOfVetoesAloneGivesNothing() {
    assertThat(rights(NEVER)).isNull();
    assertThat(requireNonNull(rights(FULL, NEVER)).privilege()).isEqualTo(7);
  }

  @Test
  void itHoldsAfterAPermitOfItsOwnRole() {
    var role = new Role("most", 1, List.of(ALL, Role.Rule.veto("reload")));

    assertThat(requireNonNull(rights(role)).explain("reload"))
        .isEqualTo(new Rights.Ruling(false, "most", 1, "reload"));
  }

  @Test
  void aDeviceThatJudgesByItselfGetsThemBeforeEachRole() {
    assertThat(requireNonNull(rights(FULL, NEVER)).rolesUnderVetoes())
        .singleElement()
        .extracting(Role::rules)
        .isEqualTo(
            List.of(
                new Role.Rule(false, "reload( .*)?"),
                new Role.Rule(false, "show .*\\| include secret"),
                ALL));
  }

  @Test
  void aVerbatimRoleSeesTheLineAsItWasSent() {
    var rules = List.of(new Role.Rule(false, ".*secret.*"), new Role.Rule(true, "show vrf RED.*"));
    Rights exact = requireNonNull(rights(new Role("old", 1, rules, List.of(), true)));

    assertThat(exact.permits("show  vrf RED | redirect x <cr>")).isTrue();
    assertThat(List.of("show vrf red", "do show vrf RED", "show vrf RED | include secret", ""))
        .noneMatch(exact::permits);
  }

  @Test
  void aRoleOfVetoesAloneBindsInAnEmergencyToo() {
    Rights rights = requireNonNull(rights(Occasion.at(0).inAnEmergency(true), FULL, NEVER));

    assertThat(rights.permits("reload")).isFalse();
    assertThat(rights.permits("show clock")).isTrue();
    assertThat(rights(Occasion.at(0).inAnEmergency(true), NEVER)).isNull();
  }

  private static @Nullable Rights rights(Role... held) {
    return rights(Occasion.at(0), held);
  }

  /** In an emergency, only the grants of roles that permit are marked for it. */
  private static @Nullable Rights rights(Occasion occasion, Role... held) {
    var roles = new TreeMap<String, Role>();
    var grants = new TreeMap<String, Grant>();
    for (Role role : held) {
      roles.put(role.name(), role);
      grants.put(
          role.name(),
          new Grant(
              role.name(),
              List.of("*"),
              List.of("*"),
              role.name(),
              List.of(),
              List.of(),
              List.of(),
              Conditions.NONE,
              Optional.empty(),
              Optional.empty(),
              occasion.emergency() && !role.onlyDenies()));
    }
    var router =
        new Device(
            "r1",
            Prefix.parse("192.0.2.1"),
            Platform.IOS,
            "west",
            List.of(),
            List.of(new Bytes(new byte[1])),
            true,
            0,
            false);
    var ann = new Principal("ann", Principal.Kind.JOB, List.of(), false);
    return Policy.EMPTY.next(roles, grants, Platforms.SHIPPED).rights(ann, router, occasion);
  }
}
