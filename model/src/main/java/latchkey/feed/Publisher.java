package latchkey.feed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import latchkey.runtime.Loop;

/** Serves a mirror to those that follow it: recent deltas if they suffice, or else an image. */
public final class Publisher implements Mirror.Listener {
  public static final int PAGE_BYTES = 256 << 10;
  private static final int TAIL_BYTES = 8 << 20;
  private static final int BYTES_PER_DELTA = 64;
  private static final int MAX_IMAGES = 3;

  /** An image is shared by new followers until they would have this much to replay after it. */
  private static final int IMAGE_LAG_BYTES = 512 << 10;

  /** An image that followers are collecting, with the parts that were encoded so far. */
  private static final class Offer {
    final Image image;
    final Map<Integer, Page.Part> encoded = new HashMap<>();
    long bytesSince;
    boolean used;

    Offer(View view) {
      image = new Image(view);
    }

    Page.Part part(int number) {
      used = true;
      return encoded.computeIfAbsent(number, image::part);
    }
  }

  /** A delta, the chain of the view that it was applied to, and the work of all before it. */
  private record Link(long chain, byte[] delta, long workBefore) {}

  private final Mirror mirror;
  private final NavigableMap<Long, Link> tail = new TreeMap<>();
  private final Deque<Offer> offers = new ArrayDeque<>();
  private PastChains past;
  private long tailBytes;
  private long publishedWork;
  private Set<Long> staged;
  private long chain;

  private Publisher(Mirror mirror) {
    this.mirror = mirror;
    chain = mirror.view().chain();
    staged = Set.copyOf(mirror.view().staged().keySet());
    past = new PastChains(mirror.view());
  }

  public static Publisher of(Mirror mirror, Loop loop) {
    var publisher = new Publisher(mirror);
    mirror.listen(publisher);
    loop.every(30_000, publisher::dropUnusedImages);
    return publisher;
  }

  /**
   * The next page for a follower. It holds no deltas if the follower is not behind, or has another
   * history.
   */
  public Page page(Want want) {
    if (want.after() >= mirror.index() || replays(want.after())) {
      return deltas(want.after(), PAGE_BYTES);
    }
    if (Chain.differ(past.at(want.after()), want.chain())) {
      return new Page.Deltas(want.after(), List.of(), past.at(want.after()));
    }
    for (Offer offer : offers) {
      if (offer.image.index() == want.image() && want.part() < offer.image.partCount()) {
        return offer.part(want.part());
      }
    }
    Offer newest = offers.peekLast();
    if (newest == null
        || newest.bytesSince > IMAGE_LAG_BYTES
        || newest.image.index() <= want.after()
        || newest.image.index() < Math.min(want.image(), mirror.index())) {
      newest = new Offer(mirror.view());
      offers.addLast(newest);
      if (offers.size() > MAX_IMAGES) {
        offers.removeFirst();
      }
    }
    return newest.part(0);
  }

  /** As many deltas after this index as are at hand, until they pass the size. Perhaps none. */
  public Page.Deltas deltas(long after, int maxBytes) {
    var deltas = new ArrayList<byte[]>();
    int bytes = 0;
    for (Link link = replays(after) ? tail.get(after + 1) : null;
        link != null && bytes < maxBytes;
        link = tail.get(after + 1 + deltas.size())) {
      deltas.add(link.delta());
      bytes += link.delta().length;
    }
    return new Page.Deltas(after, deltas, chainAt(after));
  }

  /**
   * The size of all the deltas after this index, or 0 if they are not at hand. The few bytes that
   * switch a bulk change on count as more than a page, for the work that follows from them.
   */
  public long workAfter(long index) {
    Link next = tail.get(index + 1);
    return next == null ? 0 : publishedWork - next.workBefore();
  }

  /** Whether this mirror is known to have had another view at that index. */
  public boolean contradicts(long index, long otherChain) {
    return Chain.differ(chainAt(index), otherChain);
  }

  public boolean knowsChainAt(long index) {
    return index == mirror.index() || tail.containsKey(index + 1);
  }

  /** One that has nothing yet takes an image far sooner than it replays a long history. */
  boolean replays(long after) {
    return tail.containsKey(after + 1) && (after > 0 || tailBytes <= IMAGE_LAG_BYTES);
  }

  private long chainAt(long index) {
    Link next = tail.get(index + 1);
    return next != null ? next.chain() : index == mirror.index() ? chain : Chain.UNKNOWN;
  }

  @Override
  public void stepped(View view, byte[] delta) {
    tail.put(view.index(), new Link(chain, delta, publishedWork));
    publishedWork += delta.length + (view.staged().keySet().containsAll(staged) ? 0 : PAGE_BYTES);
    staged = Set.copyOf(view.staged().keySet());
    chain = view.chain();
    past.add(view);
    tailBytes += delta.length + BYTES_PER_DELTA;
    offers.forEach(offer -> offer.bytesSince += delta.length + BYTES_PER_DELTA);
    while (tailBytes > TAIL_BYTES) {
      tailBytes -=
          requireNonNull(tail.pollFirstEntry()).getValue().delta().length + BYTES_PER_DELTA;
    }
  }

  @Override
  public void jumped(View view) {
    chain = view.chain();
    staged = Set.copyOf(view.staged().keySet());
    past = new PastChains(view);
    tail.clear();
    tailBytes = 0;
    offers.clear();
  }

  private void dropUnusedImages() {
    offers.removeIf(offer -> !offer.used);
    offers.forEach(offer -> offer.used = false);
  }
}
