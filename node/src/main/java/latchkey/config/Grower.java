package latchkey.config;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import latchkey.api.GrowthReply;
import latchkey.api.GrowthRequest;
import latchkey.client.Client;

/** Brings a running cluster to the shards of a topology. The lab and {@code grow} both use it. */
public final class Grower {
  /** Whoever starts processes, and watches. */
  public interface Listener {
    /** These have their folders now. */
    void toStart(List<Topology.Member> members);

    void progress(String text);
  }

  private static final Duration GAP = Duration.ofSeconds(1);

  private final Topology topology;
  private final ClusterFolder folder;
  private final Client client;
  private final String credential;
  private final Listener listener;
  private final Set<String> written = new HashSet<>();
  private final Map<String, GrowthReply> replies = new LinkedHashMap<>();
  private final Map<String, String> said = new LinkedHashMap<>();

  public Grower(
      Topology topology,
      ClusterFolder folder,
      Client client,
      String credential,
      Listener listener) {
    this.topology = topology;
    this.folder = folder;
    this.client = client;
    this.credential = credential;
    this.listener = listener;
  }

  public static String describe(GrowthReply growth) {
    return growth.waitingFor().isEmpty()
        ? "moving devices to %d shards, %d of %d steps done"
            .formatted(growth.shards(), growth.stepsDone(), growth.steps())
        : "waiting, because " + String.join(", ", growth.waitingFor());
  }

  /** Gives each region's shards, once every device has moved. */
  public Map<String, GrowthReply> run(Duration limit) throws IOException, InterruptedException {
    long endNs = System.nanoTime() + limit.toNanos();
    while (true) {
      var unfinished = new ArrayList<String>();
      for (Topology.Region region : topology.regions()) {
        if (!isFinished(region) && !ask(region)) {
          unfinished.add(said.get(region.name()));
        }
      }
      if (unfinished.isEmpty()) {
        return replies;
      }
      if (System.nanoTime() - endNs >= 0) {
        throw new IllegalStateException(
            "not finished yet. Run the command again to go on. " + String.join(". ", unfinished));
      }
      Thread.sleep(GAP);
    }
  }

  private boolean isFinished(Topology.Region region) {
    GrowthReply last = replies.get(region.name());
    return last != null && last.hasFinished() && last.shards() == region.shards().size();
  }

  private boolean ask(Topology.Region region) throws IOException {
    GrowthReply reply;
    try {
      reply = client.grow(credential, request(region)).join();
    } catch (CompletionException e) {
      RuntimeException failure = Client.unwrap(e);
      if (replies.isEmpty() || !Client.anotherServerMayDo(failure)) {
        throw failure;
      }
      say(region, "not known: " + failure.getMessage());
      return false;
    }
    replies.put(region.name(), reply);
    if (!reply.waitingFor().isEmpty() && written.add(region.name())) {
      List<Topology.Member> fresh =
          region.shards().stream().skip(reply.shards()).flatMap(List::stream).toList();
      Init.writeNewMembers(topology, fresh.stream().map(it -> it.identity().id()).toList(), folder);
      listener.toStart(fresh);
    }
    if (!isFinished(region)) {
      say(region, describe(reply));
    }
    return isFinished(region);
  }

  private void say(Topology.Region region, String state) {
    String text = region.name() + " is " + state;
    if (!text.equals(said.put(region.name(), text))) {
      listener.progress(text);
    }
  }

  private static GrowthRequest request(Topology.Region region) {
    return new GrowthRequest(
        region.name(),
        region.shards().stream()
            .map(shard -> shard.stream().map(Grower::member).toList())
            .toList());
  }

  private static GrowthRequest.Member member(Topology.Member member) {
    var via = new TreeMap<String, GrowthRequest.Address>();
    member.via().forEach((region, endpoint) -> via.put(region, address(endpoint)));
    return new GrowthRequest.Member(address(member.address()), via);
  }

  private static GrowthRequest.Address address(Endpoint endpoint) {
    return new GrowthRequest.Address(endpoint.host(), endpoint.port());
  }
}
