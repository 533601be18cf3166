package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.api.ListReply;
import latchkey.api.RecordKind;
import latchkey.api.Slugs;
import latchkey.api.WhoamiReply;
import latchkey.audit.ClusterSearch;
import latchkey.directory.CodeLocks;
import latchkey.feed.Knowledge;
import latchkey.feed.View;
import latchkey.linux.Priority;
import latchkey.model.Names;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.marks.LocalLocks;
import latchkey.model.names.Abbreviations;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Need;
import latchkey.model.policy.Requests;
import latchkey.runtime.Throttle;
import latchkey.server.Broker;
import latchkey.server.admin.LocalLocking;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;

/**
 * Reads the estate back from this server's mirror, so it works in a cut. One thread of low priority
 * makes every page, and callers take turns at it.
 */
final class ReadEndpoints implements AutoCloseable {
  private static final String EVENT = "read_estate";
  private static final Throttle.Limits PAGES = new Throttle.Limits(1, 256, 2, 5000, 3000);

  /** A caller who was judged, and what the server knew at that moment. */
  private record Reader(SignIn by, Knowledge known, long timeMs, String state) {
    View view() {
      return known.view();
    }

    /** In a catch-up this reads every notice, so leave it to the thread that makes pages. */
    Rows.Enforced enforced() {
      return new Rows.Enforced(known.enforcedMarks(), known.localLocks(), timeMs);
    }

    Map<String, Object> about() {
      return new LinkedHashMap<>(Map.of("index", view().index(), "state", state));
    }
  }

  private final Broker broker;
  private final Throttle turns;
  private final PastEstates pastEstates;
  private final Rows rows = new Rows();
  private final HeldEstates snapshots = new HeldEstates();
  private final ScheduledExecutorService worker =
      Executors.newSingleThreadScheduledExecutor(
          Priority.lowered(Thread.ofPlatform().daemon().name("api-reads").factory()));

  ReadEndpoints(Broker broker, ClusterSearch auditLog) {
    this.broker = broker;
    pastEstates = new PastEstates(broker, auditLog, worker);
    turns = broker.pressure().throttle(PAGES);
  }

  List<Endpoint> all() {
    var all = new ArrayList<Endpoint>();
    for (RecordKind kind : RecordKind.values()) {
      all.add(Endpoint.get("/v1/" + kind.plural(), call -> records(kind, call)));
    }
    all.add(Endpoint.get("/v1/locked", this::locked));
    all.add(Endpoint.get("/v1/access", this::access));
    all.add(Endpoint.get("/v1/whoami", this::whoami));
    return all;
  }

  private CompletableFuture<Reply> records(RecordKind kind, Call call) {
    boolean forASync = kind == RecordKind.DEVICE || kind == RecordKind.PLATFORM;
    return judge(call, forASync ? Need.READ_DEVICES : Need.READ)
        .thenCompose(reader -> audited(reader, call, () -> records(kind, reader, call)));
  }

  private Reply records(RecordKind kind, Reader reader, Call call) {
    Parameters given =
        switch (kind) {
          case PRINCIPAL ->
              Parameters.of(call, "name", "group", "only", "snapshot", "after", "limit");
          case DEVICE -> Parameters.of(call, "name", "group", "snapshot", "after", "limit");
          case PLATFORM -> Parameters.of(call, "name", "only", "snapshot", "after", "limit");
          default -> Parameters.of(call, "name", "snapshot", "after", "limit");
        };
    var choice =
        new Rows.Choice(
            given.find("name").map(name -> checked(kind, name)).orElse(null),
            given.find("group").map(name -> Names.label("group", Slugs.group(name))).orElse(null),
            given.find("only").map(word -> only(kind, word)).orElse(null));
    Paging paging = Paging.of(given);
    Map<String, Object> about = reader.about();
    Optional<String> snapshot =
        given
            .find("snapshot")
            .map(name -> name.equals(ListReply.NEW_SNAPSHOT) ? hold(reader.view()) : name);
    snapshot.ifPresent(name -> about.put("snapshot", name));
    Estate estate =
        snapshot.map(name -> snapshots.get(name, nowMs())).orElse(reader.view().estate());
    return paging.reply(
        rows.records(kind, estate, reader.enforced(), choice, paging.after()), about);
  }

  private String hold(View view) {
    if (snapshots.isEmpty()) {
      dropIdleSnapshotsLater();
    }
    return snapshots.hold(view, nowMs());
  }

  private void dropIdleSnapshotsLater() {
    worker.schedule(
        () -> {
          snapshots.dropIdle(nowMs());
          if (!snapshots.isEmpty()) {
            dropIdleSnapshotsLater();
          }
        },
        HeldEstates.IDLE_MS,
        MILLISECONDS);
  }

