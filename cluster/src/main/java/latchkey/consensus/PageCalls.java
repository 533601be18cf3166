package latchkey.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.feed.Fetched;
import latchkey.feed.Page;
import latchkey.link.Lane;

/**
 * Asks a group's members for pages of the feed. Each page has time for those that are out before
 * it, or a thin link would carry only pages that were given up. Call it on the loop.
 */
public final class PageCalls<Q> {
  private static final long MS_PER_PAGE = 5000;

  private final GroupClient<Q> group;
  private final Map<String, Integer> out = new HashMap<>();

  public PageCalls(GroupClient<Q> group) {
    this.group = group;
  }

  public CompletableFuture<Page> fetch(String member, Q request) {
    long timeoutMs = MS_PER_PAGE * out.merge(member, 1, Integer::sum);
    return group
        .ask(member, request, Fetched.class, Lane.BULK, timeoutMs)
        .whenComplete((_, _) -> out.merge(member, -1, Integer::sum))
        .thenApply(Fetched::page);
  }
}
