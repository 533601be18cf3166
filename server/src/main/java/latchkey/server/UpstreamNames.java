package latchkey.server;

import static java.util.stream.Collectors.groupingBy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import latchkey.feed.View;
import latchkey.model.Account;
import latchkey.model.Names;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Retirement;
import latchkey.model.Table;

/**
 * Finds the principals whom an upstream may take a typed name for. Its rules are unknown, so this
 * errs toward too many. Any thread may call it.
 */
final class UpstreamNames {
  private static final Pattern SPELLING =
      Pattern.compile("(?:[a-z0-9._-]+\\\\)?(?<name>(?<bare>[a-z0-9._-]+)(?:@[a-z0-9._@-]*)?)");

  private final ByLocalPart<Account> accounts = new ByLocalPart<>(it -> it.principal().name());

  /** These outlast their principals. */
  private final ByLocalPart<Retirement> retired = new ByLocalPart<>(Retirement::name);

  /**
   * The names need not all be those of principals. Throws {@link Refused} for any spelling but
   * {@code alice}, {@code alice@corp} and {@code CORP\alice}, in any case. An upstream may skip
   * spaces, accents or whatever else another one holds.
   */
  Set<String> meantBy(String typed, View view) {
    var spelling = SPELLING.matcher(Names.fold(typed));
    if (!spelling.matches()) {
      throw new Refused(Refusal.INVALID);
    }
    String bare = spelling.group("bare");
    var all = new LinkedHashSet<>(List.of(spelling.group("name"), bare));
    all.addAll(accounts.find(bare, view.estate().accounts()));
    all.addAll(retired.find(bare, view.retirements().principals()));
    return all;
  }

  /** The names like {@code alice@corp} in a table, by what comes before the {@code @}. */
  private static final class ByLocalPart<V> {
    private record Index(Table<String, ?> of, Map<String, List<String>> names) {}

    private final Function<V, String> nameOf;
    private volatile Index index = new Index(Table.empty(), Map.of());

    ByLocalPart(Function<V, String> nameOf) {
      this.nameOf = nameOf;
    }

    List<String> find(String localPart, Table<String, V> table) {
      Index known = index;
      if (known.of() != table) {
        var names = table.values().map(nameOf).filter(it -> it.contains("@"));
        known = new Index(table, names.collect(groupingBy(it -> it.substring(0, it.indexOf('@')))));
        index = known;
      }
      return known.names().getOrDefault(localPart, List.of());
    }
  }
}
