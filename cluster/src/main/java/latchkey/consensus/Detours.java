package latchkey.consensus;

import static java.util.function.Predicate.not;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.Upkeep;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link that takes a {@link Bypass} to a process which it cannot reach directly. Call it on the
 * loop.
 *
 * <p>A process that has fallen silent is asked to describe itself, directly and by the bypass. That
 * becomes the way to it if its answer comes and the direct one does not follow. Calls that are out
 * on the way which is given up then fail, so their callers ask again at once.
 *
 * <p>Between far regions that takes longer than a device waits. So there a read that is overdue on
 * a silent way is also sent by the bypass, and the first answer counts.
 */
public final class Detours implements Link {
  /** Longer than the gap between two rounds, or between two replies to a poll. */
  private static final long SILENCE_MS = 300;

  private static final long GRACE_MS = 100;

  /** From this round trip on, a probe and then the call take too long by a bypass. */
  private static final long FAR_MS = 250;

  private static final long PROBE_TIMEOUT_MS = 1000;
  private static final long PERIOD_MS = 50;
  private static final long READY_PERIOD_MS = 10_000;
  private static final long IDLE_READY_PERIOD_MS = 60_000;
  private static final int ANSWERS_OF_A_BUSY_WAY = 5;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

  private final Loop loop;
  private final Link link;
  private final CommittedLevel level;
  private final Bypass bypass;
  private final Map<String, Way> ways = new HashMap<>();

  Detours(Surroundings around, Bypass bypass) {
    loop = around.loop();
    link = around.link();
    level = around.level();
    this.bypass = bypass;
  }

