package latchkey.model;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import latchkey.wire.Feature;

/** Reads login names, and finds the principals of abbreviated ones. Any thread may call it. */
public final class Abbreviations {
  private record Index(Table<String, Account> accounts, Map<String, List<String>> byHash) {}

  private static final Abbreviations FOR_OPERATORS = new Abbreviations();

  /** Made again only when an abbreviated name comes after the accounts have changed. */
  private volatile Index index = new Index(Table.empty(), Map.of());

  /** A tag is part of the principal's name below the level that has tags. */
  public LoginName read(String typed, Estate estate, int level) {
    LoginName name = read(typed, estate);
    return name.isTagged() && !Feature.LOGIN_NAMES.isOnAt(level)
        ? new LoginName(Names.fold(typed), 0)
        : name;
  }

  /** An abbreviated name stays so unless it fits exactly one principal. */
  public LoginName read(String typed, Estate estate) {
    LoginName name = LoginName.parse(typed);
    if (!name.isAbbreviated()) {
      return name;
    }
    List<String> fitting =
        byHash(estate.accounts()).getOrDefault(keyOf(name.hashLetters()), List.of()).stream()
            .filter(name::canBeOf)
            .toList();
    return fitting.size() == 1 ? new LoginName(fitting.getFirst(), name.number()) : name;
  }

  /**
   * The principal that an operator means by any of its login names. An abbreviation that fits
   * nobody is then unknown in the same way as any other name.
   *
   * @throws Refused if no principal could have such a name
   */
  public static String principalOf(String typed, Estate estate) {
    LoginName name = FOR_OPERATORS.read(typed, estate);
    return Names.principal(
        name.isAbbreviated() ? name.principal().replace("+", "...") : name.principal());
  }

  private static String keyOf(String hashLetters) {
    return hashLetters.substring(0, LoginName.FEWEST_HASH_LETTERS);
  }

  private Map<String, List<String>> byHash(Table<String, Account> accounts) {
    Index known = index;
    if (known.accounts() != accounts) {
      var names = accounts.values().map(account -> account.principal().name());
      known =
          new Index(accounts, names.collect(groupingBy(it -> keyOf(LoginName.hashLettersOf(it)))));
      index = known;
    }
    return known.byHash();
  }
}
