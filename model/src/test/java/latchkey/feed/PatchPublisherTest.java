package latchkey.feed;

import static latchkey.feed.RandomDeltas.imageOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.runtime.StillLoop;
import latchkey.wire.Level;
import latchkey.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatchPublisherTest {
  private final Random random = new Random(1);
  private final RandomDeltas deltas = new RandomDeltas(random);

  /** A member, whose other thread runs only when it is told to. */
  private final class Member {
    final Mirror mirror = new Mirror();
    final Queue<Runnable> thread = new ArrayDeque<>();
    final Publisher publisher = Publisher.of(mirror, new StillLoop(0));
    final PatchPublisher<Page> patches =
        new PatchPublisher<>(
            mirror, publisher, new StillLoop(0), thread::add, random, it -> it, this::counted);
    int encoded;

    Member() {
      mirror.step(new Delta.Raised(Level.NEWEST));
    }

    private Page counted(Page page) {
      encoded++;
      return page;
    }

    Page page(Want want) {
      CompletableFuture<Page> page = patches.page(want.orPatches());
      while (!page.isDone()) {
        thread.remove().run();
      }
      return Page.CODEC.decode(Page.CODEC.encode(page.join()));
    }

    List<Page> bringUp(Mirror server) {
      var pages = new ArrayList<Page>();
      while (server.index() < mirror.index()) {
        assertThat(pages).hasSizeLessThan(500);
        pages.add(page(server.want()));
        server.accept(pages.getLast());
      }
      return pages;
    }

    Mirror newServer() {
      var server = Mirror.ofServer();
      bringUp(server);
      return server;
    }
  }

  /** P9: pages are lost, repeated, sent late and taken from either member, across restarts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aServerOnlyEverHoldsAViewThatTheDirectoryHad(long seed) {
    random.setSeed(seed);
    var members = List.of(new Member(), new Member());
    Mirror source = members.getFirst().mirror;
    Map<Long, View> views = new HashMap<>(Map.of(0L, View.EMPTY, 1L, source.view()));
    var sent = new ArrayList<Page>();
    Mirror server = Mirror.ofServer();
    for (int round = 0; round < 300; round++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> {
          deltas.step(source);
          views.put(source.index(), source.view());
          Mirror second = members.getLast().mirror;
          second.accept(members.getFirst().publisher.deltas(second.index(), 1));
        }
        case 3 -> {
          if (!sent.isEmpty()) {
            server.accept(sent.get(random.nextInt(sent.size())));
          }
        }
        case 4 -> {
          if (random.nextInt(3) == 0) {
            server = Mirror.ofServer();
            server.jumpTo(views.get(random.nextBoolean() ? 0 : random.nextLong(views.size())));
          }
        }
        default -> {
          sent.add(members.get(random.nextInt(8) / 7).page(server.want()));
          if (random.nextInt(8) > 0) {
            server.accept(sent.getLast());
          }
        }
      }
      assertThat(server.view().chain()).isEqualTo(views.get(server.index()).chain());
      if (round % 25 == 0) {
        assertThat(imageOf(server.view())).isEqualTo(imageOf(views.get(server.index())));
      }
    }
    members.getLast().bringUp(server);

    assertThat(imageOf(server.view())).isEqualTo(imageOf(source.view()));
    assertThat(sent).anyMatch(page -> page instanceof Page.Patched it && it.after() > 0);
  }

  @Test
  void aCrowdGetsAFloodAndAnImportWithNoDeltaAndEachPageIsEncodedOnce() {
    var member = new Member();
    List<Mirror> crowd = IntStream.range(0, 5).mapToObj(_ -> member.newServer()).toList();
    member.encoded = 0;
    var pages = new ArrayList<Page>();
    for (Delta delta :
        List.of(
            deltas.revocations(1000),
            new Delta.Staged(7, deltas.fleet(2000)),
            deltas.revocations(1000),
            new Delta.Staged(7, deltas.fleet(2000)),
            new Delta.SwitchedOn(7))) {
      member.mirror.step(delta);
      pages.addAll(member.bringUp(crowd.getFirst()));
    }

    for (Mirror server : crowd.subList(1, crowd.size())) {
      assertThat(member.bringUp(server)).hasSameSizeAs(pages);
      assertThat(imageOf(server.view())).isEqualTo(imageOf(member.mirror.view()));
    }
    assertThat(pages).hasSize(member.encoded).allMatch(Page.Patched.class::isInstance);
  }

  @Test
  void theLoopEncodesNothing() {
    var member = new Member();
    member.mirror.step(deltas.revocations(1000));

    assertThat(member.patches.page(new Want(1, 0, 0).orPatches())).isNotDone();
    assertThat(member.encoded).isZero();
  }

  @Test
  void aServerBehindSmallChangesTakesThoseAsDeltasUpToTheFlood() {
    var member = new Member();
    Mirror server = member.newServer();
    member.mirror.step(deltas.revocations(1));
    member.bringUp(server);
    member.mirror.step(deltas.revocations(1));
    member.mirror.step(deltas.revocations(1000));

    assertThat(member.bringUp(server))
        .extracting(it -> it.getClass().getSimpleName())
        .containsExactly("Deltas", "Patched");
  }

  @Test
  void chunksThatCameInAPatchCanStillBeSwitchedOnByADelta() {
    var member = new Member();
    Mirror server = member.newServer();
    member.mirror.step(new Delta.Staged(7, deltas.fleet(2000)));
    member.bringUp(server);
    member.mirror.step(new Delta.SwitchedOn(7));

    server.accept(member.publisher.page(server.want()));

    assertThat(server.view().estate().devices().size()).isEqualTo(2000);
    assertThat(imageOf(server.view())).isEqualTo(imageOf(member.mirror.view()));
  }

  /** A server keeps a yes until its line is touched. */
  @Test
  void aPatchTouchesTheLinesThatItsDeltasDoAndFewOthers() {
    var member = new Member();
    member.mirror.step(new Delta.Marked(List.of(Mark.revoke(Subject.principal("earlier")))));
    Mirror server = member.newServer();
    long before = server.index();
    member.mirror.step(deltas.revocations(1000));
    member.mirror.step(new Delta.Marked(List.of(Mark.revoke(Subject.principal("bob")))));

    assertThat(member.bringUp(server)).allMatch(Page.Patched.class::isInstance);

    assertThat(server.touches().latest("bob", "router")).isEqualTo(server.index());
    assertThat(server.touches().latest("earlier", "router")).isEqualTo(before);
  }

  @Test
  void aPatchTouchesEveryLineIfOneOfItsDeltasDoes() {
    var member = new Member();
    Mirror server = member.newServer();
    member.mirror.step(deltas.revocations(1000));
    member.mirror.touches().touchEverything(member.mirror.index());

    member.bringUp(server);

    assertThat(server.touches().latest("anybody", "router")).isEqualTo(server.index());
  }

  @Test
  void pagesOfTwoPatchesAreNeverMixed() {
    var locking = new Member();
    var other = new Member();
    Delta fleet = new Delta.Edited(deltas.fleet(20_000));
    List.of(locking, other).forEach(it -> it.mirror.step(fleet));
    locking.mirror.step(deltas.revocations(5000));
    other.mirror.step(deltas.revocations(5000));
    List<Page> wanted = locking.bringUp(Mirror.ofServer());
    List<Page> foreign = other.bringUp(Mirror.ofServer());
    assertThat(foreign).hasSameSizeAs(wanted).hasSizeGreaterThan(2);
    var server = Mirror.ofServer();

    wanted.subList(0, wanted.size() - 1).forEach(server::accept);
    server.accept(foreign.getLast());
    assertThat(server.index()).isZero();

    server.accept(wanted.getLast());
    assertThat(imageOf(server.view())).isEqualTo(imageOf(locking.mirror.view()));
  }

  @Test
  void aPageThatIsMissingOrRepeatedFinishesNoPatch() {
    var member = new Member();
    member.mirror.step(new Delta.Edited(deltas.fleet(5000)));
    member.mirror.step(deltas.revocations(20_000));
    List<Page> pages = member.bringUp(Mirror.ofServer());
    for (int lost = 1; lost < pages.size(); lost++) {
      var server = Mirror.ofServer();
      var arrived = new ArrayList<>(pages);
      arrived.set(lost, pages.get(lost == 1 ? 2 : lost - 1));

      arrived.forEach(server::accept);

      assertThat(server.index()).isZero();
    }
  }

  @Test
  void aServerOfAnotherHistoryTakesNoPatch() {
    var member = new Member();
    var other = new Member();
    member.mirror.step(new Delta.Marked(List.of(Mark.revoke(Subject.principal("bob")))));
    other.mirror.step(new Delta.Marked(List.of()));
    Mirror server = other.newServer();
    member.mirror.step(deltas.revocations(1000));
    Page patch = member.page(server.want());

    assertThatThrownBy(() -> server.accept(patch)).isInstanceOf(MalformedException.class);
    assertThat(server.index()).isEqualTo(other.mirror.index());
  }

  @Test
  void aMemberThatTookAnImageOffersNothingFromBeforeIt() {
    var member = new Member();
    Mirror server = member.newServer();
    member.mirror.step(deltas.revocations(1000));
    var restored = new Member();
    IntStream.range(0, 3).forEach(_ -> restored.mirror.step(deltas.revocations(10)));

    member.mirror.jumpTo(restored.mirror.view());
    member.bringUp(server);

    assertThat(imageOf(server.view())).isEqualTo(imageOf(restored.mirror.view()));
  }

  @Test
  void aMembersMirrorTakesNoPatch() {
    var member = new Member();
    member.mirror.step(deltas.revocations(50_000));
    var shard = new Mirror();

    member.bringUp(Mirror.ofServer()).forEach(shard::accept);

    assertThat(shard.index()).isZero();
  }
}
