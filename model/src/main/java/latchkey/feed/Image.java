package latchkey.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.estate.FormerKeys;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.PackedEstate;
import latchkey.model.estate.Tenure;
import latchkey.model.layout.Drain;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Growths;
import latchkey.model.marks.FingerprintBucket;
import latchkey.model.marks.Fingerprints;
import latchkey.model.marks.LostHistory;
import latchkey.model.marks.Marks;
import latchkey.model.names.Retirement;
import latchkey.model.names.Retirements;
import latchkey.model.names.Salt;
import latchkey.model.tables.Packed;
import latchkey.model.tables.TablePages;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import latchkey.wire.MalformedException;
import latchkey.wire.Since;

/**
 * A whole view, in parts. Equal views have the same parts, whichever process cuts them. The parts
 * are encoded at the view's level, and state it.
 */
public final class Image {
  private sealed interface Content {
    record Horizon(
        long horizon,
        @Since(2) long chain,
        @Since(3) List<Growth> growths,
        @Since(5) List<Drain> drains)
        implements Content {}

    record Edits(List<Edit> edits) implements Content {}

    record Standings(List<Marks.Standing> standings) implements Content {}

    record Credentials(List<long[]> buckets) implements Content {
      public Credentials {
        if (buckets.stream().anyMatch(bucket -> bucket.length == 0 || bucket.length % 2 != 0)) {
          throw new IllegalArgumentException("a bucket holds one or more pairs");
        }
      }
    }

    record Chunk(long bulk, List<Edit> edits) implements Content {}

    @Since(2)
    record Inheritors(List<Lineage> lineages) implements Content {}

    @Since(2)
    record Vacated(List<Lineage.Origin> origins) implements Content {}

    @Since(3)
    record Former(List<Lineage> lineages) implements Content {}

    @Since(4)
    record Kept(long[] indexes, @Since(5) long[] passed) implements Content {}

    @Since(4)
    record LostAddresses(List<Prefix> addresses) implements Content {}

    @Since(5)
    record Pieces(List<PackedEstate.Piece> pieces) implements Content {}

    @Since(5)
    record Counts(List<PackedEstate.Count> counts) implements Content {}

    @Since(5)
    record RetiredEra(long begunAt, Retirement era, Salt salt) implements Content {}

    @Since(5)
    record RetiredPrincipals(List<Retirement> retirements) implements Content {}

    @Since(5)
    record RetiredDevices(List<Retirement> retirements) implements Content {}

    @Since(5)
    record Tenures(List<Tenure> tenures) implements Content {}

    @Since(5)
    record PackedCredentials(List<byte[]> buckets) implements Content {
      public PackedCredentials {
        if (!buckets.stream().allMatch(FingerprintBucket::isWellFormed)) {
          throw new IllegalArgumentException("a bucket holds a header and one or more rows");
        }
      }
    }

    @Since(6)
    record LostKeys(List<FormerKeys.Lost> keys) implements Content {}
  }

  private record Unpacked(PackedEstate.Of table, TablePages.Change change) {
    PackedEstate.Piece piece() {
      return new PackedEstate.Piece(table, change.patch().get().put());
    }
  }

  private static final Codec<Content> CODEC = Codec.labelled(Content.class);
  private static final int PACKED_SINCE = Level.of(Content.Pieces.class);
  private static final int RECORDS_PER_PART = 2000;
  private static final int PAIRS_PER_PART = 16_384;
  private static final int FINGERPRINTS_PER_PART = 24_000;
  private static final int ROLES_PER_PART = 4;

  private final long index;
  private final int level;
  private final List<Supplier<Content>> parts = new ArrayList<>();

