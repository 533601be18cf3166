package latchkey.cli;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import latchkey.api.ListReply;
import latchkey.client.Client;
import latchkey.client.ProblemException;
import org.jspecify.annotations.Nullable;

/** Reads lists a page at a time, so that the longest takes no more memory than two pages. */
final class ListPages {
  private final Client client;
  private final String credential;
  private final Output output;
  private boolean warned;

  ListPages(Client client, String credential, Output output) {
    this.client = client;
    this.credential = credential;
    this.output = output;
  }

  /**
   * Ends with the last page, with {@code limit} rows, or when {@code each} returns false. The next
   * page is on its way while {@code each} has this one.
   *
   * @return the page that it ended with
   */
  ListReply read(String list, Map<String, String> query, long limit, Predicate<ListReply> each) {
    long left = limit;
    ListReply page = Connection.await(ask(list, query, null, left));
    while (true) {
      warnIfBehind(page);
      left -= page.records().size();
      var next = page.next() == null || left == 0 ? null : ask(list, query, page.next(), left);
      if (!each.test(page) || next == null) {
        return page;
      }
      page = Connection.await(next);
    }
  }

  /** A server whose release lacks the list has none. */
  boolean hasAny(String list, Map<String, String> query) {
    try {
      return !read(list, query, 1, _ -> true).records().isEmpty();
    } catch (ProblemException e) {
      if (e.problem().status() != HTTP_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private CompletableFuture<ListReply> ask(
      String list, Map<String, String> query, @Nullable String after, long left) {
    return client.list(credential, list, query, after, (int) Math.min(left, ListReply.MAX_LIMIT));
  }

  private void warnIfBehind(ListReply page) {
    if (!page.state().equals("current") && !warned) {
      warned = true;
      output.warn(behind(page.state(), page.index()));
    }
  }

  static String behind(String state, long index) {
    return "The server that answers is %s, so changes after index %d are missing."
        .formatted(Terminal.oneLine(state), index);
  }
}
