package latchkey.drill.check;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import latchkey.drill.history.Answer;

/**
 * The longest that any server took to enforce a saved mark.
 *
 * <p>A server began to deny between its last permit and its first denial. Where probes put those
 * close together the denial's answer counts, so the figure errs high; elsewhere the permit's does.
 */
public final class TimeToDeny {
  private static final long PROBE_GAP_US = 300_000;

  /** The slowest case of one kind, and how many cases and servers stand behind it. */
  public static final class Maximum {
    private final BitSet servers = new BitSet();
    private long us;
    private long cases;

    /** The longest time, or 0 if there was no case. */
    public long us() {
      return us;
    }

    /** How many pairs of a revoked login and a server were timed. */
    public long cases() {
      return cases;
    }

    /** How many different servers were timed. */
    public int servers() {
      return servers.cardinality();
    }

    private void add(int server, long tookUs) {
      us = Math.max(us, tookUs);
      cases++;
      servers.set(server);
    }
  }

  private final Cluster cluster;
  private final Maximum connected = new Maximum();
  private final Maximum afterHeal = new Maximum();

  TimeToDeny(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Counted from "saved". */
  public Maximum connected() {
    return connected;
  }

  /** Counted from the heal, or from "saved" if that came later. */
  public Maximum afterHeal() {
    return afterHeal;
  }

  /** Takes the commands of one login whose answers depended on its marks alone. */
  void learn(Revocation revocation, List<Request> commands) {
    if (revocation.savedUs() != Times.NEVER) {
      commands.stream()
          .collect(Collectors.groupingBy(command -> command.timed().server()))
          .forEach((server, ofServer) -> learn(revocation.savedUs(), server, ofServer));
    }
  }

  private void learn(long savedUs, int server, List<Request> commands) {
    long lastPermitUs =
        commands.stream()
            .filter(command -> command.answer() == Answer.YES)
            .mapToLong(command -> command.when().toUs())
            .reduce(savedUs, Math::max);
    long deniesUs =
        commands.stream()
            .filter(command -> command.answer() == Answer.NO)
            .map(Request::when)
            .filter(
                when ->
                    when.toUs() >= lastPermitUs
                        && when.fromUs() <= lastPermitUs + PROBE_GAP_US
                        && !cluster.servers.mayBeAway(server, when))
            .mapToLong(Span::toUs)
            .min()
            .orElse(lastPermitUs);
    if (deniesUs == savedUs) {
      return;
    }
    var outage =
        cluster
            .region(commands.getFirst().region())
            .outageDelaying(savedUs)
            .filter(span -> span.fromUs() <= deniesUs);
    if (outage.isEmpty()) {
      connected.add(server, deniesUs - savedUs);
    } else if (deniesUs >= outage.get().toUs()) {
      afterHeal.add(server, deniesUs - Math.max(savedUs, outage.get().toUs()));
    }
  }
}
