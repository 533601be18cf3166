package latchkey.server.login;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.estate.Device;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.Place;
import latchkey.model.layout.Layout;
import latchkey.model.platforms.Line;
import latchkey.server.Core;
import latchkey.server.decide.Asker;
import latchkey.server.decide.LineCache;
import latchkey.server.login.Logins.Sameness;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.logins.Accounted;
import latchkey.store.logins.SessionRecord;
import latchkey.store.logins.SessionRecord.Kind;
import latchkey.wire.Feature;

/**
 * Tells shards of the starts and stops of sessions, in batches, after the devices have had their
 * replies. Only listings, disconnects and clean-up depend on them. Any thread may add one.
 */
final class SessionReports {
  /** {@code line} is the asker's, but in a copy for a former record. */
  private record Report(Kind kind, Asker asker, Line line, String task, long id, long cameAtMs) {
    Report(Kind kind, Asker asker, String task, long id, long cameAtMs) {
      this(kind, asker, asker.line(), task, id, cameAtMs);
    }
  }

  /**
   * {@code copies} are for a region that may stand in on a line whose name does not say so, or for
   * a former record's home.
   */
  private record Route(Layout.Shard shard, boolean copies) {}

  /**
   * How long each report waits for company. A read of its line lists a session again, so the read
   * for its last command must also have time to arrive before its stop.
   */
  private static final long GATHER_MS = 50;

  /**
   * A shard applies a batch in one go, while logins wait. So a busy server sends about this many at
   * a time, and sends more often.
   */
  private static final int USUAL_BATCH = 24;

  private static final long LEAST_GAP_MS = 3;

  private static final long TIMEOUT_MS = 5000;
  private static final long AGAIN_MS = 250;

  /** For how long a report follows a device that its shards say is elsewhere. */
  private static final long FOLLOW_MS = 30_000;

  /** In each queue. Beyond this the oldest are lost, and their sessions may stay listed. */
  private static final int MAX_WAITING = 50_000;

  private final Core core;
  private final LineCache cache;
  private final Deque<Report> unsorted = new ArrayDeque<>();
  private final Map<Route, Outbox> outboxes = new LinkedHashMap<>();

  SessionReports(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
  }

  void add(Kind kind, Asker asker, ShellRecord record) {
    long id = Sameness.ofRecord(kind == Kind.START ? "start" : "stop", asker, record).high();
    add(new Report(kind, asker, record.task(), id, core.loop.monotonicMs()));
  }

  private synchronized void add(Report report) {
    if (unsorted.isEmpty()) {
      core.loop.schedule(GATHER_MS, this::sort);
    }
    append(unsorted, report);
  }

  /** With no lease this server cannot say which record a box has, or which key that takes. */
  private synchronized List<Report> takeDue() {
    var due = new ArrayList<Report>();
    long latestMs = core.loop.monotonicMs() - GATHER_MS;
    boolean leased = core.lease.standing() != Standing.UNSURE;
    while (leased && !unsorted.isEmpty() && unsorted.getFirst().cameAtMs() <= latestMs) {
      due.add(unsorted.removeFirst());
    }
    if (!unsorted.isEmpty()) {
      long fullMs = GATHER_MS * USUAL_BATCH / unsorted.size();
      core.loop.schedule(
          leased ? Math.clamp(fullMs, LEAST_GAP_MS, GATHER_MS) : GATHER_MS, this::sort);
    }
    return due;
  }

  private void sort() {
    for (Report report : takeDue()) {
      Asker asker = report.asker();
      Device record = core.knowledge().estate().deviceAt(asker.address());
      if (record != null && asker.provenFor().test(record)) {
        post(
            new Report(
                report.kind(), asker.under(record), report.task(), report.id(), report.cameAtMs()));
      }
    }
    sendAll();
  }

  private void sendAll() {
    List.copyOf(outboxes.values()).forEach(Outbox::send);
  }

  /**
   * A device turns to another region's server when its own region, which would tell, is down. But
   * only the home knows whether a record that names no session may be one of its own.
   */
  private void post(Report report) {
    Layout layout = core.around.layout();
    Asker asker = report.asker();
    Layout.Shard holder = layout.holderOf(asker.device(), asker.line());
    append(outboxes.computeIfAbsent(new Route(holder, false), Outbox::new).waiting, report);
    if (asker.line().mayBeKeptAnywhere()
        && asker.line().hasTaskIds()
        && holder.region() != layout.indexOf(core.around.self().region())) {
      copyToStandIns(report, holder);
    }
    if (asker.line().hasTaskIds()) {
      copyToFormerRecords(report);
    }
  }

