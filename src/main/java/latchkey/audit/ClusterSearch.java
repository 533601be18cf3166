package latchkey.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Layout;
import latchkey.wire.Feature;

/**
 * Searches every region's store members, and merges what they find. Each record is on two members
 * of its region once it has been copied, so a region has answered if all but one of them have, and
 * one of those knows that the last holds nothing more.
 */
public record ClusterSearch(Layout layout, Channel channel) {
  /**
   * One page.
   *
   * @param silent the members that did not answer, or were not asked
   * @param unanswered the regions whose records may be missing
   */
  public record Answer(Found found, Set<String> silent, List<String> unanswered) {}

  /** Never fails. {@code skipped} members are not asked: they held up an earlier page. */
  public CompletableFuture<Answer> search(Search search, Set<String> skipped) {
    return channel
        .loop()
        .call(
            () -> {
              var results = new Results(search.limit());
              var silent = new TreeSet<String>();
              var spare = new HashSet<String>();
              var asked = new ArrayList<CompletableFuture<?>>();
              for (RemoteHolder member : members()) {
                silent.add(member.id());
                if (!skipped.contains(member.id())) {
                  asked.add(
                      look(member, search)
                          .thenAccept(
                              sighting -> {
                                merge(sighting.found(), results);
                                spare.addAll(sighting.spare());
                                silent.remove(member.id());
                              }));
                }
              }
              return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                  .handle((_, _) -> new Answer(results.page(), silent, unanswered(silent, spare)));
            });
  }

  /** How the copies of each store member that answers stand. Never fails. */
  public CompletableFuture<Map<String, Holding>> holders() {
    return channel
        .loop()
        .call(
            () -> {
              var holders = new TreeMap<String, Holding>();
              return CompletableFuture.allOf(
                      members().stream()
                          .map(
                              it ->
                                  describe(it).thenAccept(holding -> holders.put(it.id(), holding)))
                          .toArray(CompletableFuture<?>[]::new))
                  .handle((_, _) -> holders);
            });
  }

  private CompletableFuture<Holding> describe(RemoteHolder member) {
    return channel.has(Feature.AUDIT_REPORTS)
        ? member.describe()
        : member.stock().thenApply(stock -> new Holding(stock.room(), 0, false));
  }

  /** Members that cannot say who is spare are taken to mean that any one is. */
  private CompletableFuture<Sighting> look(RemoteHolder member, Search search) {
    return channel.has(Feature.AUDIT_REPORTS)
        ? member.look(search)
        : member
            .search(search)
            .thenApply(it -> new Sighting(it, members().stream().map(RemoteHolder::id).toList()));
  }

  private List<RemoteHolder> members() {
    return layout.shards().stream()
        .flatMap(shard -> layout.members(shard).stream())
        .map(id -> new RemoteHolder(channel.link(), id))
        .toList();
  }

  private static void merge(Found found, Results results) {
    found.through().ifPresent(results::endAt);
    Stored.parseAll(found.lines()).forEach(results::add);
  }

  private List<String> unanswered(Set<String> silent, Set<String> spare) {
    var regions = new ArrayList<String>();
    for (Layout.Region region : layout.regions()) {
      var missing = layout.membersIn(region.name()).stream().filter(silent::contains).toList();
      if (missing.size() > 1 || !spare.containsAll(missing)) {
        regions.add(region.name());
      }
    }
    return regions;
  }
}
