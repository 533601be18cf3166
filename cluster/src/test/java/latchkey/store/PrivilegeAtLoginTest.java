package latchkey.store;

import static latchkey.store.Shard.JUMP_HOST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import latchkey.model.Refusal;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Conditions;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.store.Shard.Session;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** A login gets the privilege of its own moment, whatever its mint found. */
class PrivilegeAtLoginTest {
  private final Shard shard = new Shard(Level.NEWEST);
  private final Device router = shard.put("router", "192.0.2.2", Platform.IOS);

  @Test
  void anEditSinceTheMintCountsEvenAfterALaterMint() {
    Session earlier = shard.mint("alice", router);

    shard.edit(new Edit.PutRole(new Role("operator", 7, List.of())));
    shard.mint("bob", router);

    assertThat(earlier.redeem(0, JUMP_HOST).privilege()).isEqualTo(7);
  }

  @Test
  void aGrantThatHasBegunSinceTheMintCounts() {
    shard.edit(
        new Edit.PutRole(new Role("viewer", 1, List.of())),
        new Edit.PutGrant(new Grant("views", List.of("*"), List.of("*"), "viewer")),
        operateFor(shard.nowMs + 1000, 0));
    Session session = shard.mint("alice", router);

    shard.runFor(1000);

    assertThat(session.redeem(0, JUMP_HOST).privilege()).isEqualTo(15);
  }

  @Test
  void aGrantThatHasEndedSinceTheMintDoesNot() {
    shard.edit(operateFor(0, shard.nowMs + 1000));
    Session session = shard.mint("alice", router);

    shard.runFor(1000);

    assertThat(session.redeem(0, JUMP_HOST).refusal()).contains(Refusal.NO_ROLE);
  }

  @Test
  void aTokenKeepsItsOwnHoweverManyAreMintedAfterIt() {
    shard.edit(
        new Edit.PutRole(new Role("viewer", 1, List.of())),
        new Edit.PutGrant(new Grant("all", List.of("admins"), List.of("*"), "operator")),
        new Edit.PutGrant(new Grant("views", List.of("*"), List.of("*"), "viewer")),
        new Edit.PutPrincipal(new Principal("bob", Principal.Kind.JOB, List.of("admins"), false)));
    Session first = shard.mint("alice", router);

    for (int more = 0; more < 20_000; more++) {
      shard.mint("bob", router);
    }

    assertThat(first.redeem(0, JUMP_HOST).privilege()).isOne();
  }

  private static Edit operateFor(long fromMs, long untilMs) {
    return new Edit.PutGrant(
        new Grant(
            "all",
            List.of("*"),
            List.of("*"),
            "operator",
            List.of(),
            List.of(),
            List.of(),
            new Conditions(List.of(), fromMs, untilMs),
            Optional.empty(),
            Optional.empty()));
  }
}
