package latchkey.server.api;

import static java.util.Comparator.comparingLong;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import latchkey.api.RecordKind;
import latchkey.feed.View;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.estate.Account;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.marks.Marks;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Requests;
import latchkey.server.api.RecordedEdits.Recorded;
import tools.jackson.databind.JsonNode;

/**
 * Works out an earlier estate from today's and the audit log. The first edit of a record since then
 * has its value of that time as {@code before}, whether or not that edit was saved. Give it the
 * records in time order, and call its methods in the order in which they stand.
 */
final class Rewind {
  /**
   * Its secrets are not those of the time.
   *
   * @param locks by subject's id, whether it was locked, for those whose locks have changed since
   */
  record Past(long timeMs, Estate estate, Map<String, Boolean> locks) {}

  private record Named(RecordKind kind, String name) {}

  /** The parts of one edit's {@code before}. */
  private record First(String requestId, long basis, TreeMap<Integer, String> parts) {}

  private final View view;
  private final long timeMs;
  private final Map<Named, First> firstEdits = new LinkedHashMap<>();

  /** By subject's id, how many of the locks since then still stand, and the first mark's index. */
  private final Map<String, Integer> newerLocks = new HashMap<>();

  private final Map<String, Long> firstMarks = new HashMap<>();
  private final Set<String> marksSeen = new HashSet<>();
  private final Set<String> unlockedSince = new HashSet<>();

  private final List<JsonNode> steps = new ArrayList<>();

  /** By request id, whether some attempt is known to have been saved, or else to have failed. */
  private final Map<String, Boolean> saved = new HashMap<>();

  private Estate estate;

  Rewind(View view, long timeMs) {
    this.view = view;
    this.timeMs = timeMs;
    estate = view.estate();
  }

  /** Takes a {@code mark} of that time or later. */
  void takeMark(JsonNode mark) {
    String kind = text(mark, "kind");
    String subject = text(mark, "subject");
    boolean isOfALock = kind.equals("lock") || kind.equals("unlock");
    if (!isOfALock
        || !mark.has("index")
        || !marksSeen.add(kind + subject + ' ' + text(mark, "index"))) {
      return;
    }
    firstMarks.merge(subject, Long.parseLong(text(mark, "index")), Math::min);
    if (newerLocks.merge(subject, kind.equals("lock") ? 1 : -1, Integer::sum) < 0) {
      unlockedSince.add(subject);
    }
  }

  /** Takes an {@code edit} of that time or later. */
  void takeEdit(JsonNode edit) {
    Optional<RecordKind> kind =
        Stream.of(RecordKind.values()).filter(it -> edit.has(it.word())).findFirst();
    if (kind.isEmpty() || isARequestStep(edit)) {
      return;
    }
    var named = new Named(kind.get(), text(edit, kind.get().word()));
    var first = new First(text(edit, "request_id"), edit.path("basis").asLong(0), new TreeMap<>());
    first =
        firstEdits.merge(
            named, first, (known, next) -> next.basis() < known.basis() ? next : known);
    if (first.requestId().equals(text(edit, "request_id"))
        && first.basis() == edit.path("basis").asLong(0)) {
      int part = edit.has("part") ? Integer.parseInt(text(edit, "part").split("/", 2)[0]) : 1;
      first.parts().put(part, text(edit, "before"));
    }
    if (firstEdits.size() > ChangePlan.MAX_RECORDS) {
      throw Refused.invalid("Too many records have changed since then.");
    }
  }

  /** Gives the time from which a request may have been approved that still held then. */
  long undoEdits(RecordedEdits planner) {
    edit(
        grants().filter(it -> it.request().isPresent()).map(it -> new Edit.RemoveGrant(it.name())));
    var records = new ArrayList<Recorded>();
    firstEdits.forEach(
        (named, first) ->
            records.add(
                new Recorded(named.kind(), named.name(), String.join("", first.parts().values()))));
    try {
      estate = records.isEmpty() ? estate : planner.after(records, estate, view.level());
    } catch (Refused misfit) {
      throw Refused.invalid(
          "The records of that time do not fit together, as when a change was under way: "
              + misfit.getMessage());
    }
    return timeMs
        - grants()
            .filter(it -> it.onRequest().isPresent())
            .mapToLong(Requests::longestMs)
            .max()
            .orElse(0);
  }

  /** Takes an {@code edit} of the time that {@link #undoEdits} gave, or later. */
  void takeRequestStep(JsonNode edit) {
    if (isARequestStep(edit) && timeOf(edit) < timeMs && !text(edit, "action").equals("request")) {
      steps.add(edit);
    }
  }

  /** The same for a {@code change}. */
  void takeOutcome(JsonNode change) {
    if (!text(change, "outcome").equals("unknown_outcome") && !change.has("marks")) {
      saved.merge(
          text(change, "request_id"), text(change, "outcome").equals("ok"), Boolean::logicalOr);
    }
  }

  /** An approval whose outcome is unknown counts, and such a denial does not. */
  Past past() {
    var approved = new HashMap<String, JsonNode>();
    for (JsonNode step : steps) {
      boolean approves = text(step, "action").equals("approve");
      if (saved.getOrDefault(text(step, "request_id"), approves)) {
        approved.compute(text(step, "grant"), (_, _) -> approves ? step : null);
      }
    }
    edit(approved.values().stream().flatMap(it -> grantOf(it).stream()).map(Edit.PutGrant::new));
    var locks = new HashMap<String, Boolean>();
    firstMarks.forEach(
        (id, index) -> locks.put(id, unlockedSince.contains(id) || hasALockBefore(id, index)));
    return new Past(timeMs, estate, locks);
  }

  private Optional<Grant> grantOf(JsonNode approval) {
    Account account = estate.accounts().get(text(approval, "user"));
    String role = text(approval, "requested_role");
    List<String> devices =
        Stream.of(text(approval, "devices").split(" ", -1))
            .filter(it -> estate.devices().get(it) != null)
            .toList();
    long durationMs = Settings.parseDuration(text(approval, "duration")).toMillis();
    return grants()
        .filter(rule -> rule.onRequest().isPresent() && rule.role().equals(role))
        .filter(rule -> account != null && rule.covers(account.principal()) && !devices.isEmpty())
        .filter(rule -> !approval.has("under") || rule.name().equals(text(approval, "under")))
        .max(
            comparingLong(
                rule ->
                    devices.stream()
                        .map(estate.devices()::get)
                        .filter(it -> it != null && rule.covers(it))
                        .count()))
        .map(
            rule ->
                Requests.approved(
                    text(approval, "grant"),
                    rule,
                    text(approval, "user"),
                    devices,
                    timeOf(approval),
                    durationMs));
  }

  private boolean hasALockBefore(String subject, long index) {
    Marks.Standing standing = view.marks().standings().get(subject);
    return standing != null && standing.locks().anyMatch(lock -> lock.index() < index);
  }

  private Stream<Grant> grants() {
    return estate.policy().grants().values().stream();
  }

  private void edit(Stream<? extends Edit> edits) {
    var editor = new EstateEditor(estate);
    edits.toList().forEach(editor::apply);
    estate = editor.done();
  }

  private static boolean isARequestStep(JsonNode edit) {
    return edit.has("requested_role");
  }

  private static long timeOf(JsonNode record) {
    return Instant.parse(text(record, "time")).toEpochMilli();
  }

  private static String text(JsonNode record, String field) {
    return record.path(field).asString("");
  }
}
