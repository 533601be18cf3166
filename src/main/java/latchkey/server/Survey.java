package latchkey.server;

import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.MemberStatus;
import latchkey.store.RegionReport;

/**
 * Every group and region, as far as one server can reach them. What did not answer is missing.
 *
 * @param members by process id
 * @param regions by name
 */
public record Survey(Map<String, MemberStatus> members, Map<String, RegionReport> regions) {
  /** Takes under 2 s. Call it on the loop. */
  static CompletableFuture<Survey> take(Core core) {
    var survey = new Survey(new TreeMap<>(), new TreeMap<>());
    var asked = new ArrayList<CompletableFuture<?>>();
    for (String id : core.directory.members()) {
      asked.add(core.directory.describe(id).thenAccept(status -> survey.members.put(id, status)));
    }
    core.shards.forEach(
        (shard, client) -> {
          for (String id : client.members()) {
            asked.add(client.describe(id).thenAccept(status -> survey.members.put(id, status)));
          }
          if (shard.isWitness()) {
            String region = core.around.layout().regions().get(shard.region()).name();
            asked.add(client.report().thenAccept(report -> survey.regions.put(region, report)));
          }
        });
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> survey);
  }
}
