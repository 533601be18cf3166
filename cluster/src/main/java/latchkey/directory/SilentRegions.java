package latchkey.directory;

import static latchkey.feed.Page.CODEC;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Surroundings;
import latchkey.feed.Chain;
import latchkey.feed.Mirror;
import latchkey.feed.Notices;
import latchkey.feed.Page;
import latchkey.feed.Publisher;
import latchkey.link.Identity;
import latchkey.model.layout.Layout;
import latchkey.runtime.Loop;

/**
 * Sends new changes, unasked, to each member of a witness whose rounds have stopped. The machine of
 * a process that stands still goes on taking bytes. So if the region is cut off before it wakes, it
 * still has the marks that were due (P6). A leader that is late with changes gets their outline the
 * same way. Call it on the loop.
 */
public final class SilentRegions {
  /** The way to a witness's members, on connections that nothing else uses. */
  public interface Post {
    /** {@code owed} is an index that a member which stands still must not serve without, or 0. */
    CompletableFuture<?> hand(String member, List<Page> pages, long owed, long timeoutMs);
  }

  private static final long PERIOD_MS = 250;
  private static final long SILENCE_MS = 700;
  private static final long GREETING_MS = 2000;

  /**
   * For each member and silence, and as much again for outlines. In a true cut they wait, and then
   * share the link with the heal.
   */
  private static final int MOST_BYTES = 32 << 10;

  /** Only terse outlines may use this, or a steady stream of marks or gifts would leave nothing. */
  private static final int RESERVE_BYTES = 20 << 10;

  /** A change that cannot even be outlined is owed once it is this old (P6). */
  private static final long DUE_MS = 1750;

  private final Loop loop;
  private final Layout layout;
  private final Mirror mirror;
  private final Publisher publisher;
  private final Notices notices;
  private final Post post;
  private final Map<String, Addressee> addressees = new HashMap<>();
  private final Map<String, Long> heardAtMs = new TreeMap<>();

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

  void heard(Identity leader, Uptake uptake) {
    heardAtMs.put(leader.region(), loop.monotonicMs());
    for (String member : layout.members(layout.witnessOf(leader.region()))) {
      Addressee addressee = addressees.computeIfAbsent(member, it -> new Addressee(it, uptake));
      addressee.heard(uptake);
      if (uptake.needsAnOutline() && member.equals(leader.id())) {
        addressee.sendAnOutline();
      }
    }
  }

  LastRounds lastRounds() {
    long nowMs = loop.monotonicMs();
    return new LastRounds(
        heardAtMs.entrySet().stream()
            .map(it -> new LastRounds.Round(it.getKey(), nowMs - it.getValue()))
            .toList());
  }

  /** What the region's witness said in the last round that came here. */
  Optional<Uptake> uptakeOf(String region) {
    String member = layout.members(layout.witnessOf(region)).getFirst();
    return Optional.ofNullable(addressees.get(member)).map(it -> it.uptake);
  }

  /** What a silent member is sent. Each is shorter than the one before, and tells less. */
  private enum Form {
    DELTAS,
    NOTICES,
    OUTLINES,
    THE_INDEX,
    NOTHING
  }

  private final class Addressee {
    final String member;
    Uptake uptake;
    long sendFromMs;
    long sentTo;
    long owed;
    int bytesLeft;
    Form form = Form.DELTAS;
    boolean isOutlining;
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
      post.hand(member, List.of(), 0, timeoutMs).thenRun(() -> hasAnswered = true);
    }

    void beginAgainIn(long delayMs) {
      sendFromMs = loop.monotonicMs() + delayMs;
      sentTo = uptake.index();
      bytesLeft = MOST_BYTES;
      form = Form.DELTAS;
    }

    void sendAnOutline() {
      if (isOutlining || mirror.index() <= uptake.outlined() || hasAnotherHistory()) {
        return;
      }
      Page.Outlined outline = notices.outlineAfter(uptake.outlined(), mirror.level());
      if (outline.reach() > outline.after()) {
        isOutlining = true;
        post.hand(member, List.of(outline), 0, patienceMs)
            .whenComplete((_, _) -> isOutlining = false);
      }
    }

    void sendIfSilent() {
      if (loop.monotonicMs() < sendFromMs || mirror.index() <= sentTo || hasAnotherHistory()) {
        return;
      }
      if (form == Form.DELTAS) {
        Page.Deltas deltas = publisher.deltas(sentTo, bytesLeft);
        form = send(deltas, deltas.reach(), 0) ? form : Form.NOTICES;
      }
      if (form == Form.NOTICES) {
        Page.Ahead ahead = notices.after(sentTo, notices.chainAt(sentTo), true);
        if (!send(ahead, ahead.reach(), 0)) {
          form = Form.OUTLINES;
          sentTo = Math.max(sentTo, uptake.outlined());
          bytesLeft = MOST_BYTES;
        }
      }
      if (form == Form.OUTLINES && sentTo < mirror.index()) {
        Page.Outlined outline = notices.outlineAfter(sentTo, mirror.level());
        if (bytesLeft - outline.deflated().length < RESERVE_BYTES) {
          outline = notices.outlineAfter(sentTo, mirror.level(), true);
        }
        if (!send(outline, outline.reach(), outline.reach())) {
          form = Form.THE_INDEX;
          sendFromMs = loop.monotonicMs() + DUE_MS;
          owed = mirror.index();
        }
      } else if (form == Form.THE_INDEX) {
        form = Form.NOTHING;
        hand(List.of(), owed);
      }
    }

    boolean hasAnotherHistory() {
      return publisher.contradicts(uptake.index(), uptake.chain())
          || Chain.differ(notices.chainAt(uptake.index()), uptake.chain());
    }

    boolean send(Page page, long reach, long owing) {
      int bytes = CODEC.encode(page, mirror.level()).length;
      if (reach == sentTo || bytes > bytesLeft) {
        return false;
      }
      sentTo = reach;
      bytesLeft -= bytes;
      hand(List.of(page), owing);
      return true;
    }

    void hand(List<Page> pages, long owing) {
      post.hand(member, pages, owing, patienceMs)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  beginAgainIn(SILENCE_MS);
                }
              });
    }
  }
}
