package latchkey.directory;

import static latchkey.feed.Page.CODEC;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Surroundings;
import latchkey.feed.Mirror;
import latchkey.feed.Notices;
import latchkey.feed.Page;
import latchkey.feed.Publisher;
import latchkey.model.Layout;
import latchkey.runtime.Loop;

/**
 * Sends new changes, unasked, to each member of a witness whose rounds have stopped. The machine of
 * a process that stands still goes on taking bytes. So if the region is cut off before it wakes, it
 * still has the marks that were due (P6). Call it on the loop.
 */
public final class SilentRegions {
  /** The way to a witness's members, on connections that nothing else uses. */
  public interface Post {
    CompletableFuture<?> hand(String member, List<Page> pages, long timeoutMs);
  }

  private static final long PERIOD_MS = 250;
  private static final long SILENCE_MS = 700;
  private static final long GREETING_MS = 2000;

  /**
   * For each member and silence. In a true cut they wait, and then share the link with the heal.
   */
  private static final int MOST_BYTES = 32 << 10;

  private final Loop loop;
  private final Layout layout;
  private final Mirror mirror;
  private final Publisher publisher;
  private final Notices notices;
  private final Post post;
  private final Map<String, Addressee> addressees = new HashMap<>();

  /**
   * A call that times out ends its connection, and a process that stands still takes no new one.
   * After this long its region refuses anyway.
   */
  private final long patienceMs;

  SilentRegions(
      Surroundings around, Mirror mirror, Publisher publisher, Notices notices, Post post) {
    loop = around.loop();
    layout = around.layout();
    patienceMs = around.settings().stalenessCeiling().toMillis();
    this.mirror = mirror;
    this.publisher = publisher;
    this.notices = notices;
    this.post = post;
    loop.every(PERIOD_MS, () -> addressees.values().forEach(Addressee::sendIfSilent));
  }

  void heard(String region, Uptake uptake) {
    for (String member : layout.members(layout.witnessOf(region))) {
      addressees.computeIfAbsent(member, it -> new Addressee(it, uptake)).heard(uptake);
    }
  }

  private final class Addressee {
    final String member;
    Uptake uptake;
    long sendFromMs;
    long sentTo;
    int bytesLeft;
    boolean byNotices;
    long greetAtMs = Long.MIN_VALUE;
    boolean hasAnswered = true;

    Addressee(String member, Uptake uptake) {
      this.member = member;
      this.uptake = uptake;
    }

    void heard(Uptake latest) {
      uptake = latest;
      beginAgainIn(SILENCE_MS);
      if (loop.monotonicMs() >= greetAtMs) {
        greet();
      }
    }

    /** Keeps a connection ready. One that stays silent beside a live region may be dead. */
    void greet() {
      greetAtMs = loop.monotonicMs() + GREETING_MS;
      long timeoutMs = hasAnswered ? patienceMs : GREETING_MS;
      hasAnswered = false;
      post.hand(member, List.of(), timeoutMs).thenRun(() -> hasAnswered = true);
    }

    void beginAgainIn(long delayMs) {
      sendFromMs = loop.monotonicMs() + delayMs;
      sentTo = uptake.index();
      bytesLeft = MOST_BYTES;
      byNotices = false;
    }

    void sendIfSilent() {
      if (loop.monotonicMs() < sendFromMs
          || mirror.index() <= sentTo
          || bytesLeft <= 0
          || publisher.contradicts(uptake.index(), uptake.chain())) {
        return;
      }
      Page.Deltas deltas = publisher.deltas(sentTo, bytesLeft);
      // Deltas are better, since a moved device waits for its own. Notices pass a bulk edit.
      byNotices |= !send(deltas, deltas.reach());
      if (byNotices) {
        Page.Ahead ahead = notices.after(sentTo, deltas.chain(), true);
        bytesLeft = send(ahead, ahead.reach()) ? bytesLeft : 0;
      }
    }

    boolean send(Page page, long reach) {
      int bytes = CODEC.encode(page, mirror.level()).length;
      if (reach == sentTo || bytes > bytesLeft || (byNotices && page instanceof Page.Deltas)) {
        return false;
      }
      sentTo = reach;
      bytesLeft -= bytes;
      post.hand(member, List.of(page), patienceMs)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  beginAgainIn(SILENCE_MS);
                }
              });
      return true;
    }
  }
}
