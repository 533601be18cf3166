package latchkey.feed;

import java.util.List;
import java.util.function.Function;
import latchkey.model.Prefix;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.FormerKeys;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.PackedEstate;
import latchkey.model.estate.Tenure;
import latchkey.model.estate.Tenures;
import latchkey.model.marks.Marks;
import latchkey.model.names.Retirement;
import latchkey.model.names.Retirements;
import latchkey.model.tables.Packing;
import latchkey.model.tables.Table;
import latchkey.model.tables.TablePages;

/** One of the tables of a view: where it is, and how it is stored. */
record ViewTable<K, V>(Name name, Function<View, Table<K, V>> in, Packing<K, V> packing) {
  /** As it is stored. */
  enum Name {
    ACCOUNTS,
    DEVICES,
    ADDRESSES,
    STANDINGS,
    LINEAGES,
    VACATED,
    FORMER_LINEAGES,
    FORMER_KEYS,
    RETIRED_PRINCIPALS,
    RETIRED_DEVICES,
    TENURES
  }

  static final ViewTable<String, Account> ACCOUNTS =
      new ViewTable<>(Name.ACCOUNTS, it -> it.estate().accounts(), PackedEstate.ACCOUNTS);
  static final ViewTable<String, Device> DEVICES =
      new ViewTable<>(Name.DEVICES, it -> it.estate().devices(), PackedEstate.DEVICES);
  static final ViewTable<Prefix, PackedEstate.Address> ADDRESSES =
      new ViewTable<>(
          Name.ADDRESSES, it -> PackedEstate.addressesOf(it.estate()), PackedEstate.ADDRESSES);
  static final ViewTable<String, Marks.Standing> STANDINGS =
      new ViewTable<>(Name.STANDINGS, it -> it.marks().standings(), Marks.STANDINGS);
  static final ViewTable<String, Lineage> LINEAGES =
      new ViewTable<>(Name.LINEAGES, it -> it.estate().lineages().byName(), Lineages.BY_NAME);
  static final ViewTable<Prefix, Lineage.Origin> VACATED =
      new ViewTable<>(Name.VACATED, it -> it.estate().lineages().vacated(), Lineages.VACATED);
  static final ViewTable<String, Lineage> FORMER_LINEAGES =
      new ViewTable<>(Name.FORMER_LINEAGES, it -> it.estate().lineages().former(), Lineages.FORMER);
  static final ViewTable<Prefix, FormerKeys.Lost> FORMER_KEYS =
      new ViewTable<>(
          Name.FORMER_KEYS, it -> it.estate().lineages().keys().byAddress(), FormerKeys.BY_ADDRESS);
  static final ViewTable<String, Retirement> RETIRED_PRINCIPALS =
      new ViewTable<>(
          Name.RETIRED_PRINCIPALS, it -> it.retirements().principals(), Retirements.BY_NAME);
  static final ViewTable<String, Retirement> RETIRED_DEVICES =
      new ViewTable<>(Name.RETIRED_DEVICES, it -> it.retirements().devices(), Retirements.BY_NAME);
  static final ViewTable<Prefix, Tenure> TENURES =
      new ViewTable<>(Name.TENURES, it -> it.retirements().tenures().byPrefix(), Tenures.BY_PREFIX);

  /** In the order of their names. */
  static final List<ViewTable<?, ?>> ALL =
      List.of(
          ACCOUNTS,
          DEVICES,
          ADDRESSES,
          STANDINGS,
          LINEAGES,
          VACATED,
          FORMER_LINEAGES,
          FORMER_KEYS,
          RETIRED_PRINCIPALS,
          RETIRED_DEVICES,
          TENURES);

  static ViewTable<?, ?> named(Name name) {
    return ALL.stream().filter(it -> it.name == name).findFirst().orElseThrow();
  }

  List<TablePages.Change> between(View before, View after) {
    return new TablePages<>(packing, after.level()).between(in.apply(before), in.apply(after));
  }

  TablePages<K, V>.Patcher patch(View base, int level) {
    return new TablePages<>(packing, level).patch(in.apply(base));
  }
}
