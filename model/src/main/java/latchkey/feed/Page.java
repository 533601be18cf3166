package latchkey.feed;

import java.util.List;
import java.util.Optional;
import latchkey.wire.Codec;
import latchkey.wire.Since;

/** A piece of the feed, small enough for one message or one log entry. */
public sealed interface Page {
  Codec<Page> CODEC = Codec.of(Page.class);

  /**
   * The encoded deltas at {@code after + 1} and the indexes that follow.
   *
   * @param chain the {@link Chain} of the view that they start from
   */
  record Deltas(long after, List<byte[]> deltas, @Since(2) long chain) implements Page {
    public Deltas(long after, List<byte[]> deltas) {
      this(after, deltas, Chain.UNKNOWN);
    }

    public long reach() {
      return after + deltas.size();
    }

    /** Whether these show that their sender had another view at this one's index. */
    boolean contradicts(View view) {
      if (chain == Chain.UNKNOWN || view.index() < after || view.index() > reach()) {
        return false;
      }
      long theirs = chain;
      for (byte[] delta : deltas.subList(0, (int) (view.index() - after))) {
        theirs = Chain.after(theirs, delta);
      }
      return Chain.differ(theirs, view.chain());
    }
  }

  /** One of the {@code count} parts of the image of the view at {@code index}. */
  record Part(long index, int number, int count, byte[] bytes) implements Page {}

  /**
   * The notices of the deltas from {@code after + 1} to {@code reach}. Empty ones are left out.
   *
   * @param chain the {@link Chain} of the view at {@code reach}
   */
  @Since(5)
  record Ahead(long after, long reach, long chain, List<Notice> notices) implements Page {}

  /** The {@link Outline} of the deltas from {@code after + 1} to {@code reach}. */
  @Since(6)
  record Outlined(long after, long reach, int level, byte[] deflated) implements Page {
    static Outlined of(long after, long reach, Outline outline, int level) {
      byte[] plain = Outline.CODEC.encode(outline, level);
      return new Outlined(after, reach, level, Deflation.deflate(plain));
    }

    Outline outline() {
      return Outline.CODEC.decode(Deflation.inflate(deflated), level);
    }
  }

  /**
   * One of the {@code count} pages of a {@link Patch}. Only servers take these.
   *
   * @param id is drawn for each patch that a member makes
   * @param after the index of the view that it continues, or 0 for a whole view
   * @param level that of the bytes
   * @param range see {@link Patch#rangeOf}
   * @param touches on the first page of a patch that continues a view: see {@link
   *     Touches#encodeSince}
   */
  @Since(7)
  record Patched(
      long id,
      long after,
      long index,
      int number,
      int count,
      int level,
      Optional<Patch.Range> range,
      byte[] bytes,
      byte[] touches)
      implements Page {}
}