  private static Rows.Only only(RecordKind kind, String word) {
    Rows.Only[] choices =
        kind == RecordKind.PLATFORM
            ? new Rows.Only[] {Rows.Only.OWN}
            : new Rows.Only[] {Rows.Only.ADMINS, Rows.Only.UNENROLLED};
    return Specs.choice(choices, word, "only");
  }

  /** Only the directory knows the wrong-code locks. Without it, the others are still listed. */
  private CompletableFuture<Reply> locked(Call call) {
    return judge(call, Need.READ_LOCKS)
        .thenCompose(
            reader -> {
              Paging paging = Paging.of(Parameters.of(call, "after", "limit"));
              int most = paging.limit() + 1;
              Map<String, Object> about = reader.about();
              if (reader.known().isOverdue()) {
                noteMissing(
                    "This server is late with the newest changes, which may be locks.", about);
              }
              var local = broker.localLocking().everywhere();
              return codeLocksFor(reader, paging.after(), most)
                  .exceptionally(
                      failure -> {
                        Refused refused = Refused.in(failure);
                        noteMissing(
                            "Locks for wrong codes are not listed. "
                                + (refused == null ? "" : refused.getMessage()),
                            about);
                        return new CodeLocks(List.of());
                      })
                  .thenCombine(
                      local,
                      (byCodes, listing) -> {
                        noteUnanswered(listing, about);
                        return byCodes;
                      })
                  .thenCompose(
                      byCodes ->
                          audited(
                              reader,
                              call,
                              () ->
                                  paging.reply(
                                      rows.locks(
                                          reader.enforced().marks(),
                                          byCodes,
                                          local.resultNow(),
                                          paging.after(),
                                          most),
                                      about)));
            });
  }

  private CompletableFuture<CodeLocks> codeLocksFor(Reader reader, String after, int most) {
    return broker.knowledge().authorityOf(reader.by()).seesCodeLocks()
        ? broker.changes().codeLocksAfter(after, most)
        : CompletableFuture.completedFuture(new CodeLocks(List.of()));
  }

  private static void noteUnanswered(LocalLocking.Listing listing, Map<String, Object> about) {
    if (!listing.unanswered().isEmpty()) {
      noteMissing(
          "Local locks in " + String.join(" and ", listing.unanswered()) + " may be missing.",
          about);
    }
  }

  private static void noteMissing(String note, Map<String, Object> about) {
    about.merge("missing", note, (earlier, _) -> earlier + " " + note);
  }

  /** Anyone may ask about themselves. */
  private CompletableFuture<Reply> access(Call call) {
    List<String> named = call.query().getOrDefault("principal", List.of());
    boolean own =
        !call.query().containsKey("device")
            && !call.query().containsKey("at")
            && SignIn.verify(call.bearer(), broker.keyring())
                .filter(by -> named.stream().map(Names::fold).allMatch(by.principal()::equals))
                .isPresent();
    return (own ? judge(call) : judge(call, Need.READ))
        .thenCompose(
            reader ->
                pastOf(reader, call)
                    .thenCompose(past -> audited(reader, call, () -> access(reader, past, call))));
  }

  private CompletableFuture<Optional<Rewind.Past>> pastOf(Reader reader, Call call) {
    return new Parameters(call.query())
        .timeMs("at")
        .map(timeMs -> pastEstates.at(timeMs, reader.view()).thenApply(Optional::of))
        .orElse(completedFuture(Optional.empty()));
  }

  private Reply access(Reader reader, Optional<Rewind.Past> past, Call call) {
    var given = Parameters.of(call, "principal", "device", "at", "after", "limit");
    Optional<String> device = given.find("device");
    if (device.isPresent() && given.find("principal").isPresent()) {
      throw Refused.invalid("Give a principal or a device, not both.");
    }
    Paging paging = Paging.of(given);
    Estate estate = past.map(Rewind.Past::estate).orElse(reader.view().estate());
    Rows.Enforced enforced =
        past.map(
                it ->
                    new Rows.Enforced(
                        reader.view().marks(), LocalLocks.NONE, it.timeMs(), it.locks(), true))
            .orElseGet(reader::enforced);
    String principal =
        Abbreviations.principalOf(given.find("principal").orElse(reader.by().principal()), estate);
    Rows.Access access =
        device.isPresent()
            ? rows.to(
                Specs.known(RecordKind.DEVICE, Names.device(device.get()), estate.devices()::get),
                estate,
                enforced,
                paging.after())
            : rows.of(
                Specs.known(RecordKind.PRINCIPAL, principal, estate.accounts()::get).principal(),
                estate,
                enforced,
                paging.after());
    Map<String, Object> about = reader.about();
    if (paging.after().isEmpty()) {
      about.put("total", access.total().getAsLong());
    }
    return paging.reply(
        past.isPresent() ? access.rows().map(ReadEndpoints::withOnlyItsLock) : access.rows(),
        about);
  }

