package latchkey.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.PackedEstate;
import latchkey.model.marks.Fingerprints;
import latchkey.model.marks.LostHistory;
import latchkey.model.names.Retirements;
import latchkey.model.tables.Table;
import latchkey.model.tables.TablePages;

/**
 * What leads from one view to a later one, as pages of the bytes that the later view keeps. A delta
 * says what was asked for, and each process must work out what follows from it. A patch holds that
 * result, so applying it only merges sorted bytes; see {@link PatchedView}.
 *
 * <p>The patch from the empty view is a whole view. Most of its pages then hold only a {@link
 * Range} of buckets, and need not be read until one of those is used.
 */
public final class Patch {
  /**
   * The buckets that a page fills, from the first to the last.
   *
   * @param table empty for the fingerprints of credentials
   */
  public record Range(Optional<ViewTable.Name> table, int first, int last) {
    public Range {
      Objects.checkFromToIndex(
          first, last + 1, table.isPresent() ? Table.BUCKETS : Fingerprints.BUCKETS);
    }
  }

  /** The level that brought patches. Their pages have it even if the view's is lower. */
  public static final int FIRST_LEVEL = 7;

  /** About so many bytes go on a page, by the estimates below. */
  private static final int PAGE_BYTES = 240_000;

  /** A smaller range is not worth a page of its own. */
  private static final int LEAST_RANGE_BYTES = PAGE_BYTES / 16;

  private static final int RECORD_BYTES = 120;
  private static final int FINGERPRINT_BYTES = 10;

  /** A role or a platform may have hundreds of rules. */
  private static final int LARGE_RULE_BYTES = PAGE_BYTES / 4;

  private record Draft(List<Supplier<Section>> sections, Optional<Range> range) {}

  private final View before;
  private final View after;
  private final List<Draft> pages = new ArrayList<>();

  /** The page that takes small sections, and about how much it holds. */
  private List<Supplier<Section>> shared = List.of();

  private long sharedBytes = PAGE_BYTES;
  private long estimatedBytes;

  /**
   * It finds what differs, but encodes a page only when that is asked for, on whichever thread.
   *
   * @param before the empty view, or one that led to the other by deltas or patches
   */
  public Patch(View before, View after) {
    assert before.index() <= after.index();
    this.before = before;
    this.after = after;
    add(RECORD_BYTES, this::head);
    addRules();
    addStaged();
    if (!keepsLostHistory()) {
      addLostHistory();
    }
    ViewTable.ALL.forEach(this::addRecords);
    addCredentials();
  }

  public static Patch ofAll(View view) {
    return new Patch(View.EMPTY, view);
  }

  /** That of the pages. */
  public int level() {
    return Math.max(FIRST_LEVEL, after.level());
  }

  public int pageCount() {
    return pages.size();
  }

  public byte[] page(int number) {
    List<Section> sections = pages.get(number).sections().stream().map(Supplier::get).toList();
    return Section.CODEC.encode(new Section.Sections(sections), level());
  }

  /** Empty if the page must be read at once. */
  public Optional<Range> rangeOf(int number) {
    return pages.get(number).range();
  }

  /** About how large the pages are together. */
  public long estimatedBytes() {
    return estimatedBytes;
  }

  private Section head() {
    Retirements retired = after.retirements();
    return new Section.Head(
        Section.Position.of(before),
        Section.Position.of(after),
        after.level(),
        after.marks().horizon(),
        after.growths().all(),
        after.drains().all(),
        PackedEstate.summaryOf(after.estate()),
        retired.begunAt(),
        retired.era(),
        retired.salt(),
        retired.tenures().summary(),
        after.staged().keySet().stream()
            .map(bulk -> new Section.KeptChunks(bulk, keptChunks(bulk)))
            .toList(),
        keepsLostHistory());
  }

  private void addRules() {
    addRules(it -> it.policy().roles(), Edit.PutRole::new, Edit.RemoveRole::new, LARGE_RULE_BYTES);
    addRules(
        it -> it.platforms().own(),
        Edit.PutPlatform::new,
        Edit.RemovePlatform::new,
        LARGE_RULE_BYTES);
    addRules(Estate::upstreams, Edit.PutUpstream::new, Edit.RemoveUpstream::new, RECORD_BYTES);
    addRules(it -> it.policy().grants(), Edit.PutGrant::new, Edit.RemoveGrant::new, RECORD_BYTES);
  }

