package latchkey.consensus;

import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import latchkey.directory.DirectoryClient;
import latchkey.directory.Majority;
import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.World;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** Going through a follower gives a caller no right that it lacks. */
class RelayTest {
  private static final byte[] DESCRIBE = Call.CODEC.encode(new Call.Describe());

  private final World world = World.threeRegions(1);
  private final Member leader = world.leaderOf(world.directory());
  private final Member follower =
      world.directory().stream().filter(member -> member != leader).findFirst().orElseThrow();
  private final Identity server = world.servers().getFirst().machine().identity();
  private final Identity store = world.witness(WEST).getFirst().machine().identity();

  @Test
  void aFollowerBringsBackTheLeadersReply() {
    var reply = send(follower, server, relay(forServersAndWitnesses()));
    world.runFor(Duration.ofSeconds(2));

    assertThat(Reply.open(reply.resultNow(), Majority.class, Level.NEWEST).index())
        .isEqualTo(leader.status().markIndex());
  }

  @Test
  void bothTheFollowerAndTheLeaderJudgeTheFirstCaller() {
    byte[] call = forServersAndWitnesses();
    var other = new Identity("west-store-1-0", store.kind(), store.region());

    assertThatThrownBy(() -> send(follower, other, relay(call)))
        .hasMessageContaining(other.id() + " may not ask");
    assertThatThrownBy(
            () -> send(leader, follower.machine().identity(), new Call.Relayed(other, call)))
        .hasMessageContaining(other.id() + " may not ask");
  }

  @Test
  void onlyAMemberOfTheGroupMaySpeakForAnother() {
    assertThatThrownBy(
            () -> send(leader, store, new Call.Relayed(server, forServersAndWitnesses())))
        .hasMessageContaining("may not speak for");
  }

  @Test
  void aFollowerPassesOnNoClaimToBeAnotherAndNoSecondRelay() {
    for (Call inner : List.of(new Call.Relayed(server, DESCRIBE), relay(DESCRIBE))) {
      assertThatThrownBy(() -> send(follower, store, relay(Call.CODEC.encode(inner))))
          .hasMessageContaining("may not have that call passed on");
    }
  }

  /** What a server sends in order to have the majority checked. */
  private byte[] forServersAndWitnesses() {
    var sent = new CompletableFuture<byte[]>();
    Link noting =
        (_, _, call, _) -> {
          if (Call.CODEC.decode(call) instanceof Call.Ask) {
            sent.complete(call);
            return new CompletableFuture<>();
          }
          return leader.process().service().handle(server, call);
        };
    var around =
        new Surroundings(
            server, world.layout(), world.settings(), leader.process(), noting, new Random(1));
    around.level().follow(() -> Level.NEWEST);
    new DirectoryClient(around).checkMajority();
    return sent.resultNow();
  }

  private static Call relay(byte[] call) {
    return new Call.Relay(call, Lane.LIVE, 2000);
  }

  private static CompletableFuture<byte[]> send(Member to, Identity caller, Call call) {
    return to.process().service().handle(caller, Call.CODEC.encode(call));
  }
}
