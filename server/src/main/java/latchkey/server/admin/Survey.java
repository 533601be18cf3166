package latchkey.server.admin;

import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.MemberStatus;
import latchkey.model.layout.Layout;
import latchkey.server.Core;
import latchkey.store.StoreClient;
import latchkey.store.witness.RegionReport;
import latchkey.wire.Feature;

/**
 * Every group and region, as far as one server can reach them. What did not answer is missing.
 *
 * @param members by process id
 * @param levels for each of those, the newest feature level that both it and this server support
 * @param regions by name
 * @param silentForMs by region, since its last round at any directory member that answered
 * @param canSave whether the directory has just committed an entry for this server
 */
public record Survey(
    Map<String, MemberStatus> members,
    Map<String, Integer> levels,
    Map<String, RegionReport> regions,
    Map<String, Long> silentForMs,
    boolean canSave) {
  /** Takes at most about 3 s. Call it on the loop. */
  public static CompletableFuture<Survey> take(Core core) {
    var members = new TreeMap<String, MemberStatus>();
    var levels = new TreeMap<String, Integer>();
    var regions = new TreeMap<String, RegionReport>();
    var silentForMs = new TreeMap<String, Long>();
    var asked = new ArrayList<CompletableFuture<?>>();
    Layout layout = core.around.layout();
    for (Layout.Region region : layout.regions()) {
      boolean lost = layout.isLost(region.name());
      for (String id : layout.membersIn(region.name())) {
        asked.add(
            Absentees.brieflyIf(lost, core, core.directory.describe(id))
                .thenAccept(status -> members.put(id, status))
                .thenRun(() -> levels.put(id, core.around.link().levelOf(id))));
      }
      if (Feature.LAST_ROUNDS.isOnAt(core.view().level())) {
        asked.add(
            Absentees.brieflyIf(
                    lost, core, core.directory.roundsAt(Layout.directoryMember(region.name())))
                .thenAccept(
                    last ->
                        last.rounds()
                            .forEach(it -> silentForMs.merge(it.region(), it.ageMs(), Math::min))));
      }
      StoreClient witness = core.shard(layout.witnessOf(region.name()));
      asked.add(
          Absentees.brieflyIf(lost, core, witness.report())
              .thenAccept(report -> regions.put(region.name(), report)));
    }
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenCombine(
            canSave(core), (_, saves) -> new Survey(members, levels, regions, silentForMs, saves));
  }

  /**
   * Members that call themselves leader and follower prove nothing, since their disks may hang. So
   * this takes the first step of every change. Call it on the loop.
   */
  public static CompletableFuture<Boolean> canSave(Core core) {
    return core.directory.checkMajorityNow().handle((_, failure) -> failure == null);
  }
}
