package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Gap;
import latchkey.audit.Key;
import latchkey.audit.Place;
import latchkey.audit.Search;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.server.Broker;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads what a {@link Rewind} needs from the audit log. It refuses unless it has all of that. */
final class PastEstates {
  private static final int PAGE_RECORDS = 10_000;

  /** A listing's further pages ask for the same time. */
  private static final long KEPT_MS = 30_000;

  private record Kept(Rewind.Past past, long untilMs) {}

  private final Broker broker;
  private final ClusterSearch log;
  private final Executor worker;
  private volatile @Nullable Kept last;

  PastEstates(Broker broker, ClusterSearch log, Executor worker) {
    this.broker = broker;
    this.log = log;
    this.worker = worker;
  }

  /** An edit is in the log before it is saved, so the log has all of those that this view has. */
  CompletableFuture<Rewind.Past> at(long timeMs, View view) {
    long nowMs = broker.timeMs();
    Kept kept = last;
    if (kept != null && kept.past().timeMs() == timeMs && nowMs < kept.untilMs()) {
      return completedFuture(kept.past());
    }
    if (timeMs > nowMs) {
      throw Refused.invalid("'at' is in the future.");
    }
    checkIsKept(timeMs);
    var rewind = new Rewind(view, timeMs);
    return checkNothingIsLost(timeMs)
        .thenCompose(_ -> read("restore", timeMs, PastEstates::refuseAcross))
        .thenCompose(_ -> read("floor_override", timeMs, PastEstates::refuseAcross))
        .thenCompose(_ -> read("mark", timeMs, rewind::takeMark))
        .thenCompose(_ -> read("edit", timeMs, rewind::takeEdit))
        .thenApplyAsync(
            _ -> rewind.undoEdits(new RecordedEdits(broker.keyring(), broker.layout(), "none")),
            worker)
        .thenCompose(
            sinceMs ->
                sinceMs == timeMs
                    ? completedFuture(null)
                    : read("edit", sinceMs, rewind::takeRequestStep)
                        .thenCompose(_ -> read("change", sinceMs, rewind::takeOutcome)))
        .thenApplyAsync(
            _ -> {
              Rewind.Past past = rewind.past();
              last = new Kept(past, broker.timeMs() + KEPT_MS);
              CompletableFuture.runAsync(
                  () -> last = null, CompletableFuture.delayedExecutor(KEPT_MS, MILLISECONDS));
              return past;
            },
            worker);
  }

  private void checkIsKept(long timeMs) {
    if (broker
        .settings()
        .auditRetention()
        .filter(it -> timeMs < broker.timeMs() - it.toMillis())
        .isPresent()) {
      throw Refused.invalid("'at' is further back than audit_retention keeps the log.");
    }
  }

  private CompletableFuture<?> checkNothingIsLost(long timeMs) {
    return broker
        .servers()
        .landmarks(timeMs, Long.MAX_VALUE)
        .thenCompose(
            landmarks ->
                log.search(new Search(List.of(), Place.before(0), 0, 1), Set.of(), landmarks))
        .thenAccept(page -> checkIsEmpty(page.gaps().stream().map(Gap::region).toList()));
  }

  private CompletableFuture<Void> read(String event, long sinceMs, Consumer<JsonNode> reader) {
    return read(List.of(new Key(Key.Kind.EVENT, event)), Place.before(sinceMs), Set.of(), reader);
  }

  private CompletableFuture<Void> read(
      List<Key> keys, Place after, Set<String> silent, Consumer<JsonNode> reader) {
    return log.search(new Search(keys, after, Long.MAX_VALUE, PAGE_RECORDS), silent)
        .thenComposeAsync(
            answer -> {
              checkIsEmpty(answer.unanswered());
              answer.found().lines().lines().map(JsonMapper.shared()::readTree).forEach(reader);
              Optional<Place> next = answer.found().through();
              return next.isEmpty()
                  ? completedFuture(null)
                  : read(keys, next.get(), answer.silent(), reader);
            },
            worker);
  }

  private static void checkIsEmpty(List<String> regions) {
    if (!regions.isEmpty()) {
      throw new Refused(
          Refusal.NO_STORE,
          "The audit records of %s may be incomplete, so the past cannot be worked out. 'latchkey audit' says more."
              .formatted(String.join(" and ", new TreeSet<>(regions))));
    }
  }

  private static void refuseAcross(JsonNode record) {
    throw Refused.invalid(
        "The directory was restored or overridden at %s, and no earlier time can be worked out."
            .formatted(Instant.parse(record.path("time").asString())));
  }
}
