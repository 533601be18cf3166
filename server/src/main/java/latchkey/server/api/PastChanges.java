package latchkey.server.api;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.api.RecordKind;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Key;
import latchkey.audit.Place;
import latchkey.audit.Search;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.marks.Subject;
import latchkey.server.api.PastChange.Named;
import latchkey.server.api.PastChange.Step;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One search of the audit log for a {@link PastChange}. */
final class PastChanges {
  /** Most reverts follow their change closely, and must not wait for a year's records. */
  private static final List<Duration> LOOK_BACK =
      List.of(
          Duration.ofHours(1), Duration.ofDays(2), Duration.ofDays(60), Duration.ofDays(1 << 20));

  private static final int PAGE_RECORDS = 10_000;

  /** An id tells requests apart only within one principal's. */
  private record Request(String principal, String id) {
    static Request of(JsonNode record) {
      String signIn = text(record, "sign_in");
      return new Request(
          signIn.isEmpty() ? "" : Subject.ofId(signIn).principal(), text(record, "request_id"));
    }
  }

  private final BiFunction<Search, Set<String>, CompletableFuture<ClusterSearch.Answer>> log;
  private final long index;
  private final Set<String> silent = new TreeSet<>();
  private final Set<String> unanswered = new TreeSet<>();
  private final Map<Request, JsonNode> laterChanges = new HashMap<>();
  private final Map<Named, List<String>> later = new HashMap<>();

  /** By the index that each of its plans was made on, and then by part. */
  private final SortedMap<Long, Map<Named, SortedMap<Integer, JsonNode>>> plans = new TreeMap<>();

  private @Nullable JsonNode change;

  private PastChanges(
      BiFunction<Search, Set<String>, CompletableFuture<ClusterSearch.Answer>> log, long index) {
    this.log = log;
    this.index = index;
  }

  /** Fails with {@link Refused} unless the log has all of it. */
  static CompletableFuture<PastChange> find(
      BiFunction<Search, Set<String>, CompletableFuture<ClusterSearch.Answer>> log,
      long index,
      long nowMs) {
    return new PastChanges(log, index).find(nowMs, LOOK_BACK);
  }

  private CompletableFuture<PastChange> find(long nowMs, List<Duration> periods) {
    Place since = Place.before(Math.max(0, nowMs - periods.getFirst().toMillis()));
    return read("change", since, this::takeChange)
        .thenCompose(_ -> change == null ? completedFuture(null) : readEdits(change, since))
        .thenCompose(
            _ ->
                isWhole() || periods.size() == 1
                    ? completedFuture(found())
                    : again().find(nowMs, periods.subList(1, periods.size())));
  }

  /** A member that did not answer is not waited for a second time. */
  private PastChanges again() {
    var next = new PastChanges(log, index);
    next.silent.addAll(silent);
    next.unanswered.addAll(unanswered);
    return next;
  }

  private CompletableFuture<Void> readEdits(JsonNode wanted, Place since) {
    if (!wanted.has("edits")) {
      throw Refused.invalid(
          "Change %d is of revocations or locks. A revocation is for good, and unlock lifts a lock."
              .formatted(index));
    }
    // Its edits were recorded before it, so they may lie before the period.
    var earlier = Place.before(Math.max(0, since.timeMs() - LOOK_BACK.getFirst().toMillis()));
    Request request = Request.of(wanted);
    return read("edit", earlier, edit -> takeEdit(edit, request));
  }

  private CompletableFuture<Void> read(String event, Place after, Consumer<JsonNode> reader) {
    var keys = List.of(new Key(Key.Kind.EVENT, event));
    return log.apply(new Search(keys, after, Long.MAX_VALUE, PAGE_RECORDS), Set.copyOf(silent))
        .thenComposeAsync(
            answer -> {
              silent.addAll(answer.silent());
              unanswered.addAll(answer.unanswered());
              answer.found().lines().lines().map(JsonMapper.shared()::readTree).forEach(reader);
              return answer
                  .found()
                  .through()
                  .map(next -> read(event, next, reader))
                  .orElseGet(() -> completedFuture(null));
            });
  }

