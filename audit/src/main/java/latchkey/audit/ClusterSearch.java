package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import latchkey.model.layout.Layout;
import latchkey.wire.Feature;

/** Searches every region's store members, and merges what they find. */
public record ClusterSearch(Supplier<Layout> layouts, Channel channel) {
  /**
   * One page.
   *
   * @param silent the members that did not answer, or were not asked
   * @param unanswered the regions whose records may be missing
   */
  public record Answer(Found found, Set<String> silent, List<String> unanswered) {}

  /** A page, and the periods whose landmarks no member holds. */
  public record Checked(Answer answer, List<Gap> gaps) {}

  /** Never fails. {@code skipped} members are not asked: they held up an earlier page. */
  public CompletableFuture<Answer> search(Search search, Set<String> skipped) {
    return channel.loop().call(() -> searchRegions(search, skipped));
  }

  /**
   * A search, and its {@link #gaps}. Never fails. The landmarks are nearly always held already, so
   * asking for them beside the search saves a round trip to the farthest region.
   */
  public CompletableFuture<Checked> search(
      Search search, Set<String> skipped, List<Landmark> landmarks) {
    return channel
        .loop()
        .call(
            () -> {
              CompletableFuture<Answer> answer = searchRegions(search, skipped);
              return gapsByRegion(landmarks, (region, own) -> gapsBeside(answer, region, own))
                  .thenCombine(answer, (gaps, found) -> new Checked(found, gaps));
            });
  }

  /**
   * Counts each record of the census once, and gives the regions whose records may be missing. It
   * needs {@link Feature#AUDIT_COLUMNS}. It fails only if the reader throws, which stops it.
   *
   * @param threads run the reader, with several tallies at once
   */
  public CompletableFuture<List<String>> tally(
      Census census, Consumer<Tally> reader, Executor threads) {
    // A search that finds nothing still waits for the newest records, and knows whom it can spare.
    var nothing = new Search(List.of(), Place.before(0), 0, 1);
    return search(nothing, Set.of())
        .thenComposeAsync(
            answer -> {
              var doubted = new TreeSet<>(answer.unanswered());
              var parts = new ArrayList<CompletableFuture<?>>();
              for (Layout.Region region : layouts.get().regions()) {
                List<RemoteHolder> members =
                    membersIn(region.name()).stream()
                        .filter(it -> !answer.silent().contains(it.id()))
                        .toList();
                parts.add(
                    new RegionCensus(channel, census, reader, threads)
                        .run(members)
                        .thenAccept(
                            whole -> {
                              if (!whole) {
                                doubted.add(region.name());
                              }
                            }));
              }
              return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                  .thenApply(_ -> List.copyOf(doubted));
            },
            channel.loop());
  }

  private CompletableFuture<Answer> searchRegions(Search search, Set<String> skipped) {
    var results = new Results(search.limit());
    var silent = new TreeSet<String>();
    var complete = new LinkedHashMap<String, CompletableFuture<Boolean>>();
    for (Layout.Region region : layouts.get().regions()) {
      var part = new RegionSearch(channel, membersIn(region.name()), search, results, skipped);
      complete.put(region.name(), part.run().whenComplete((_, _) -> silent.addAll(part.silent())));
    }
    return CompletableFuture.allOf(complete.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              complete.values().removeIf(CompletableFuture::resultNow);
              return new Answer(results.page(), silent, List.copyOf(complete.keySet()));
            });
  }

  /**
   * The periods whose landmarks no member holds. Never fails. Ask after a {@link #search}, which
   * waits for the newest records, and names a region with more than one silent member.
   */
  public CompletableFuture<List<Gap>> gaps(List<Landmark> landmarks, Set<String> silent) {
    return channel
        .loop()
        .call(() -> gapsByRegion(landmarks, (region, own) -> gapsIn(region, own, silent)));
  }

  private static CompletableFuture<List<Gap>> gapsByRegion(
      List<Landmark> landmarks,
      BiFunction<String, List<Landmark>, CompletableFuture<List<Gap>>> inRegion) {
    var gaps = new ArrayList<Gap>();
    var asked = new ArrayList<CompletableFuture<?>>();
    landmarks.stream()
        .collect(Collectors.groupingBy(it -> it.ifMissing().region()))
        .forEach((region, own) -> asked.add(inRegion.apply(region, own).thenAccept(gaps::addAll)));
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Gap.merged(gaps));
  }

  /** It asks again after the search, unless every member answered both and nothing was missing. */
  private CompletableFuture<List<Gap>> gapsBeside(
      CompletableFuture<Answer> search, String region, List<Landmark> landmarks) {
    List<RemoteHolder> members = membersIn(region);
    CompletableFuture<Boolean> allHeld =
        stocksOf(members)
            .thenApply(it -> it.size() == members.size() && missingFrom(it, landmarks).isEmpty());
    return search.thenCompose(
        answer -> {
          Set<String> silent = answer.silent();
          boolean allAnswered = members.stream().map(RemoteHolder::id).noneMatch(silent::contains);
          return (allAnswered ? allHeld : completedFuture(false))
              .thenCompose(
                  isWhole ->
                      isWhole ? completedFuture(List.of()) : gapsIn(region, landmarks, silent));
        });
  }

  private CompletableFuture<List<Gap>> gapsIn(
      String region, List<Landmark> landmarks, Set<String> silent) {
    List<RemoteHolder> members = membersIn(region);
    return stocksOf(members.stream().filter(it -> !silent.contains(it.id())).toList())
        .thenApply(
            stocks ->
                stocks.size() + 1 >= members.size() ? missingFrom(stocks, landmarks) : List.of());
  }

  /** Of those that answer. */
  private static CompletableFuture<List<Ranges>> stocksOf(List<RemoteHolder> members) {
    var stocks = new ArrayList<Ranges>();
    return CompletableFuture.allOf(
            members.stream()
                .map(it -> it.stockFromAfar().thenAccept(stock -> stocks.add(stock.held())))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> stocks);
  }

  private static List<Gap> missingFrom(List<Ranges> stocks, List<Landmark> landmarks) {
    Ranges held = Ranges.union(stocks);
    return landmarks.stream()
        .filter(it -> it.isMissingFrom(held))
        .map(Landmark::ifMissing)
        .toList();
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
                                  it.describe()
                                      .thenAccept(holding -> holders.put(it.id(), holding)))
                          .toArray(CompletableFuture<?>[]::new))
                  .handle((_, _) -> holders);
            });
  }

  /** Whether this is a store member that should report on its copies, and does not. Never fails. */
  public CompletableFuture<Boolean> isSilent(String member) {
    return channel
        .loop()
        .call(
            () ->
                members().stream()
                    .filter(it -> it.id().equals(member))
                    .map(it -> it.describe().handle((_, failure) -> failure != null))
                    .findAny()
                    .orElse(completedFuture(false)));
  }

  private List<RemoteHolder> members() {
    return layouts.get().regions().stream().flatMap(it -> membersIn(it.name()).stream()).toList();
  }

  private List<RemoteHolder> membersIn(String region) {
    Layout layout = layouts.get();
    return layout.shards().stream()
        .filter(shard -> shard.region() == layout.indexOf(region))
        .flatMap(shard -> layout.members(shard).stream())
        .map(id -> new RemoteHolder(channel.link(), id))
        .toList();
  }
}
