package latchkey.feed;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import latchkey.model.Prefix;
import latchkey.model.estate.Edit;
import latchkey.model.estate.EstateEditor;
import latchkey.model.estate.FormerKeys;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.PackedEstate;
import latchkey.model.estate.Tenures;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growths;
import latchkey.model.marks.Fingerprints;
import latchkey.model.marks.LostHistory;
import latchkey.model.marks.Marks;
import latchkey.model.names.Retirements;
import latchkey.model.tables.Deferred;
import latchkey.model.tables.Table;
import latchkey.model.tables.TablePages;
import latchkey.wire.Level;
import latchkey.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A view in the making, from an earlier one and the pages of a {@link Patch}. It decodes no record
 * of any table. Whoever feeds it must make sure that it gets every page of one patch, in order.
 */
public final class PatchedView {
  private final View base;
  private final int level;
  private final Section.Head head;
  private final Map<ViewTable.Name, TablePages<?, ?>.Patcher> tables =
      new EnumMap<>(ViewTable.Name.class);
  private final Fingerprints.Editor credentials;
  private final Map<Long, List<List<Edit>>> staged = new TreeMap<>();
  private final List<Prefix> lostAddresses = new ArrayList<>();
  private LostHistory lost;
  private @Nullable EstateEditor rules;

  /**
   * @param level that of the pages
   * @throws MalformedException if the patch was made for any other view than this one. It would
   *     leave out whatever that view had and this one lacks (P9)
   */
  public PatchedView(View base, int level, byte[] firstPage) {
    this.level = level;
    List<Section> sections = sectionsOf(firstPage, level);
    if (sections.isEmpty() || !(sections.getFirst() instanceof Section.Head first)) {
      throw new MalformedException("a patch does not begin with its head");
    }
    if (!first.from().equals(Section.Position.of(base))) {
      throw new MalformedException("it continues another view");
    }
    if (first.level() < Level.FIRST || first.level() > level) {
      throw new MalformedException("a patch of level " + level + " has a view of " + first.level());
    }
    this.base = base;
    head = first;
    credentials = base.marks().credentials().after(head.horizon()).edit();
    lost = head.keepsLostHistory() ? base.lost() : LostHistory.NONE;
    for (Section.KeptChunks kept : head.staged()) {
      List<List<Edit>> chunks = base.chunksOf(kept.bulk());
      if (kept.count() < 0 || kept.count() > chunks.size()) {
        throw new MalformedException("it keeps chunks that were never staged");
      }
      staged.put(kept.bulk(), new ArrayList<>(chunks.subList(0, kept.count())));
    }
    sections.subList(1, sections.size()).forEach(this::add);
  }

  public void add(byte[] page) {
    sectionsOf(page, level).forEach(this::add);
  }

  /** Takes a page that is read when one of its buckets is first used, on the thread that does. */
  public void defer(Patch.Range range, Supplier<byte[]> page) {
    if (base.index() != 0) {
      throw new MalformedException("only a whole view has pages that fill buckets");
    }
    int at = level; // The functions are kept, and must not keep this object.
    if (range.table().isEmpty()) {
      var buckets = Deferred.from(() -> only(Section.Credentials.class, page.get(), at).buckets());
      credentials.fill(range.first(), range.last(), buckets);
    } else {
      var buckets = Deferred.from(() -> only(Section.Records.class, page.get(), at).buckets());
      patcherOf(range.table().orElseThrow()).fill(range.first(), range.last(), buckets);
    }
  }

  /** Reads every page that was deferred. It decodes no record. */
  public static void readAll(View view) {
    ViewTable.ALL.forEach(table -> table.in().apply(view).size());
    view.marks().credentials().settledBytes();
  }

  public View done() {
    var lineages =
        new Lineages(
            table(ViewTable.LINEAGES),
            table(ViewTable.VACATED),
            table(ViewTable.FORMER_LINEAGES),
            new FormerKeys(table(ViewTable.FORMER_KEYS)));
    return new View(
        head.to().index(),
        head.level(),
        PackedEstate.of(
            rules == null ? base.estate() : rules.done(),
            table(ViewTable.ACCOUNTS),
            table(ViewTable.DEVICES),
            table(ViewTable.ADDRESSES),
            lineages,
            head.estate()),
        new Marks(head.horizon(), table(ViewTable.STANDINGS), credentials.done()),
        staged,
        head.to().chain(),
        new Growths(head.growths(), new Drains(head.drains())),
        lostAddresses.isEmpty() ? lost : lost.with(lostAddresses),
        new Retirements(
            head.namesBegunAt(),
            head.era(),
            table(ViewTable.RETIRED_PRINCIPALS),
            table(ViewTable.RETIRED_DEVICES),
            Tenures.of(table(ViewTable.TENURES), head.tenures()),
            head.salt()));
  }

  private void add(Section section) {
    switch (section) {
      case Section.Head _ -> throw new MalformedException("a patch has one head");
      case Section.Rules(List<Edit> edits) -> {
        rules = rules == null ? new EstateEditor(PackedEstate.rulesOf(base.estate())) : rules;
        edits.forEach(rules::apply);
      }
      case Section.Records it -> it.buckets().forEach(patcherOf(it.table())::apply);
      case Section.Credentials it -> it.buckets().forEach(credentials::add);
      case Section.Chunk it ->
          staged
              .computeIfAbsent(it.bulk(), _ -> new ArrayList<>())
              .add(new EncodedChunk(it, level));
      case Section.Lost it -> {
        lost = lost.with(List.of(), it.kept()).withPassed(it.passed());
        lostAddresses.addAll(it.addresses());
      }
    }
  }

  private TablePages<?, ?>.Patcher patcherOf(ViewTable.Name table) {
    return tables.computeIfAbsent(table, _ -> ViewTable.named(table).patch(base, head.level()));
  }

  @SuppressWarnings("unchecked")
  private <K, V> Table<K, V> table(ViewTable<K, V> which) {
    TablePages<?, ?>.Patcher patcher = tables.get(which.name());
    return patcher == null ? which.in().apply(base) : (Table<K, V>) patcher.done();
  }

  private static List<Section> sectionsOf(byte[] page, int level) {
    return Section.CODEC.decode(page, level).sections();
  }

  private static <S extends Section> S only(Class<S> kind, byte[] page, int level) {
    List<Section> sections = sectionsOf(page, level);
    if (sections.size() != 1 || !kind.isInstance(sections.getFirst())) {
      throw new MalformedException("a page holds something other than its buckets");
    }
    return kind.cast(sections.getFirst());
  }
}
