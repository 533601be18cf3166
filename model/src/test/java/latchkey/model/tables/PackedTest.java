package latchkey.model.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.wire.Codec;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedTest {
  /** The first three have one hash code. */
  private static final List<String> KEYS =
      Stream.concat(
              Stream.of("AaAa", "BBBB", "AaBB"), IntStream.range(0, 5000).mapToObj(n -> "key-" + n))
          .toList();

  /** The key of each item that was encoded or decoded. */
  private static final List<String> CODED = new ArrayList<>();

  private record Item(String key, int version) {
    Item {
      CODED.add(key);
    }

    @Override
    @SuppressWarnings("UnusedMethod") // The codec calls it.
    public int version() {
      CODED.add(key);
      return version;
    }
  }

  private static final Packing<String, Item> ITEMS = new Packing<>(Codec.of(Item.class), Item::key);
  private static final TablePages<String, Item> PAGES = new TablePages<>(ITEMS, 5);

  @Test
  void onlyWhatIsAskedForIsDecodedAndOnlyWhatChangedIsEncodedAgain() {
    Table<String, Item> table = PAGES.unpack(pack(tableOf(KEYS), 5));
    CODED.clear();

    assertThat(table.get("key-7")).isNotNull().isSameAs(table.get("key-7"));
    assertThat(table.get("absent")).isNull();
    pack(table, 5);
    assertThat(CODED).containsExactly("key-7");

    var editor = table.edit();
    editor.remove("key-8");
    Table<String, Item> edited = PAGES.unpack(pack(editor.done(), 5));
    assertThat(CODED).hasSizeLessThan(30);
    assertThat(edited.values().map(Item::key)).hasSize(KEYS.size() - 1).doesNotContain("key-8");
  }

  @Test
  void aSampleOfWhatIsNewDecodesOnlyThatSample() {
    Table<String, Item> table = PAGES.unpack(pack(tableOf(KEYS), 5));
    CODED.clear();

    List<Item> sample = table.notIn(Table.empty()).limit(16).toList();

    assertThat(sample).hasSize(16);
    assertThat(CODED).hasSizeLessThan(32);
  }

  @Test
  void anotherLevelEncodesEverythingAgain() {
    Table<String, Item> table = PAGES.unpack(pack(tableOf(KEYS), 5));
    CODED.clear();

    pack(table, 6);

    assertThat(CODED).hasSize(2 * KEYS.size());
  }

  @Test
  void keysWithOneHashCodeAreToldApartAndPackAlikeInAnyOrder() {
    List<Packed> packed = pack(tableOf(KEYS), 5);
    Table<String, Item> table = PAGES.unpack(packed);

    assertThat(KEYS).allMatch(key -> new Item(key, 0).equals(table.get(key)));
    assertThat(table.get("BBAa")).isNull();
    assertThat(pack(tableOf(KEYS.reversed()), 5)).usingRecursiveComparison().isEqualTo(packed);
  }

  @Test
  void aPatchDecodesNothingAndLeavesOtherValuesTheSameObjects() {
    Table<String, Item> before = PAGES.unpack(pack(tableOf(KEYS.subList(0, 2500)), 5));
    Item known = before.get("key-7");
    List<BucketPatch> patches = patches(tableOf(KEYS.subList(0, 2500)), tableOf(KEYS));
    CODED.clear();

    Table<String, Item> after = patched(before, patches);
    List<BucketPatch> passedOn = patches(before, after);

    assertThat(after.get("key-7")).isSameAs(known);
    assertThat(CODED).isEmpty();
    assertThat(passedOn).usingRecursiveComparison().isEqualTo(patches);
  }

  /** Each key has the hash code of 15 others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void patchesKeepACopyEqualToATableThatIsEdited(boolean flat) {
    var random = new Random(3);
    var wanted = new HashMap<String, Item>();
    Table<String, Item> edited =
        flat ? Table.empty(Packing.flat(Item.class, Item::key)).flattened() : Table.empty();
    Table<String, Item> copy = Table.empty();
    Table<String, Item> copyOfTheCopy = Table.empty();
    for (int round = 0; round < 200; round++) {
      var editor = edited.edit();
      for (int edits = random.nextInt(40); edits > 0; edits--) {
        String key = collidingKey(random);
        if (random.nextBoolean()) {
          wanted.put(key, new Item(key, random.nextInt(3) * 1000));
          editor.put(key, wanted.get(key));
        } else {
          wanted.remove(key);
          editor.remove(key);
        }
      }
      Table<String, Item> next = editor.done();
      Table<String, Item> nextCopy = patched(copy, patches(edited, next));
      copyOfTheCopy = patched(copyOfTheCopy, patches(copy, nextCopy));
      assertThat(nextCopy.notIn(copy)).hasSameElementsAs(next.notIn(edited).toList());
      edited = next;
      copy = nextCopy;

      String asked = collidingKey(random);
      assertThat(copyOfTheCopy.get(asked)).isEqualTo(wanted.get(asked));
      assertThat(copy.values()).containsExactlyInAnyOrderElementsOf(wanted.values());
    }
    assertThat(pack(copyOfTheCopy, 5)).usingRecursiveComparison().isEqualTo(pack(edited, 5));
  }

  @Test
  void aFlatTableDecodesOnlyWhatAnEditOrAChoiceNeeds() {
    var filling =
        Table.empty(Packing.flat(Item.class, Item::key, Item::version)).flattened().edit();
    KEYS.forEach(key -> filling.put(key, new Item(key, key.equals("key-7") ? 1 : 0)));
    Table<String, Item> table = filling.done();
    assertThat(table.traits().sum()).isOne();
    CODED.clear();

    assertThat(table.valuesWhere(version -> version == 1)).map(Item::key).containsExactly("key-7");
    var editor = table.edit();
    editor.remove("AaAa");

    assertThat(editor.done().size()).isEqualTo(KEYS.size() - 1);
    assertThat(CODED).containsOnly("key-7", "AaAa", "BBBB", "AaBB");
  }

  @Test
  void aFlatTableOfPrefixesPacksAsAnyOther() {
    Packing<Prefix, Prefix> packing = Packing.flat(Prefix.class, it -> it);
    var pages = new TablePages<>(packing, Level.NEWEST);
    var random = new Random(5);
    Table<Prefix, Prefix> flat = Table.empty(packing).flattened();
    Table<Prefix, Prefix> plain = Table.empty();
    for (int round = 0; round < 8; round++) {
      var editors = List.of(flat.edit(), plain.edit());
      for (int edits = 0; edits < 1500; edits++) {
        Prefix key =
            Prefix.parse(
                "10.%d.%d.0/%d".formatted(random.nextInt(8), random.nextInt(99), 24 + round % 4));
        boolean puts = round < 4 || random.nextBoolean();
        editors.forEach(
            it -> {
              var _ = puts ? it.put(key, key) : it.remove(key);
            });
      }
      flat = editors.getFirst().done();
      plain = editors.getLast().done();
    }

    assertThat(pages.between(Table.empty(), flat).stream().map(it -> it.patch().get()).toList())
        .usingRecursiveComparison()
        .isEqualTo(
            pages.between(Table.empty(), plain).stream().map(it -> it.patch().get()).toList());
  }

  @Test
  void storedHashCodesAndBucketsNeverChange() {
    int[] hashes = {
      Prefix.parse("192.0.2.0/30").hashCode(), Prefix.parse("2001:db8::1").hashCode()
    };

    assertThat(hashes).containsExactly(1075757663, 603226199);
    assertThat(IntStream.of(hashes).map(Table::bucketOfHash)).containsExactly(274, 836);
  }

  private static String collidingKey(Random random) {
    var key = new StringBuilder().append(random.nextInt(6));
    random.ints(4, 0, 2).forEach(bit -> key.append(bit == 0 ? "Aa" : "BB"));
    return key.toString();
  }

  private static Table<String, Item> tableOf(List<String> keys) {
    var editor = Table.<String, Item>empty().edit();
    keys.forEach(key -> editor.put(key, new Item(key, 0)));
    return editor.done();
  }

  private static List<Packed> pack(Table<String, Item> table, int level) {
    return new TablePages<>(ITEMS, level)
        .between(Table.empty(), table).stream().map(it -> it.patch().get().put()).toList();
  }

  private static List<BucketPatch> patches(Table<String, Item> from, Table<String, Item> to) {
    return PAGES.between(from, to).stream().map(it -> it.patch().get()).toList();
  }

  private static Table<String, Item> patched(Table<String, Item> table, List<BucketPatch> patches) {
    var patcher = PAGES.patch(table);
    patches.forEach(patcher::apply);
    return patcher.done();
  }
}
