package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import latchkey.api.LineSpec;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import latchkey.client.Client;
import org.jspecify.annotations.Nullable;

/** Joins the pages of one listing. */
record LoginPages(Client client, String credential, LoginsQuery query) {
  LoginsReply readAll() {
    return read(null, Integer.MAX_VALUE);
  }

  /** Ends with the last page, or with {@code limit} rows. */
  LoginsReply read(@Nullable String after, int limit) {
    var logins = new ArrayList<LoginsReply.Login>();
    var bars = new ArrayList<LineSpec>();
    var unnamed = new ArrayList<LoginsReply.Unnamed>();
    var unanswered = new TreeSet<String>();
    List<String> lost;
    String next = after;
    do {
      int room = Math.min(limit - logins.size() - unnamed.size(), LoginsQuery.MAX_LIMIT);
      LoginsReply page = Connection.await(client.logins(credential, query, next, room));
      logins.addAll(page.logins());
      bars.addAll(page.bars());
      unnamed.addAll(page.unnamed());
      unanswered.addAll(page.unanswered());
      next = page.next();
      lost = page.lost();
    } while (next != null && logins.size() + unnamed.size() < limit);
    return new LoginsReply(logins, bars, List.copyOf(unanswered), next, unnamed, lost);
  }
}
