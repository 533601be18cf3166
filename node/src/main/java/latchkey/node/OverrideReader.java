package latchkey.node;

import java.time.Duration;
import java.util.Set;
import latchkey.audit.ClusterSearch;
import latchkey.directory.AuditedDenials;
import latchkey.directory.DirectoryClient;
import latchkey.directory.UnreadAudit;
import latchkey.feed.Eras;
import latchkey.feed.View;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.restore.AuditSources;
import latchkey.restore.Basis;
import latchkey.restore.LaterRecords;
import latchkey.restore.LostDenials;
import latchkey.restore.Survivors;
import latchkey.server.Broker;
import latchkey.server.api.RecordedEdits;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After an override of the directory, reads the audit log for changes that were lost with every
 * witness that had them. Any server may, and the directory gives one of them the turn.
 */
final class OverrideReader {
  private static final Logger LOG = LoggerFactory.getLogger(OverrideReader.class);

  /** The witnesses go first, since they also know which locks were released again. */
  private static final Duration PERIOD = Duration.ofSeconds(3);

  private final Node node;
  private final Broker broker;
  private final ClusterSearch audit;
  private final DirectoryClient directory;

  private long lastIndex;
  private boolean due;
  private boolean busy;

  OverrideReader(Node node, Broker broker, ClusterSearch audit) {
    this.node = node;
    this.broker = broker;
    this.audit = audit;
    directory = new DirectoryClient(node.around);
  }

  void start() {
    node.loop.every(PERIOD.toMillis(), this::look);
  }

  private void look() {
    View view = broker.view();
    if (busy
        || broker.status().standing() != Standing.CURRENT
        || !Feature.AUDITED_OVERRIDES.isOnAt(view.level())) {
      return;
    }
    boolean isNew =
        Eras.of(view.index()) > Eras.of(lastIndex)
            || Eras.mayHaveBegunAgain(lastIndex, view.index());
    lastIndex = view.index();
    due |= isNew;
    if (due && !isNew) {
      busy = true;
      directory
          .beginReading()
          .thenApplyAsync(it -> it.isEmpty() || read(it.get()), Thread::startVirtualThread)
          .whenCompleteAsync(this::ended, node.loop);
    }
  }

  private void ended(@Nullable Boolean isDone, @Nullable Throwable failure) {
    busy = false;
    due = !Boolean.TRUE.equals(isDone);
    if (failure != null && Refused.in(failure) == null) {
      LOG.warn("The audit log could not be read for what an override has lost", failure);
    }
  }

  /** False if a member or a server may have more than the search has found. */
  private boolean read(UnreadAudit.Period period) {
    // In this order, a local lock that its region drops meanwhile is settled in the view.
    Set<Long> surviving = node.loop.call(new Survivors(node.around)::localLocks).join();
    View view = broker.view();
    long sinceMs = Math.max(0, period.sinceMs() - Restoring.AUDIT_MARGIN.toMillis());
    var sources = new AuditSources(new LaterRecords(new Basis(view), sinceMs));
    // What is whole before the search was whole during it.
    boolean isWhole =
        !broker.servers().anyFellSilent(sinceMs, period.untilMs()).join()
            && broker
                .servers()
                .landmarks(sinceMs, period.untilMs())
                .thenCompose(it -> audit.gaps(it, Set.of()))
                .join()
                .isEmpty();
    AuditSources.Missed missed = sources.search(audit);
    var planner = new RecordedEdits(broker.keyring(), broker.layout(), "never stored");
    for (AuditedDenials lost :
        LostDenials.in(sources.records(), period, view, planner, surviving)) {
      node.loop.call(() -> directory.deny(lost)).join();
    }
    if (!isWhole || !missed.regions().isEmpty()) {
      return false;
    }
    node.loop.call(() -> directory.endReading(period)).join();
    return true;
  }
}
