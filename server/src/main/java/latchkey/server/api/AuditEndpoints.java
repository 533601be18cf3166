package latchkey.server.api;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.api.AuditQuery;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Found;
import latchkey.audit.Gap;
import latchkey.audit.Key;
import latchkey.audit.Landmark;
import latchkey.audit.Place;
import latchkey.audit.Search;
import latchkey.audit.Stored;
import latchkey.audit.proof.Checkpoint;
import latchkey.model.Names;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Layout;
import latchkey.model.names.Abbreviations;
import latchkey.model.policy.Need;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;
import latchkey.wire.Codec;
import latchkey.wire.MalformedException;
import tools.jackson.core.JsonGenerator;

/** Searches the whole cluster's audit log, for whoever may read. */
record AuditEndpoints(Broker broker, ClusterSearch cluster) {
  static final String EVENT = "search_audit";
  private static final int DEFAULT_LIMIT = 1000;
  private static final Pattern LOCKED = Pattern.compile("\"outcome\":\"(code_)?locked\"");
  private static final String WRONG = "\"outcome\":\"bad_credentials\"";

  /** Where a page ended. Members that were silent are not waited for again. */
  private record Cursor(Place after, List<String> silent) {
    static final Codec<Cursor> CODEC = Codec.of(Cursor.class);

    static Cursor parse(String text) {
      try {
        return CODEC.decode(Base64.getUrlDecoder().decode(text));
      } catch (IllegalArgumentException | MalformedException e) {
        throw Refused.invalid("'after' must be the 'next' of an earlier page.");
      }
    }

