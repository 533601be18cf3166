package latchkey.server.metrics;

import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.audit.ClusterSearch;
import latchkey.consensus.MemberStatus;
import latchkey.model.Standing;
import latchkey.model.layout.Layout;
import latchkey.runtime.Loop;
import latchkey.runtime.Series;
import latchkey.server.Broker;

/**
 * Members have no HTTP port, so each server speaks for those that it watches. The watchers of a
 * region's first shard also speak for its directory member, and say whether it can save.
 *
 * <p>The histograms take one figure from each member in each period, and not one for each entry. A
 * right password makes an entry and a wrong one does not, so their number must stay private.
 */
public final class MemberMetrics {
  private static final int PERIODS_PER_QUESTION_IN_A_CUT = 12;
  private static final String UNREACHABLE = "unreachable";
  private static final List<String> STATES = List.of("leader", "follower", "waiting", UNREACHABLE);

  private final Broker broker;
  private final UpkeepMetrics upkeeps;
  private final Map<String, String> states = new ConcurrentHashMap<>();
  private final Set<String> unwell = ConcurrentHashMap.newKeySet();
  private final Set<String> withoutCopies = ConcurrentHashMap.newKeySet();
  private final Histogram commits;
  private final Histogram syncs;
  private final String region;
  private volatile List<String> watched;
  private volatile boolean canSave = true;
  private long periodsInCut;

  private MemberMetrics(
      PrometheusRegistry metrics, Broker broker, UpkeepMetrics upkeeps, String region) {
    this.upkeeps = upkeeps;
    this.broker = broker;
    this.region = region;
    watched = membersToWatch();
    Series.gauges(
        metrics,
        "latchkey_member_state",
        "1 for the state that a member of this region is in.",
        gauge -> {
          for (String member : watched) {
            String present = states.get(member);
            STATES.forEach(state -> gauge.call(state.equals(present) ? 1 : 0, member, state));
          }
        },
        "member",
        "state");
    Series.gauges(
        metrics,
        "latchkey_member_unwell",
        "1 while a member of this region answers, but is unwell or behind its group.",
        gauge -> watched.forEach(member -> gauge.call(isUnwell(member) ? 1 : 0, member)),
        "member");
    Series.gauges(
        metrics,
        "latchkey_cannot_revoke",
        "1 while the directory commits nothing for this server, so that no revocation is saved.",
        gauge -> {
          if (watched.contains(Layout.directoryMember(region))) {
            gauge.call(canSave ? 0 : 1);
          }
        });
    commits =
        Series.seconds(
            metrics,
            "latchkey_member_commit_seconds",
            "The slowest commit of a leading member in each 5 s.",
            "member");
    syncs =
        Series.seconds(
            metrics,
            "latchkey_member_sync_seconds",
            "The slowest write to a member's log in each 5 s.",
            "member");
    watched.forEach(commits::initLabelValues);
    watched.forEach(syncs::initLabelValues);
  }

  public static void register(
      PrometheusRegistry metrics,
      Broker broker,
      ClusterSearch audit,
      UpkeepMetrics upkeeps,
      Loop loop,
      String region) {
    var all = new MemberMetrics(metrics, broker, upkeeps, region);
    loop.every(MemberStatus.WINDOW_MS, () -> all.askAll(audit));
  }

  private List<String> membersToWatch() {
    Layout layout = broker.layout();
    var members = new ArrayList<String>();
    for (Layout.Shard shard : layout.shards()) {
      if (shard.region() == layout.indexOf(region) && broker.watches(shard)) {
        if (shard.isWitness()) {
          members.add(Layout.directoryMember(region));
        }
        members.addAll(layout.members(shard));
      }
    }
    return List.copyOf(members);
  }

  private void askAll(ClusterSearch audit) {
    watched = membersToWatch();
    upkeeps.keepOnly(watched);
    states.keySet().retainAll(watched);
    for (String member : watched) {
      ask(member);
      askForCopies(member, audit);
    }
    if (watched.contains(Layout.directoryMember(region))) {
      askDirectory();
    }
  }

  /** A region that is cut can seldom save, and each question then costs a long search. */
  private void askDirectory() {
    Standing standing = broker.status().standing();
    periodsInCut = standing == Standing.CUT || standing == Standing.STALE ? periodsInCut + 1 : 0;
    if (periodsInCut == 1) {
      canSave = false;
    } else if (periodsInCut % PERIODS_PER_QUESTION_IN_A_CUT == 0) {
      broker.canSave().thenAccept(can -> canSave = can);
    }
  }

  private boolean isUnwell(String member) {
    return unwell.contains(member)
        || (withoutCopies.contains(member) && !UNREACHABLE.equals(states.get(member)));
  }

  private void askForCopies(String member, ClusterSearch audit) {
    audit
        .isSilent(member)
        .thenApply(silent -> silent ? withoutCopies.add(member) : withoutCopies.remove(member));
  }

  private void ask(String member) {
    broker
        .describe(member)
        .whenComplete(
            (status, failure) -> {
              states.put(member, failure == null ? status.state() : UNREACHABLE);
              if (failure == null && status.trouble().isPresent()) {
                unwell.add(member);
              } else {
                unwell.remove(member);
              }
              if (failure == null) {
                status.upkeep().ifPresent(it -> upkeeps.heard(member, it));
                syncs.labelValues(member).observe(Unit.millisToSeconds(status.slowestSyncMs()));
                if (status.leader()) {
                  commits
                      .labelValues(member)
                      .observe(Unit.millisToSeconds(status.slowestCommitMs()));
                }
              }
            });
  }
}