  @SuppressWarnings("ReferenceEquality")
  private <V> void addRules(
      Function<Estate, Map<String, V>> rules,
      Function<V, Edit> put,
      Function<String, Edit> remove,
      int bytesEach) {
    Map<String, V> old = rules.apply(before.estate());
    Map<String, V> now = rules.apply(after.estate());
    if (old == now) {
      return;
    }
    var edits = new ArrayList<Edit>();
    old.keySet().stream().filter(name -> !now.containsKey(name)).map(remove).forEach(edits::add);
    now.entrySet().stream()
        .filter(it -> !it.getValue().equals(old.get(it.getKey())))
        .forEach(it -> edits.add(put.apply(it.getValue())));
    for (List<Edit> some : cut(edits, _ -> bytesEach)) {
      add(some.size() * bytesEach, () -> new Section.Rules(some));
    }
  }

  private void addStaged() {
    after
        .staged()
        .forEach(
            (bulk, chunks) ->
                chunks.stream()
                    .skip(keptChunks(bulk))
                    .forEach(
                        it ->
                            add(
                                it.size() * RECORD_BYTES,
                                () -> EncodedChunk.sectionOf(bulk, it, level()))));
  }

  /** By identity, so that no chunk is decoded to be compared. */
  @SuppressWarnings("ReferenceEquality")
  private int keptChunks(long bulk) {
    List<List<Edit>> old = before.chunksOf(bulk);
    List<List<Edit>> now = after.chunksOf(bulk);
    int kept = 0;
    while (kept < Math.min(old.size(), now.size()) && old.get(kept) == now.get(kept)) {
      kept++;
    }
    return kept;
  }

  private boolean keepsLostHistory() {
    return before.lost().equals(after.lost());
  }

  private void addLostHistory() {
    LostHistory lost = after.lost();
    add(RECORD_BYTES, () -> new Section.Lost(List.of(), lost.kept(), lost.passed()));
    for (var some : cut(lost.addresses(), _ -> RECORD_BYTES)) {
      add(some.size() * RECORD_BYTES, () -> new Section.Lost(some, new long[0], new long[0]));
    }
  }

  private void addRecords(ViewTable<?, ?> table) {
    ToIntFunction<TablePages.Change> bytes = it -> it.entries() * RECORD_BYTES;
    for (var some : cut(table.between(before, after), bytes)) {
      add(
          some.stream().mapToInt(bytes).sum(),
          new Range(Optional.of(table.name()), some.getFirst().bucket(), some.getLast().bucket()),
          () ->
              new Section.Records(
                  table.name(), some.stream().map(it -> it.patch().get()).toList()));
    }
  }

  private void addCredentials() {
    ToIntFunction<Fingerprints.Bucket> bytes = it -> (1 + it.size()) * FINGERPRINT_BYTES;
    Fingerprints earlier = before.marks().credentials();
    for (var some : cut(after.marks().credentials().bucketsSince(earlier, before.index()), bytes)) {
      add(
          some.stream().mapToInt(bytes).sum(),
          new Range(Optional.empty(), some.getFirst().number(), some.getLast().number()),
          () -> new Section.Credentials(some.stream().map(it -> it.bytes().get()).toList()));
    }
  }

  private void add(int bytes, Range range, Supplier<Section> section) {
    if (before.index() > 0 || bytes < LEAST_RANGE_BYTES) {
      add(bytes, section);
    } else {
      pages.add(new Draft(List.of(section), Optional.of(range)));
      estimatedBytes += bytes;
    }
  }

  private void add(int bytes, Supplier<Section> section) {
    if (sharedBytes + bytes > PAGE_BYTES) {
      shared = new ArrayList<>();
      sharedBytes = 0;
      pages.add(new Draft(shared, Optional.empty()));
    }
    shared.add(section);
    sharedBytes += bytes;
    estimatedBytes += bytes;
  }

  private static <T> List<List<T>> cut(List<T> items, ToIntFunction<T> bytes) {
    return Image.cut(items, bytes, PAGE_BYTES);
  }
}