    String text() {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(this));
    }
  }

  private record Page(List<String> records, Optional<Place> through) {}

  List<Endpoint> all() {
    return List.of(
        Endpoint.get(
            "/v1/audit",
            call ->
                broker
                    .bearers()
                    .judge(call.bearer(), Need.READ, EVENT, call.source())
                    .thenComposeAsync(admin -> search(admin, call))));
  }

  private CompletableFuture<Reply> search(SignIn by, Call call) {
    var given =
        Parameters.of(
            call, "user", "device", "event", "command", "outcome", "since", "until", "after",
            "limit");
    var filter = AuditFilter.of(given);
    int limit = (int) given.number("limit", DEFAULT_LIMIT, 1, AuditQuery.MAX_LIMIT);
    Optional<Cursor> cursor = given.find("after").map(Cursor::parse);
    Place since = Place.before(given.timeMs("since").orElse(0L));
    var search =
        new Search(
            keys(given),
            cursor.map(Cursor::after).filter(place -> place.compareTo(since) > 0).orElse(since),
            given.timeMs("until").orElse(Long.MAX_VALUE),
            limit);

    String filters =
        String.join(
            " ",
            Stream.concat(
                    search.keys().stream().map(it -> Names.fold(it.kind() + "=") + it.name()),
                    filter.words())
                .toList());
    noteSearch(broker, by, filters, call);
    // The first page asks for them all, so that a silent shard holds up no other.
    CompletableFuture<Set<String>> stranded =
        cursor.isPresent()
            ? CompletableFuture.completedFuture(Set.of())
            : broker.regionsWithStrandedRecords(since.timeMs(), search.untilMs());
    Set<String> skipped = Set.copyOf(cursor.map(Cursor::silent).orElse(List.of()));
    CompletableFuture<List<Landmark>> landmarks =
        cursor.isPresent()
            ? CompletableFuture.completedFuture(List.of())
            : broker.servers().landmarks(since.timeMs(), search.untilMs());
    // Every landmark is older than the search, which waits for such records to be copied.
    CompletableFuture<Set<String>> doubted =
        landmarks.thenCompose(_ -> stranded).exceptionally(_ -> everyRegion());
    return CompletableFuture.allOf(stranded, doubted)
        .thenCompose(
            _ ->
                cluster.search(
                    filter.narrowing(search),
                    skipped,
                    landmarks.exceptionally(_ -> List.of()).resultNow()))
        .thenApplyAsync(
            page ->
                reply(
                    shown(by, page.answer().found(), filter, limit),
                    page.answer(),
                    doubted.resultNow(),
                    page.gaps()));
  }

  static void noteSearch(Broker broker, SignIn by, String filters, Call call) {
    String signIn = by.subject().id();
    broker
        .audit()
        .note(
            EVENT, "outcome", "ok", "sign_in", signIn, "filters", filters, "source", call.source());
  }

  /** Only the directory can say that a region has lost no records. */
  private Set<String> everyRegion() {
    return new TreeSet<>(broker.layout().regions().stream().map(Layout.Region::name).toList());
  }

  private List<Key> keys(Parameters given) {
    var keys = new ArrayList<Key>();
    given
        .find("user")
        .ifPresent(
            it ->
                keys.add(
                    new Key(Key.Kind.USER, Abbreviations.principalOf(it, broker.view().estate()))));
    given.find("device").ifPresent(it -> keys.add(new Key(Key.Kind.DEVICE, Names.device(it))));
    given.find("event").ifPresent(it -> keys.add(new Key(Key.Kind.EVENT, event(it))));
    return keys;
  }

  /** An empty result for a name that is no event's would say that nothing had happened. */
  private static String event(String given) {
    String event = Names.fold(given);
    if (!AuditQuery.EVENTS.contains(event)) {
      throw Refused.invalid(
          "There is no such event. A login is 'redeem', and a command is 'account'. The events are: "
              + String.join(", ", AuditQuery.EVENTS)
              + ".");
    }
    return event;
  }

  /** The records are JSON already, and go out as they are stored, but for secrets. */
  private Page shown(SignIn by, Found found, AuditFilter filter, int limit) {
    var remasking = new Remasking(Platforms.in(broker::view));
    boolean seesLocks = broker.knowledge().authorityOf(by).seesCodeLocks();
    Stream<String> lines =
        found
            .lines()
            .lines()
            .map(remasking::apply)
            .map(it -> seesLocks ? it : Checkpoint.withheld(asItsCallerHeard(it)));
    if (filter.keepsAll()) {
      return new Page(lines.toList(), found.through());
    }
    List<Stored> kept =
        lines
            .map(it -> requireNonNull(Stored.parse(it)))
            .filter(filter::keeps)
            .limit(limit)
            .toList();
    return new Page(
        kept.stream().map(Stored::json).toList(),
        kept.size() == limit ? Optional.of(kept.getLast().place()) : found.through());
  }

  private static Reply reply(
      Page page, ClusterSearch.Answer answer, Set<String> stranded, List<Gap> gaps) {
    var unanswered = new LinkedHashSet<>(answer.unanswered());
    unanswered.addAll(stranded);
    gaps.forEach(gap -> unanswered.add(gap.region()));
    return Reply.json(
        StreamedJson.object(
            json -> {
              json.writeArrayPropertyStart("records");
              page.records().forEach(json::writeRawValue);
              json.writeEndArray().writeArrayPropertyStart("unanswered");
              unanswered.forEach(json::writeString);
              json.writeEndArray();
              write(gaps, json);
              page.through()
                  .map(place -> new Cursor(place, List.copyOf(answer.silent())).text())
                  .ifPresent(next -> json.writeStringProperty("next", next));
              page.through()
                  .ifPresent(
                      place ->
                          json.writeStringProperty(
                              "reached", Instant.ofEpochMilli(place.timeMs()).toString()));
            }));
  }

  private static void write(List<Gap> gaps, JsonGenerator json) {
    if (gaps.isEmpty()) {
      return;
    }
    json.writeArrayPropertyStart("gaps");
    for (Gap gap : gaps) {
      json.writeStartObject().writeStringProperty("region", gap.region());
      if (gap.fromMs() != 0) {
        json.writeStringProperty("since", Instant.ofEpochMilli(gap.fromMs()).toString());
      }
      json.writeStringProperty("until", Instant.ofEpochMilli(gap.untilMs()).toString());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Only a right password gets as far as a lock. A quote inside a value is always escaped. */
  private static String asItsCallerHeard(String record) {
    return record.contains("\"event\":\"sign_in\"") && !record.contains(",\"key\":")
        ? LOCKED.matcher(record).replaceFirst(WRONG)
        : record;
  }
}