  /** A retry, or a change that changed nothing, may have the same index and no edits. */
  private void takeChange(JsonNode record) {
    long at = number(record, "index");
    if (at == index) {
      change =
          Stream.concat(Stream.ofNullable(change), Stream.of(record))
              .max(comparingLong(it -> number(it, "edits") + number(it, "marks")))
              .orElseThrow();
    } else if (at > index && record.has("edits")) {
      laterChanges.putIfAbsent(Request.of(record), record);
    }
  }

  private void takeEdit(JsonNode edit, Request wanted) {
    Optional<Named> named =
        Stream.of(RecordKind.values())
            .filter(kind -> edit.has(kind.word()))
            .findFirst()
            .map(kind -> new Named(kind, text(edit, kind.word())));
    if (named.isEmpty()) {
      return;
    }
    Request request = Request.of(edit);
    long basis = number(edit, "basis");
    JsonNode other = laterChanges.get(request);
    if (request.equals(wanted) && basis < index) {
      int part = edit.has("part") ? Integer.parseInt(text(edit, "part").split("/", 2)[0]) : 1;
      plans
          .computeIfAbsent(basis, _ -> new LinkedHashMap<>())
          .computeIfAbsent(named.get(), _ -> new TreeMap<>())
          .put(part, edit);
    } else if (other != null && lastPlan().containsKey(named.get())) {
      String words =
          "change %d by %s at %s"
              .formatted(number(other, "index"), request.principal(), text(other, "time"));
      List<String> all = later.computeIfAbsent(named.get(), _ -> new ArrayList<>());
      if (!all.contains(words)) {
        all.add(words);
      }
    }
  }

  private Map<Named, SortedMap<Integer, JsonNode>> lastPlan() {
    return plans.isEmpty() ? Map.of() : plans.lastEntry().getValue();
  }

  /** A principal's record stands for up to three edits, so those cannot be counted. */
  private boolean isWhole() {
    Map<Named, SortedMap<Integer, JsonNode>> plan = lastPlan();
    if (change == null || plan.isEmpty() || !plan.values().stream().allMatch(this::hasEveryPart)) {
      return false;
    }
    return plan.keySet().stream().anyMatch(it -> it.kind() == RecordKind.PRINCIPAL)
        ? unanswered.isEmpty()
        : plan.size() >= number(change, "edits");
  }

  private boolean hasEveryPart(SortedMap<Integer, JsonNode> parts) {
    JsonNode any = parts.firstEntry().getValue();
    return !any.has("part") || text(any, "part").endsWith("/" + parts.size());
  }

  private PastChange found() {
    if (!isWhole()) {
      throw unanswered.isEmpty()
          ? new Refused(
              Refusal.UNKNOWN_SUBJECT,
              "The audit log has no whole change of records at index " + index + ".")
          : new Refused(
              Refusal.CONFLICT,
              "The records of change %d may be in %s, which did not answer."
                  .formatted(index, String.join(" or ", unanswered)));
    }
    var steps = new ArrayList<Step>();
    lastPlan().forEach((named, parts) -> steps.add(stepOf(named, parts)));
    return new PastChange(index, steps, later);
  }

  private static Step stepOf(Named named, SortedMap<Integer, JsonNode> parts) {
    JsonNode first = parts.firstEntry().getValue();
    if (first.has("requested_role")) {
      throw Refused.invalid("That is a step of a request for a role. Deny it, or ask again.");
    }
    return new Step(
        named,
        joined(parts, "before"),
        joined(parts, "after"),
        List.of(text(first, "changed").split(" ")));
  }

  private static String joined(SortedMap<Integer, JsonNode> parts, String field) {
    return parts.values().stream().map(it -> text(it, field)).collect(Collectors.joining());
  }

  private static String text(JsonNode record, String field) {
    return record.path(field).asString("");
  }

  private static long number(JsonNode record, String field) {
    return record.has(field) ? Long.parseLong(text(record, field)) : 0;
  }
}
