package latchkey.server.login;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.consensus.Surroundings;
import latchkey.model.layout.Layout;
import latchkey.runtime.Loop;
import latchkey.server.Core;
import latchkey.server.Turns;
import latchkey.store.StoreClient;
import org.jspecify.annotations.Nullable;

/**
 * Takes a mint to its shard. A busy API thread has a connection of its own to each shard of its
 * region, so that a mint and its answer wake no other thread. Any thread may call it.
 *
 * <p>Such a shortcut is taken only while the leader keeps answering promptly on it. All other mints
 * go by the server's loop, whose leases keep it up to date on who leads, and which puts redemptions
 * first (P14). So a quiet server opens no more connections, and no mint waits for one to open.
 */
public final class MintWays {
  /** A thread is busy if its mints for a shard come closer together than this. */
  private static final long BUSY_GAP_MS = 20;

  /** Less than the silence after which a leader is replaced. */
  private static final long PROMPT_MS = 200;

  private static final long BETWEEN_TRIALS_MS = 1000;

  private static final long LONG_AGO_MS = Long.MIN_VALUE / 2;

  /** For a caller that is on no API thread, and so has no shortcut. */
  static final Executor ANY_THREAD = Runnable::run;

  private record Key(Executor thread, Layout.Shard shard) {}

  private final Core core;
  private final Map<Executor, Surroundings> threads = new ConcurrentHashMap<>();
  private final Map<Key, Shortcut> shortcuts = new ConcurrentHashMap<>();
  private volatile @Nullable Function<Executor, Surroundings> onThread;

  MintWays(Core core) {
    this.core = core;
  }

  /**
   * Allows shortcuts from now on.
   *
   * @param surroundingsOn gives a loop that runs on an API thread, with the server's clock, and a
   *     link of that loop's
   */
  public void allowShortcuts(Function<Executor, Surroundings> surroundingsOn) {
    onThread = surroundingsOn;
  }

  /** {@code prepare} is as {@link StoreClient#prepare}. */
  <T> CompletableFuture<T> send(
      Layout.Shard home,
      Executor thread,
      Function<StoreClient, Supplier<CompletableFuture<T>>> prepare) {
    Shortcut shortcut = shortcutTo(home, thread);
    if (shortcut != null && shortcut.takesAMint()) {
      return shortcut.send(prepare.apply(shortcut.client));
    }
    return core.turns.call(Turns.Rank.MINT, prepare.apply(core.shard(home)));
  }

  private @Nullable Shortcut shortcutTo(Layout.Shard home, Executor thread) {
    Function<Executor, Surroundings> surroundingsOn = onThread;
    if (surroundingsOn == null
        || thread.equals(ANY_THREAD)
        || home.region() != core.around.layout().indexOf(core.around.self().region())) {
      return null;
    }
    return shortcuts.computeIfAbsent(
        new Key(thread, home),
        _ -> new Shortcut(threads.computeIfAbsent(thread, surroundingsOn), home));
  }

  private final class Shortcut {
    final StoreClient client;
    private final Loop loop;

    // A mint that had to wait may come from another thread. A race costs at most a needless trial.
    private volatile long wantedAtMs = LONG_AGO_MS;
    private volatile long nextTrialMs = LONG_AGO_MS;

    /** When the call that was answered last had been made. */
    private volatile long provenAtMs = LONG_AGO_MS;

    Shortcut(Surroundings own, Layout.Shard shard) {
      loop = own.loop();
      client = new StoreClient(core.around.on(loop, own.link()), shard);
    }

    /** If it does not, and mints come often, it is tried out for the later ones. */
    boolean takesAMint() {
      long nowMs = loop.monotonicMs();
      boolean isBusy = nowMs - wantedAtMs < BUSY_GAP_MS;
      wantedAtMs = nowMs;
      if (nowMs - provenAtMs < PROMPT_MS) {
        return true;
      }
      if (isBusy && nowMs >= nextTrialMs) {
        nextTrialMs = nowMs + BETWEEN_TRIALS_MS;
        var _ = send(() -> client.reach(0));
      }
      return false;
    }

    <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> call) {
      long madeAtMs = loop.monotonicMs();
      return loop.call(call)
          .thenApply(
              answer -> {
                provenAtMs = madeAtMs;
                return answer;
              });
    }
  }
}
