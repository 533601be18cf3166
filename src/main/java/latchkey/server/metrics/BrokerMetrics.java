package latchkey.server.metrics;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.consensus.MemberStatus;
import latchkey.model.Standing;
import latchkey.runtime.Loop;
import latchkey.runtime.Metrics;
import latchkey.server.Broker;
import latchkey.wire.Level;

/** The series that are read from a broker. A scrape itself never asks another process. */
public final class BrokerMetrics {
  private static final long MEMBERS_PERIOD_MS = 5000;
  private static final String UNREACHABLE = "unreachable";
  private static final List<String> MEMBER_STATES =
      List.of("leader", "follower", "waiting", UNREACHABLE);

  private BrokerMetrics() {}

  public static void register(Metrics metrics, Broker broker, Loop loop, String region) {
    metrics.counter(
        CountingAudit.AUTHORIZATIONS,
        CountingAudit.AUTHORIZATIONS_HELP,
        broker.authorizer()::permits,
        "outcome",
        "ok");
    metrics.gauge(
        "latchkey_level_committed",
        "The feature level that this server knows to be committed.",
        () -> broker.view().level());
    metrics.gauge(
        "latchkey_level_supported",
        "The newest feature level that this server supports.",
        () -> Level.NEWEST);
    registerLease(metrics, broker, region);
    registerMembers(metrics, broker, loop, region);
  }

  private static void registerLease(Metrics metrics, Broker broker, String region) {
    for (Standing state : Standing.values()) {
      metrics.gauge(
          "latchkey_state",
          "1 for the state that this server is in.",
          () -> broker.status().standing() == state ? 1 : 0,
          "region",
          region,
          "state",
          state.label());
    }
    metrics.gauge(
        "latchkey_mark_index",
        "The directory index that this server enforces.",
        () -> broker.status().markIndex());
    metrics.gauge(
        "latchkey_lease_left_seconds",
        "How long this server may serve without hearing from its witness.",
        () -> Math.max(0, broker.leaseLeftMs()) / 1000.0);
    metrics.gauge(
        "latchkey_confirmation_age_seconds",
        "Time since this region last heard a directory majority.",
        () -> broker.status().confirmationAgeMs() / 1000.0,
        "region",
        region);
    metrics.gauge(
        "latchkey_staleness_ceiling_seconds",
        "The confirmation age at which this region refuses.",
        () -> broker.settings().stalenessCeiling().toSeconds(),
        "region",
        region);
  }

  /** Members have no HTTP port, so each server speaks for those of its region. */
  private static void registerMembers(Metrics metrics, Broker broker, Loop loop, String region) {
    Map<String, String> states = new ConcurrentHashMap<>();
    List<String> members = broker.layout().membersIn(region);
    for (String member : members) {
      for (String state : MEMBER_STATES) {
        metrics.gauge(
            "latchkey_member_state",
            "1 for the state that a member of this region is in.",
            () -> state.equals(states.get(member)) ? 1 : 0,
            "member",
            member,
            "state",
            state);
      }
    }
    loop.every(
        MEMBERS_PERIOD_MS,
        () -> {
          for (String member : members) {
            broker
                .describe(member)
                .thenApply(MemberStatus::state)
                .exceptionally(_ -> UNREACHABLE)
                .thenAccept(state -> states.put(member, state));
          }
        });
  }
}
