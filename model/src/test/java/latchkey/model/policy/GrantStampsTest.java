package latchkey.model.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.Platforms;
import latchkey.wire.Bytes;
import org.junit.jupiter.api.Test;

class GrantStampsTest {
  private static final int NAMES = 12;
  private static final int TIMES = 6;
  private static final Device DEVICE =
      new Device(
          "d",
          Prefix.parse("192.0.2.1"),
          Platform.IOS,
          "west",
          List.of("core"),
          List.of(new Bytes(new byte[1])),
          true,
          0,
          false);

  private final Random random = new Random(1);

  @Test
  void policiesThatSeemAlikeToAPrincipalGiveItTheSameRightsEvenAfterTheyHaveParted() {
    var roles = new HashMap<String, Role>();
    for (int n = 0; n < 4; n++) {
      roles.put("r" + n, new Role("r" + n, n, List.of()));
    }
    var policies =
        new ArrayList<>(List.of(Policy.EMPTY.next(roles, new TreeMap<>(), Platforms.SHIPPED)));
    int alike = 0;
    for (int round = 0; round < 2000; round++) {
      Policy policy = edited(recentOf(policies));
      Policy other = recentOf(policies);
      policies.add(policy);
      var principal = new Principal(name("p"), Principal.Kind.JOB, List.of(name("g")), false);
      if (policy.givesTheSameAs(other, Policy.signatureOf(principal))) {
        alike++;
        for (int timeMs = 0; timeMs <= TIMES; timeMs++) {
          assertThat(rolesIn(policy, principal, timeMs))
              .isEqualTo(rolesIn(other, principal, timeMs));
        }
      }
    }
    assertThat(alike).isBetween(500, 1900);
  }

  private Policy recentOf(List<Policy> policies) {
    return policies.get(Math.max(0, policies.size() - 1 - random.nextInt(3)));
  }

  private Policy edited(Policy policy) {
    var grants = new TreeMap<>(policy.grants());
    var roles = new HashMap<>(policy.roles());
    String name = name("grant");
    String role = "r" + random.nextInt(roles.size());
    switch (random.nextInt(20)) {
      case 0 -> roles.put(role, new Role(role, random.nextInt(16), List.of()));
      case 1 -> grants.put(name, new Grant(name, List.of(Names.EVERYTHING), List.of("core"), role));
      case 2, 3, 4, 5, 6 -> grants.remove(name);
      case 7, 8, 9, 10, 11 -> grants.put(name, byName(name, role));
      default -> grants.put(name, new Grant(name, List.of(name("g")), List.of("core"), role));
    }
    return policy.next(roles, grants, Platforms.SHIPPED);
  }

  private Grant byName(String name, String role) {
    var ends = new Conditions(List.of(), 0, random.nextInt(TIMES));
    return new Grant(
        name,
        List.of(),
        List.of("core"),
        role,
        List.of(name("p")),
        List.of(),
        List.of(),
        ends,
        Optional.empty(),
        Optional.empty());
  }

  private String name(String start) {
    return start + random.nextInt(NAMES);
  }

  private static List<Role> rolesIn(Policy policy, Principal principal, long timeMs) {
    Rights rights = policy.rights(principal, DEVICE, Occasion.at(timeMs));
    return rights == null ? List.of() : rights.roles();
  }
}
