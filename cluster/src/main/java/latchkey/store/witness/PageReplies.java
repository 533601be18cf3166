package latchkey.store.witness;

import java.util.LinkedHashMap;
import latchkey.consensus.SharedReply;
import latchkey.feed.Fetched;
import latchkey.feed.Page;
import latchkey.runtime.Loop;
import latchkey.wire.Level;

/**
 * The pages that were fetched lately, ready to send. Every server of a region fetches the same
 * pages of a large change, so each is encoded once. Call it on the loop.
 */
final class PageReplies {
  /** Each takes about 256 KiB. These are all the deltas that a member keeps, and a few more. */
  private static final int MOST_PAGES = 40;

  private static final long KEPT_MS = 30_000;

  private final Loop loop;

  /** Two pages are equal if they hold the very same arrays. The latest to be used comes last. */
  private final LinkedHashMap<Page, SharedReply> replies = new LinkedHashMap<>();

  PageReplies(Loop loop) {
    this.loop = loop;
  }

  /** For any thread. Whoever made the patch keeps its pages. */
  static SharedReply ofAPatch(Page page) {
    return new SharedReply(new Fetched(page)).readyAt(Level.NEWEST);
  }

  SharedReply of(Page page) {
    if (replies.isEmpty()) {
      loop.schedule(KEPT_MS, replies::clear);
    }
    SharedReply reply = replies.getOrDefault(page, new SharedReply(new Fetched(page)));
    replies.putLast(page, reply);
    if (replies.size() > MOST_PAGES) {
      replies.pollFirstEntry();
    }
    return reply;
  }
}