  /**
   * A link through the third region for requests that only read. One that fails early, as by a
   * change of way, is sent once more.
   */
  public static Link forReads(Surroundings around) {
    Link link = around.withDetoursThroughTheThirdRegion(() -> true).link();
    return (processId, lane, request, timeoutMs) -> {
      long endMs = around.loop().monotonicMs() + timeoutMs;
      return link.call(processId, lane, request, timeoutMs)
          .exceptionallyCompose(
              _ -> link.call(processId, lane, request, endMs - around.loop().monotonicMs()));
    };
  }

  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    return bypass.leadsTo(processId)
        ? ways.computeIfAbsent(processId, Way::new).call(lane, request, timeoutMs, false)
        : link.call(processId, lane, request, timeoutMs);
  }

  @Override
  public CompletableFuture<byte[]> read(String processId, byte[] request, long timeoutMs) {
    return bypass.leadsTo(processId)
        ? ways.computeIfAbsent(processId, Way::new).call(Lane.LIVE, request, timeoutMs, true)
        : link.read(processId, request, timeoutMs);
  }

  @Override
  public int levelOf(String processId) {
    return link.levelOf(processId);
  }

  @Override
  public boolean isShakingHands(String processId) {
    return link.isShakingHands(processId);
  }

  @Override
  public Optional<Upkeep> upkeep() {
    return link.upkeep();
  }

  /** Others lie behind a link that is lost, and any of them may lead next. */
  private void checkDirectWays() {
    for (Way way : ways.values()) {
      if (way.through == null && way.pending.isEmpty()) {
        var _ = way.call(Lane.LIVE, description(), READY_PERIOD_MS, false);
      }
    }
  }

  private byte[] description() {
    return Call.CODEC.encode(new Call.Describe(), level.get());
  }

  private record Pending(byte[] request, long sentAtMs, CompletableFuture<byte[]> result) {}

  /** The answer to a question about a process's state, which was asked at this time. */
  private record Description(byte[] reply, long askedAtMs) {}

  /** The way to one process. */
  private final class Way {
    final String target;
    final Map<Long, Pending> pending = new LinkedHashMap<>();
    long calls;

    /** The carriers that have a copy of each pending call. */
    final Map<Long, List<String>> copies = new HashMap<>();

    /** By the quicker of the last two direct answers. */
    long roundTripMs = NEVER;

    long lastTookMs = NEVER;

    /** Null while the way is direct. */
    @Nullable String through;

    /** Since when an answer has been due, with none coming. */
    long silentSinceMs = NEVER;

    long probedAtMs = Long.MIN_VALUE / 2;

    /** How long the last answer by a bypass took. A direct way that is slower stays unused. */
    long detourMs;

    /** How often a bypass was tried since the last answer. */
    int looks;

    long countedSinceMs = Long.MIN_VALUE / 2;
    int answers;

    long readyAgainAtMs = Long.MIN_VALUE;

    boolean watching;

    /** Whether a carrier was left since the last answer. */
    boolean left;

    Way(String target) {
      this.target = target;
    }

    CompletableFuture<byte[]> call(Lane lane, byte[] request, long timeoutMs, boolean reads) {
      var result = new CompletableFuture<byte[]>();
      long number = calls++;
      pending.put(number, new Pending(request, loop.monotonicMs(), result));
      silentSinceMs = Math.min(silentSinceMs, loop.monotonicMs());
      String peer = through;
      long sentAtMs = loop.monotonicMs();
      long endMs = sentAtMs + timeoutMs;
      if (peer == null && reads && isFar()) {
        Loop.Timer overdue =
            loop.schedule(roundTripMs + GRACE_MS, () -> copyOnceSilent(number, request, endMs));
        result.whenComplete((_, _) -> overdue.cancel());
      }
      send(peer, lane, request, timeoutMs)
          .whenComplete(
              (reply, failure) -> {
                pending.remove(number);
                copies.remove(number);
                if (failure == null) {
                  if (peer == null) {
                    long tookMs = loop.monotonicMs() - sentAtMs;
                    roundTripMs = Math.min(tookMs, lastTookMs);
                    lastTookMs = tookMs;
                  }
                  heard();
                  keepABypassReady(request);
                  result.complete(reply);
                } else {
                  if (peer != null && peer.equals(through) && loop.monotonicMs() < endMs) {
                    leave(peer);
                  }
                  result.completeExceptionally(failure);
                }
              });
      watch();
      return result;
    }

    boolean isFar() {
      return bypass.isSlowToOpen() && FAR_MS <= roundTripMs && roundTripMs < PROBE_TIMEOUT_MS;
    }

    void copyOnceSilent(long number, byte[] request, long endMs) {
      Pending call = pending.get(number);
      if (call == null) {
        return;
      }
      if (!isSilent()) {
        loop.schedule(PERIOD_MS, () -> copyOnceSilent(number, request, endMs));
        return;
      }
      List<String> carriers = bypass.toTry(target, 0);
      copies.put(number, carriers);
      for (String carrier : carriers) {
        send(carrier, Lane.LIVE, request, endMs - loop.monotonicMs())
            .thenAccept(call.result()::complete);
      }
    }

    CompletableFuture<byte[]> send(@Nullable String peer, Lane lane, byte[] call, long timeoutMs) {
      return peer == null
          ? link.call(target, lane, call, timeoutMs)
          : bypass.call(peer, target, lane, call, timeoutMs);
    }

    /** Its connection has closed, so the next calls need not wait for a silence. */
    void leave(String peer) {
      if (bypass.isSlowToOpen() && !left) {
        left = true;
        through =
            bypass.toTry(target, 0).stream().filter(not(peer::equals)).findFirst().orElse(peer);
      }
    }

    /** The requests that are out when a link or a carrier fails have no time for two handshakes. */
    void keepABypassReady(byte[] answered) {
      if (!bypass.isWorthKeepingIdle() && Arrays.equals(answered, description())) {
        return; // A search for the leader makes no way busy.
      }
      if (loop.monotonicMs() - countedSinceMs >= READY_PERIOD_MS) {
        countedSinceMs = loop.monotonicMs();
        answers = 0;
      }
      boolean due =
          ++answers == ANSWERS_OF_A_BUSY_WAY
              || (loop.monotonicMs() >= readyAgainAtMs && bypass.isWorthKeepingIdle());
      if (due && bypass.isSlowToOpen()) {
        readyAgainAtMs = loop.monotonicMs() + IDLE_READY_PERIOD_MS;
        bypass.toTry(target, 0).forEach(this::describe);
      }
    }

    void heard() {
      looks = 0;
      left = false;
      silentSinceMs = pending.isEmpty() ? NEVER : loop.monotonicMs();
    }

    /** A refused connection fails its call at once, so a way is also looked at with none out. */
    void watch() {
      if (watching) {
        return;
      }
      watching = true;
      loop.schedule(
          PERIOD_MS,
          () -> {
            watching = false;
            if ((through != null || isSilent()) && loop.monotonicMs() - probedAtMs >= SILENCE_MS) {
              probe();
            }
            if (!pending.isEmpty()) {
              watch();
            }
          });
    }

    boolean isSilent() {
      return silentSinceMs <= loop.monotonicMs() - SILENCE_MS;
    }

    void probe() {
      long askedAtMs = loop.monotonicMs();
      probedAtMs = askedAtMs;
      describe(null)
          .thenAccept(
              reply -> {
                if (isSilent() || loop.monotonicMs() - askedAtMs <= detourMs + GRACE_MS) {
                  take(null, new Description(reply, askedAtMs));
                }
              });
      // A crowd that is short of CPU would meet each slow handshake with a dozen more.
      if (isSilent() && (bypass.isWorthKeepingIdle() || !link.isReaching(target))) {
        bypass
            .toTry(target, looks++)
            .forEach(
                peer ->
                    describe(peer)
                        .thenAccept(
                            reply -> answeredThrough(peer, new Description(reply, askedAtMs))));
      }
    }

    CompletableFuture<byte[]> describe(@Nullable String peer) {
      return send(peer, Lane.LIVE, description(), PROBE_TIMEOUT_MS);
    }

    void answeredThrough(String peer, Description answer) {
      long askedAtMs = answer.askedAtMs();
      detourMs = loop.monotonicMs() - askedAtMs;
      loop.schedule(
          peer.equals(through) ? 0 : GRACE_MS,
          () -> {
            // A long way may seem silent at each call, though it has answered since.
            if (silentSinceMs <= askedAtMs) {
              take(peer, answer);
            }
          });
    }

    /**
     * This way has just brought an answer. A search for the leader that is stranded asked the same,
     * so it gets that answer, and saves a round trip.
     */
    void take(@Nullable String peer, Description answer) {
      List<Pending> stranded = List.of();
      if (!Objects.equals(peer, through)) {
        boolean lostALink = through == null && bypass.isSlowToOpen();
        through = peer;
        if (lostALink) {
          checkDirectWays();
        }
        if (isSilent()) {
          stranded =
              List.copyOf(pending.keySet()).stream()
                  .filter(it -> peer == null || !copies.getOrDefault(it, List.of()).contains(peer))
                  .map(pending::remove)
                  .toList();
        }
        LOG.info(
            "This process now reaches {} {}",
            target,
            peer == null ? "directly" : "through " + peer);
      }
      heard();
      var why = new WayChanged(target);
      for (Pending call : stranded) {
        if (call.sentAtMs() <= answer.askedAtMs() && Arrays.equals(call.request(), description())) {
          call.result().complete(answer.reply());
        } else {
          call.result().completeExceptionally(why);
        }
      }
    }
  }
}