  /** Cheap: a part is encoded only when it is asked for, on whichever thread asks. */
  public Image(View view) {
    index = view.index();
    level = view.level();
    Estate estate = view.estate();
    parts.add(
        () ->
            new Content.Horizon(
                view.marks().horizon(), view.chain(), view.growths().all(), view.drains().all()));
    if (level >= PACKED_SINCE) {
      parts.add(() -> new Content.Counts(PackedEstate.countsOf(estate)));
      cut(
          Stream.of(PackedEstate.Of.values()).flatMap(table -> piecesOf(table, view)).toList(),
          it -> it.change().entries(),
          RECORDS_PER_PART,
          some -> new Content.Pieces(some.stream().map(Unpacked::piece).toList()));
    } else {
      addEdits(estate.accounts().buckets(), account -> account.edits().stream());
      addEdits(estate.devices().buckets(), device -> Stream.of(new Edit.PutDevice(device)));
    }
    List<Edit> roles =
        estate.policy().roles().values().stream().<Edit>map(Edit.PutRole::new).toList();
    cut(roles, _ -> 1, ROLES_PER_PART, Content.Edits::new);
    List<Edit> platforms =
        estate.platforms().own().values().stream().<Edit>map(Edit.PutPlatform::new).toList();
    cut(platforms, _ -> 1, ROLES_PER_PART, Content.Edits::new);
    List<Edit> upstreams =
        estate.upstreams().values().stream().<Edit>map(Edit.PutUpstream::new).toList();
    cut(upstreams, _ -> 1, ROLES_PER_PART, Content.Edits::new);
    List<Edit> grants =
        estate.policy().grants().values().stream().<Edit>map(Edit.PutGrant::new).toList();
    cut(grants, _ -> 1, RECORDS_PER_PART, Content.Edits::new);
    addAll(view.marks().standings().buckets(), Content.Standings::new);
    addAll(estate.lineages().byName().buckets(), Content.Inheritors::new);
    addAll(estate.lineages().vacated().buckets(), Content.Vacated::new);
    addAll(estate.lineages().former().buckets(), Content.Former::new);
    addAll(estate.lineages().keys().byAddress().buckets(), Content.LostKeys::new);
    if (view.lost().kept().length > 0) {
      parts.add(() -> new Content.Kept(view.lost().kept(), view.lost().passed()));
    }
    cut(view.lost().addresses(), _ -> 1, RECORDS_PER_PART, Content.LostAddresses::new);
    if (Feature.LOGIN_NAMES.isOnAt(level)) {
      Retirements retired = view.retirements();
      parts.add(() -> new Content.RetiredEra(retired.begunAt(), retired.era(), retired.salt()));
      addAll(retired.principals().buckets(), Content.RetiredPrincipals::new);
      addAll(retired.devices().buckets(), Content.RetiredDevices::new);
      addAll(retired.tenures().byPrefix().buckets(), Content.Tenures::new);
    }
    addCredentials(view.marks().credentials());
    view.staged()
        .forEach(
            (bulk, chunks) ->
                chunks.forEach(chunk -> parts.add(() -> new Content.Chunk(bulk, chunk))));
  }

  private static Stream<Unpacked> piecesOf(PackedEstate.Of table, View view) {
    return ViewTable.named(ViewTable.Name.valueOf(table.name())).between(View.EMPTY, view).stream()
        .map(change -> new Unpacked(table, change));
  }

  public long index() {
    return index;
  }

  public int partCount() {
    return parts.size();
  }

  public Page.Part part(int number) {
    return new Page.Part(index, number, parts.size(), CODEC.encode(parts.get(number).get(), level));
  }

  public List<Page.Part> allParts() {
    return IntStream.range(0, parts.size()).mapToObj(this::part).toList();
  }

  /** The view that all these parts, in order, are the image of. Every record is checked now. */
  public static View assemble(List<Page.Part> parts) {
    var assembly = new Assembly(parts.getFirst());
    parts.forEach(assembly::add);
    View view = assembly.done();
    PackedEstate.decodeAll(view.estate());
    return view;
  }

  /** A view in the making. It takes an image's parts in order, and keeps none of their bytes. */
  static final class Assembly {
    final long index;
    private final int level;
    private final EstateEditor editor = new EstateEditor(Estate.EMPTY);
    private final List<PackedEstate.Piece> pieces = new ArrayList<>();
    private final List<PackedEstate.Count> counts = new ArrayList<>();
    private final List<Marks.Standing> standings = new ArrayList<>();
    private final List<byte[]> credentials = new ArrayList<>();
    private final Map<Long, List<List<Edit>>> staged = new TreeMap<>();
    private final List<Lineage> lineages = new ArrayList<>();
    private final List<FormerKeys.Lost> lostKeys = new ArrayList<>();
    private final List<Lineage.Origin> vacated = new ArrayList<>();
    private final List<Lineage> former = new ArrayList<>();
    private Content.Kept kept = new Content.Kept(new long[0], new long[0]);
    private final List<Prefix> lostAddresses = new ArrayList<>();
    private Content.Horizon head = new Content.Horizon(0, Chain.UNKNOWN, List.of(), List.of());
    private Content.RetiredEra era = new Content.RetiredEra(0, Retirement.NONE, Salt.NONE);
    private final List<Retirement> retiredPrincipals = new ArrayList<>();
    private final List<Retirement> retiredDevices = new ArrayList<>();
    private final List<Tenure> tenures = new ArrayList<>();
    private int added;

    /** The first part is still to be added. */
    Assembly(Page.Part first) {
      index = first.index();
      level = Codec.levelOf(first.bytes());
    }

    int added() {
      return added;
    }

