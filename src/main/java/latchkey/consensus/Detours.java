package latchkey.consensus;

import latchkey.link.Upkeep;
import java.util.Optional;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.LinkException;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's link, which reaches other groups through a peer when it cannot by itself. Call it on
 * the loop.
 *
 * <p>Only a leader follows its group's source of marks, and Raft keeps a leader that its peers
 * hear. Without this, one machine's lost route would count as its whole group's (P6, P12).
 *
 * <p>A process that has fallen silent is asked to describe itself, directly and through each peer.
 * A peer becomes the way to it if that answer comes and the direct one does not follow. Calls that
 * are out on the way which is given up then fail, so their callers ask again at once.
 */
final class Detours implements Link {
  /** Longer than the gap between two rounds, or between two replies to a poll. */
  private static final long SILENCE_MS = 300;

  private static final long GRACE_MS = 100;
  private static final long PROBE_TIMEOUT_MS = 1000;
  private static final long PERIOD_MS = 50;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

  private final Loop loop;
  private final Link link;
  private final CommittedLevel level;
  private final List<String> group;
  private final List<String> peers;
  private final Map<String, Way> ways = new HashMap<>();

  Detours(Surroundings around, List<String> group) {
    loop = around.loop();
    link = around.link();
    level = around.level();
    this.group = group;
    peers = group.stream().filter(id -> !id.equals(around.self().id())).toList();
  }

  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    return group.contains(processId) || !Feature.DETOURS.isOnAt(level.get())
        ? link.call(processId, lane, request, timeoutMs)
        : ways.computeIfAbsent(processId, Way::new).call(lane, request, timeoutMs);
  }

  @Override
  public int levelOf(String processId) {
    return link.levelOf(processId);
  }

  @Override
  public Optional<Upkeep> upkeep() {
    return link.upkeep();
  }

  /** The way to one process. */
  private final class Way {
    final String target;
    final Map<Long, CompletableFuture<byte[]>> pending = new LinkedHashMap<>();
    long calls;

    /** Null while the way is direct. */
    @Nullable String through;

    /** Since when an answer has been due, with none coming. */
    long silentSinceMs = NEVER;

    long probedAtMs = Long.MIN_VALUE / 2;

    /** How long the last answer through a peer took. A direct way that is slower stays unused. */
    long detourMs;

    boolean watching;

    Way(String target) {
      this.target = target;
    }

    CompletableFuture<byte[]> call(Lane lane, byte[] request, long timeoutMs) {
      var result = new CompletableFuture<byte[]>();
      long number = calls++;
      pending.put(number, result);
      silentSinceMs = Math.min(silentSinceMs, loop.monotonicMs());
      send(through, lane, request, timeoutMs)
          .whenComplete(
              (reply, failure) -> {
                pending.remove(number);
                if (failure == null) {
                  heard();
                  result.complete(reply);
                } else {
                  result.completeExceptionally(failure);
                }
              });
      watch();
      return result;
    }

    CompletableFuture<byte[]> send(@Nullable String peer, Lane lane, byte[] call, long timeoutMs) {
      if (peer == null) {
        return link.call(target, lane, call, timeoutMs);
      }
      var onward = new Call.Onward(target, call, lane, timeoutMs);
      return link.call(peer, lane, Call.CODEC.encode(onward, level.get()), timeoutMs)
          .thenApply(
              reply -> {
                if (reply.length == 0) {
                  throw new LinkException(peer + " has no answer from " + target);
                }
                return reply;
              });
    }

    void heard() {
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
          .thenRun(
              () -> {
                if (isSilent() || loop.monotonicMs() - askedAtMs <= detourMs + GRACE_MS) {
                  take(null);
                }
              });
      if (isSilent()) {
        peers.forEach(peer -> describe(peer).thenRun(() -> answeredThrough(peer, askedAtMs)));
      }
    }

    CompletableFuture<?> describe(@Nullable String peer) {
      byte[] call = Call.CODEC.encode(new Call.Describe(), level.get());
      return send(peer, Lane.LIVE, call, PROBE_TIMEOUT_MS);
    }

    void answeredThrough(String peer, long askedAtMs) {
      detourMs = loop.monotonicMs() - askedAtMs;
      loop.schedule(
          peer.equals(through) ? 0 : GRACE_MS,
          () -> {
            if (isSilent()) {
              take(peer);
            }
          });
    }

    /** This way has just brought an answer. */
    void take(@Nullable String peer) {
      List<CompletableFuture<byte[]>> stranded = List.of();
      if (!Objects.equals(peer, through)) {
        through = peer;
        if (isSilent()) {
          stranded = List.copyOf(pending.values());
          pending.clear();
        }
        LOG.info(
            "This member now reaches {} {}", target, peer == null ? "directly" : "through " + peer);
      }
      heard();
      var why = new LinkException(target + ": the way to it fell silent");
      stranded.forEach(call -> call.completeExceptionally(why));
    }
  }
}
