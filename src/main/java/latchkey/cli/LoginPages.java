package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import latchkey.api.LineSpec;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import latchkey.client.Client;
import org.jspecify.annotations.Nullable;

/** Joins the pages of one listing. */
record LoginPages(Client client, String credential, LoginsQuery query) {
  LoginsReply read(@Nullable String after, int limit) {
    return read(after, limit, _ -> true, () -> true);
  }

  /** Ends with the last page, with {@code limit} wanted logins, or when patience does. */
  LoginsReply read(
      @Nullable String after,
      int limit,
      Predicate<LoginsReply.Login> wanted,
      BooleanSupplier patient) {
    var logins = new ArrayList<LoginsReply.Login>();
    var bars = new ArrayList<LineSpec>();
    var unnamed = new ArrayList<LoginsReply.Unnamed>();
    var unanswered = new TreeSet<String>();
    String next = after;
    do {
      int room = Math.min(limit - logins.size(), LoginsQuery.MAX_LIMIT);
      LoginsReply page = Connection.await(client.logins(credential, query, next, room));
      page.logins().stream().filter(wanted).forEach(logins::add);
      bars.addAll(page.bars());
      unnamed.addAll(page.unnamed());
      unanswered.addAll(page.unanswered());
      next = page.next();
    } while (next != null && logins.size() < limit && patient.getAsBoolean());
    return new LoginsReply(logins, bars, List.copyOf(unanswered), next, unnamed);
  }
}
