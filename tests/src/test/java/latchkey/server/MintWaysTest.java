package latchkey.server;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import latchkey.consensus.Surroundings;
import latchkey.link.Link;
import latchkey.server.login.Mints;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shortcut is a link of an API thread's own. Here it is the server's, but counted and cut. */
class MintWaysTest {
  private static final Duration BUSY = ofMillis(2);
  private static final Duration QUIET = ofMillis(100);

  private final World world = World.threeRegions(1);
  private final Surroundings around = world.server(WEST, 0).server().around();
  private final Mints mints = world.server(WEST, 0).server().broker().mints();
  private final String credential = world.server(WEST, 0).signIn(BACKUP).credential();
  private final Executor thread = around.loop();
  private int shortcutCalls;
  private boolean isCut;
  private long lagMs;

  @BeforeEach
  void allowShortcuts() {
    Link counted =
        (to, lane, request, timeoutMs) -> {
          shortcutCalls++;
          return isCut
              ? new CompletableFuture<>()
              : around
                  .loop()
                  .after(lagMs)
                  .thenCompose(_ -> around.link().call(to, lane, request, timeoutMs));
        };
    mints.ways().allowShortcuts(_ -> around.on(around.loop(), counted));
  }

  @Test
  void aQuietThreadOpensNone() {
    assertThat(mint(20, QUIET)).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(shortcutCalls).isZero();
  }

  @Test
  void aBusyThreadTakesItsOwn() {
    assertThat(mint(200, BUSY)).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(shortcutCalls).isBetween(180, 210);
  }

  @Test
  void noMintWaitsForOneThatDoesNotOpen() {
    isCut = true;

    assertThat(mint(200, BUSY)).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(shortcutCalls).isPositive();
  }

  @Test
  void oneThatWasLeftIdleIsNotTrusted() {
    mint(200, BUSY);
    isCut = true;

    assertThat(mint(200, BUSY)).allSatisfy(it -> assertThat(it).isCompleted());
  }

  @Test
  void oneThatTurnsSlowIsLeft() {
    start(200, BUSY);
    lagMs = 250;
    start(200, BUSY);
    int before = shortcutCalls;

    assertThat(mint(1000, BUSY)).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(shortcutCalls - before).isLessThan(30);
  }

  @Test
  void itsMintsFollowANewLeader() {
    var all = new ArrayList<>(start(100, BUSY));
    world.leaderOf(world.homeOf(ROUTER)).kill();
    all.addAll(start(1000, BUSY));
    int before = shortcutCalls;
    all.addAll(mint(100, BUSY));

    assertThat(all).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(shortcutCalls - before).isGreaterThanOrEqualTo(100);
  }

  private List<CompletableFuture<?>> mint(int count, Duration gap) {
    List<CompletableFuture<?>> started = start(count, gap);
    world.runFor(ofSeconds(1));
    return started;
  }

  private List<CompletableFuture<?>> start(int count, Duration gap) {
    var started = new ArrayList<CompletableFuture<?>>();
    for (int at = 0; at < count; at++) {
      started.add(mints.mint(credential, ROUTER.name(), false, "test", thread));
      world.runFor(gap);
    }
    return started;
  }
}
