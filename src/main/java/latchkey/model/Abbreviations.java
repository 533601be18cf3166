package latchkey.model;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;

/** Reads login names, and finds the principals of abbreviated ones. Any thread may call it. */
public final class Abbreviations {
  private record Index(Table<String, Account> accounts, Map<String, List<String>> byTag) {}

  /** Made again only when an abbreviated name comes after the accounts have changed. */
  private volatile Index index = new Index(Table.empty(), Map.of());

  /** An abbreviated name stays so unless it fits exactly one principal. */
  public LoginName read(String typed, Estate estate) {
    LoginName name = LoginName.parse(typed);
    if (!name.isAbbreviated()) {
      return name;
    }
    List<String> fitting =
        byTag(estate.accounts()).getOrDefault(name.tag(), List.of()).stream()
            .filter(name::canBeOf)
            .toList();
    return fitting.size() == 1 ? new LoginName(fitting.getFirst(), name.number()) : name;
  }

  private Map<String, List<String>> byTag(Table<String, Account> accounts) {
    Index known = index;
    if (known.accounts() != accounts) {
      var names = accounts.values().map(account -> account.principal().name());
      known = new Index(accounts, names.collect(groupingBy(LoginName::tagOf)));
      index = known;
    }
    return known.byTag();
  }
}
