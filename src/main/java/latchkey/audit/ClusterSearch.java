package latchkey.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Link;
import latchkey.model.Layout;
import latchkey.runtime.Loop;

/**
 * Searches every region's store members, and merges what they find. Each record is on two members
 * of its region, so a region has answered if all but one of them have.
 *
 * @param link its replies arrive on {@code loop}
 */
public record ClusterSearch(Layout layout, Loop loop, Link link) {
  /**
   * One page.
   *
   * @param silent the members that did not answer, or were not asked
   * @param unanswered the regions whose records may be missing
   */
  public record Answer(Found found, Set<String> silent, List<String> unanswered) {}

  /** Never fails. {@code skipped} members are not asked: they held up an earlier page. */
  public CompletableFuture<Answer> search(Search search, Set<String> skipped) {
    return loop.call(
        () -> {
          var results = new Results(search.limit());
          var silent = new TreeSet<String>();
          var asked = new ArrayList<CompletableFuture<?>>();
          for (RemoteHolder member : members()) {
            silent.add(member.id());
            if (!skipped.contains(member.id())) {
              asked.add(
                  member
                      .search(search)
                      .thenAccept(found -> merge(found, results))
                      .thenRun(() -> silent.remove(member.id())));
            }
          }
          return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> new Answer(results.page(), silent, unanswered(silent)));
        });
  }

  /** The room on the disk of each store member that answers. Never fails. */
  public CompletableFuture<Map<String, Health.Room>> rooms() {
    return loop.call(
        () -> {
          var rooms = new TreeMap<String, Health.Room>();
          return CompletableFuture.allOf(
                  members().stream()
                      .map(it -> it.stock().thenAccept(stock -> rooms.put(it.id(), stock.room())))
                      .toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> rooms);
        });
  }

  private List<RemoteHolder> members() {
    return layout.shards().stream()
        .flatMap(shard -> layout.members(shard).stream())
        .map(id -> new RemoteHolder(link, id))
        .toList();
  }

  private static void merge(Found found, Results results) {
    found.through().ifPresent(results::endAt);
    Stored.parseAll(found.lines()).forEach(results::add);
  }

  private List<String> unanswered(Set<String> silent) {
    return layout.regions().stream()
        .map(Layout.Region::name)
        .filter(region -> layout.membersIn(region).stream().filter(silent::contains).count() > 1)
        .toList();
  }
}