  /** For about a day after a rename or a move, a stop may be that of a shell from before it. */
  private void copyToFormerRecords(Report report) {
    View view = core.view();
    Device device = report.asker().device();
    Lineages lineages = view.estate().lineages();
    Lineage lineage = report.kind() == Kind.STOP ? lineages.of(device.name()) : null;
    if (lineage == null || !Feature.STOPS_FOR_FORMER_RECORDS.isOnAt(view.level())) {
      return;
    }
    Layout layout = core.around.layout();
    for (Place former : lineages.placesLeftSince(lineage, view.marks().horizon()).toList()) {
      Layout.Shard home = layout.homeOf(former);
      // A line that any region may keep has gone to the others already, under the present name.
      boolean moved =
          former.name().equals(device.name())
              && !home.equals(layout.homeOf(device))
              && !report.line().mayBeKeptAnywhere();
      if (moved || view.estate().devices().get(former.name()) == null) {
        report
            .line()
            .movedTo(former, Place.of(device))
            .map(
                it ->
                    new Report(
                        report.kind(),
                        report.asker(),
                        it,
                        report.task(),
                        report.id(),
                        report.cameAtMs()))
            .ifPresent(it -> copyTo(home, it));
      }
    }
  }

  private void copyToStandIns(Report report, Layout.Shard holder) {
    IntStream.range(0, Layout.REGIONS)
        .mapToObj(region -> core.around.layout().homeIn(region, report.asker().device().name()))
        .distinct()
        .filter(shard -> !shard.equals(holder))
        .forEach(shard -> copyTo(shard, report));
  }

  private void copyTo(Layout.Shard shard, Report report) {
    append(outboxes.computeIfAbsent(new Route(shard, true), Outbox::new).waiting, report);
  }

  private static void append(Deque<Report> queue, Report report) {
    if (queue.size() >= MAX_WAITING) {
      queue.removeFirst();
    }
    queue.addLast(report);
  }

  private SessionRecord recordOf(Report report) {
    Line line = report.line();
    return new SessionRecord(
        report.kind(),
        line,
        line.hasTaskIds() ? report.task() : "",
        report.id(),
        core.lease.timeAt(report.cameAtMs()));
  }

  /** One shard's reports. One batch is out at a time, so that they arrive in order. */
  private final class Outbox {
    final Deque<Report> waiting = new ArrayDeque<>();
    private final Route route;
    private final StoreClient shard;
    private boolean busy;

    Outbox(Route route) {
      this.route = route;
      shard = core.shard(route.shard());
    }

    void send() {
      if (busy || waiting.isEmpty()) {
        return;
      }
      busy = true;
      var batch = new ArrayList<Report>();
      while (!waiting.isEmpty() && batch.size() < SessionRecord.MAX_PER_BATCH) {
        batch.add(waiting.removeFirst());
      }
      send(batch, batch.stream().map(SessionReports.this::recordOf).toList());
    }

    /** A batch that its shard can never take is given up, or it would hold up all the rest. */
    private void send(List<Report> batch, List<SessionRecord> records) {
      shard
          .account(
              core.mirror.index(), new StoreCommand.Account(records, route.copies()), TIMEOUT_MS)
          .whenComplete(
              (accounted, failure) -> {
                if (failure == null) {
                  taken(batch, accounted);
                } else if (Refused.reasonOf(failure) != Refusal.INTERNAL
                    && Refused.reasonOf(failure).undecided()) {
                  core.loop.schedule(AGAIN_MS, () -> send(batch, records));
                  return;
                }
                busy = false;
                sendAll();
              });
    }

    private void taken(List<Report> batch, Accounted accounted) {
      for (Report report : batch) {
        if (report.kind() == Kind.START) {
          cache.sessionStarted(report.asker().line());
        } else {
          cache.sessionStopped(report.asker().line());
        }
      }
      for (long place : accounted.unexplained()) {
        Report report = batch.get((int) place);
        copyToStandIns(report, route.shard());
        if (!report.line().hasTaskIds()) {
          copyToFormerRecords(report);
        }
      }
      for (long place : accounted.misplaced()) {
        Report report = batch.get((int) place);
        if (core.loop.monotonicMs() - report.cameAtMs() < FOLLOW_MS) {
          add(report);
        }
      }
    }
  }
}