  /** The log does not say who had enrolled at an earlier time, or which keys worked. */
  private static Map<String, Object> withOnlyItsLock(Map<String, Object> row) {
    if (row.get("status") instanceof Map<?, ?> status) {
      row.put("status", Map.of("locked", Boolean.TRUE.equals(status.get("locked"))));
    }
    return row;
  }

  private CompletableFuture<Reply> whoami(Call call) {
    return broker
        .bearers()
        .judgeEitherKind(call.bearer())
        .thenApply(this::reader)
        .thenCompose(reader -> inTurn(reader, () -> whoami(reader)));
  }

  private static List<AdminRight> rightsOf(SignIn by, Principal self) {
    if (!by.isForAnEmergency()) {
      return self.adminRights();
    }
    return Need.EXTEND.isMetBy(self) ? List.of(AdminRight.EXTEND) : List.of();
  }

  private static Reply whoami(Reader reader) {
    SignIn by = reader.by();
    Principal self = Specs.knownPrincipal(reader.view(), by.principal());
    var requests = new Requests(reader.view().estate(), self);
    long nowMs = reader.timeMs();
    return Bodies.reply(
        new WhoamiReply(
            self.name(),
            Names.fold(self.kind().name()),
            self.groups(),
            self.admin() && !by.isForAnEmergency(),
            rightsOf(by, self).stream().map(AdminRight::word).toList(),
            self.inviteGroups(),
            by.subject().id(),
            by.keyId(),
            Instant.ofEpochMilli(by.expiresAtMs()),
            Rows.grants(reader.view().estate(), grant -> grant.covers(self)).stream()
                .filter(it -> it.emergency() || !by.isForAnEmergency())
                .filter(
                    it ->
                        it.request().isPresent()
                            ? requests.stateOf(it, nowMs).equals("approved")
                            : !it.conditions().haveEndedAt(nowMs))
                .map(GrantSpecs::of)
                .toList(),
            reader.view().index(),
            reader.state()));
  }

  private CompletableFuture<Reader> judge(Call call, Need need) {
    return broker
        .bearers()
        .judge(call.bearer(), need, EVENT, call.source())
        .thenApply(this::reader);
  }

  private CompletableFuture<Reader> judge(Call call) {
    return broker.bearers().judge(call.bearer()).thenApply(this::reader);
  }

  private Reader reader(SignIn by) {
    Standing standing = broker.status().standing();
    Knowledge known = broker.knowledge();
    return new Reader(
        by,
        known,
        broker.timeMs(),
        standing == Standing.CURRENT && !known.isWhole() ? "behind" : standing.label());
  }

  private CompletableFuture<Reply> audited(Reader reader, Call call, Supplier<Reply> page) {
    return inTurn(
        reader,
        () -> {
          Reply reply = sayingIfBehind(reader, page);
          var given = new Parameters(call.query());
          List<String> filters =
              Stream.of("name", "group", "only", "principal", "device", "at")
                  .flatMap(name -> given.find(name).map(it -> name + "=" + it).stream())
                  .toList();
          broker
              .audit()
              .note(
                  EVENT,
                  "outcome",
                  "ok",
                  "sign_in",
                  reader.by().subject().id(),
                  "list",
                  call.path().substring("/v1/".length()),
                  "filters",
                  String.join(" ", filters),
                  "source",
                  call.source());
          return reply;
        });
  }

  /** A record that this server lacks may have been added elsewhere. */
  private static Reply sayingIfBehind(Reader reader, Supplier<Reply> page) {
    try {
      return page.get();
    } catch (Refused e) {
      if (e.refusal() != Refusal.UNKNOWN_SUBJECT
          || reader.state().equals(Standing.CURRENT.label())) {
        throw e;
      }
      throw new Refused(
          e.refusal(),
          "%s This server is %s, so changes after index %d are missing."
              .formatted(e.getMessage(), reader.state(), reader.view().index()));
    }
  }

  private CompletableFuture<Reply> inTurn(Reader reader, Supplier<Reply> work) {
    return turns
        .enter(reader.by().principal())
        .thenCompose(
            admitted ->
                admitted
                    ? supplyAsync(work, worker).whenComplete((_, _) -> turns.leave())
                    : failedFuture(new Refused(Refusal.OVERLOADED)));
  }

  private String checked(RecordKind kind, String name) {
    return switch (kind) {
      case PRINCIPAL -> Abbreviations.principalOf(name, broker.view().estate());
      case DEVICE -> Names.device(name);
      default -> Names.label(kind.word(), name);
    };
  }

  private static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void close() {
    worker.shutdownNow();
  }
}
