package latchkey.server.decide;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import latchkey.model.layout.Layout;
import latchkey.model.platforms.Line;
import latchkey.server.Core;
import latchkey.store.StoreClient;
import latchkey.store.logins.BusyLines;

/** Fills a new server's cache with its region's newest lines, which are the busy ones (P14). */
public final class Preload {
  /** Of a thousand lines each. One of a crowd serves few of them, and reads a single page. */
  private static final int MOST_PAGES = 16;

  private static final long CONNECT_MS = 3000;

  private final Core core;
  private final LineCache cache;
  private final long endMs;
  private final List<Line> found = new ArrayList<>();
  private int pagesLeft;

  private Preload(Core core, LineCache cache, long withinMs) {
    this.core = core;
    this.cache = cache;
    pagesLeft = core.oneOfACrowd ? 1 : MOST_PAGES;
    endMs = core.loop.monotonicMs() + withinMs;
  }

  /** Gives the lines that it has cached. It never fails, since a miss only costs time. */
  public static CompletableFuture<List<Line>> run(Core core, LineCache cache, long withinMs) {
    return core.loop.call(new Preload(core, cache, withinMs)::readAll);
  }

  /**
   * Only finds the leaders of the shards beside the witness, since a cold server's handshakes can
   * take all of a command's time. It never fails.
   */
  public static CompletableFuture<?> connect(Core core) {
    return core.loop.call(
        () ->
            CompletableFuture.allOf(
                    shardsOf(core)
                        .skip(1)
                        .map(shard -> shard.liveLines(0, List.of(), CONNECT_MS))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> core));
  }

  private static Stream<StoreClient> shardsOf(Core core) {
    Layout layout = core.around.layout();
    int region = layout.indexOf(core.around.self().region());
    return layout.shards().stream().filter(shard -> shard.region() == region).map(core::shard);
  }

  private CompletableFuture<List<Line>> readAll() {
    return CompletableFuture.allOf(
            shardsOf(core)
                .map(shard -> read(shard, Long.MAX_VALUE))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> found);
  }

  private CompletableFuture<?> read(StoreClient shard, long before) {
    long askedAtMs = core.loop.monotonicMs();
    if (before == 0 || pagesLeft-- <= 0 || askedAtMs >= endMs) {
      return completedFuture(found);
    }
    return shard
        .busyLines(core.mirror.index(), before, endMs - askedAtMs)
        .thenCompose(
            page -> {
              for (BusyLines.Live live : page.lines()) {
                cache.put(live.line(), live.summary(), askedAtMs - BusyLines.MAX_AGE_MS);
                found.add(live.line());
              }
              return read(shard, page.next());
            });
  }
}