    void add(Page.Part part) {
      if (Codec.levelOf(part.bytes()) > level) {
        throw new MalformedException("a part is of a higher level than its image");
      }
      switch (CODEC.decode(part.bytes())) {
        case Content.Horizon content -> head = content;
        case Content.Edits content -> content.edits().forEach(editor::apply);
        case Content.Pieces content -> pieces.addAll(content.pieces());
        case Content.Counts content -> counts.addAll(content.counts());
        case Content.Standings content -> standings.addAll(content.standings());
        case Content.Credentials content ->
            content.buckets().forEach(pairs -> credentials.add(FingerprintBucket.of(pairs)));
        case Content.PackedCredentials content -> credentials.addAll(content.buckets());
        case Content.Inheritors content -> lineages.addAll(content.lineages());
        case Content.Vacated content -> vacated.addAll(content.origins());
        case Content.Former content -> former.addAll(content.lineages());
        case Content.LostKeys content -> lostKeys.addAll(content.keys());
        case Content.Kept content -> kept = content;
        case Content.LostAddresses content -> lostAddresses.addAll(content.addresses());
        case Content.RetiredEra content -> era = content;
        case Content.RetiredPrincipals content -> retiredPrincipals.addAll(content.retirements());
        case Content.RetiredDevices content -> retiredDevices.addAll(content.retirements());
        case Content.Tenures content -> tenures.addAll(content.tenures());
        case Content.Chunk(long bulk, List<Edit> edits) ->
            staged.computeIfAbsent(bulk, _ -> new ArrayList<>()).add(edits);
      }
      added++;
    }

    View done() {
      Marks marks =
          Marks.of(
              head.horizon(), standings, Fingerprints.ofBuckets(credentials).after(head.horizon()));
      Estate estate =
          editor
              .done()
              .with(Lineages.of(lineages, vacated, former).with(FormerKeys.NONE.with(lostKeys)));
      return new View(
              index,
              level,
              level >= PACKED_SINCE ? withPieces(estate) : estate,
              marks,
              staged,
              head.chain(),
              new Growths(head.growths(), new Drains(head.drains())),
              LostHistory.NONE.with(lostAddresses, kept.indexes()).withPassed(kept.passed()),
              Retirements.of(era.begunAt(), era.era(), retiredPrincipals, retiredDevices, tenures)
                  .salted(era.salt()))
          .flattened();
    }

    private Estate withPieces(Estate rest) {
      List<Packed> addresses = bucketsOf(PackedEstate.Of.ADDRESSES);
      long[] lengths =
          addresses.stream().flatMapToLong(it -> LongStream.of(it.prefixLengths())).toArray();
      return PackedEstate.of(
          rest,
          new TablePages<>(PackedEstate.ACCOUNTS, level)
              .unpack(bucketsOf(PackedEstate.Of.ACCOUNTS)),
          new TablePages<>(PackedEstate.DEVICES, level).unpack(bucketsOf(PackedEstate.Of.DEVICES)),
          new TablePages<>(PackedEstate.ADDRESSES, level).unpack(addresses),
          rest.lineages(),
          new PackedEstate.Summary(counts, lengths, true));
    }

    private List<Packed> bucketsOf(PackedEstate.Of table) {
      return pieces.stream()
          .filter(it -> it.table() == table)
          .map(PackedEstate.Piece::bucket)
          .toList();
    }
  }

  private void addCredentials(Fingerprints credentials) {
    boolean packed = level >= PACKED_SINCE;
    cut(
        credentials.buckets(),
        Fingerprints.Bucket::size,
        packed ? FINGERPRINTS_PER_PART : PAIRS_PER_PART,
        some -> {
          Stream<byte[]> buckets = some.stream().map(it -> it.bytes().get());
          return packed
              ? new Content.PackedCredentials(buckets.toList())
              : new Content.Credentials(buckets.map(FingerprintBucket::pairsOf).toList());
        });
  }

  private <T> void addEdits(List<Collection<T>> buckets, Function<T, Stream<Edit>> edits) {
    addAll(buckets, some -> new Content.Edits(some.stream().flatMap(edits).toList()));
  }

  private <T> void addAll(List<Collection<T>> buckets, Function<List<T>, Content> content) {
    cut(
        buckets,
        Collection::size,
        RECORDS_PER_PART,
        some -> content.apply(some.stream().flatMap(Collection::stream).toList()));
  }

  private <T> void cut(
      List<T> items, ToIntFunction<T> weight, int perPart, Function<List<T>, Content> content) {
    cut(items, weight, perPart).forEach(some -> parts.add(() -> content.apply(some)));
  }

  /** Into stretches, each of which ends as soon as it weighs this much. */
  static <T> List<List<T>> cut(List<T> items, ToIntFunction<T> weight, int each) {
    var stretches = new ArrayList<List<T>>();
    int from = 0;
    int weighed = 0;
    for (int to = 1; to <= items.size(); to++) {
      weighed += weight.applyAsInt(items.get(to - 1));
      if (weighed >= each || to == items.size()) {
        stretches.add(items.subList(from, to));
        from = to;
        weighed = 0;
      }
    }
    return stretches;
  }
}
