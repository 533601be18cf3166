package latchkey.feed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Mark;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * A directory member's {@link Notice} of each recent delta, for witnesses that are far behind. They
 * are in memory only, and reach much further back than the deltas that a {@link Publisher} keeps.
 */
public final class Notices {
  private static final int KEPT_BYTES = 16 << 20;
  private static final int BYTES_PER_NOTICE = 96;

  /** A longer notice would be bulk itself. */
  private static final int MOST_NAMES = 100_000;

  /** Notices that save less, as those of a flood of marks do, would only send it all twice. */
  private static final int LEAST_SAVING = Publisher.PAGE_BYTES / 2;

  private static final Codec<Notice> CODEC = Codec.of(Notice.class);

  /** An outline tells notices whole, with what they give, until they come to this much. */
  private static final int WHOLE_BYTES = 4 << 10;

  /**
   * A notice, with the chain and the bytes saved up to the view before it.
   *
   * @param notice null if it is too long
   * @param losses its {@link Outline#lossesOf}, or null if it has only marks, or its level no
   *     outlines
   * @param bareLosses the same without any gift
   * @param vetoed its {@link Outline#underNewVetoes}
   */
  private record Kept(
      long chain,
      long saved,
      byte @Nullable [] notice,
      byte @Nullable [] losses,
      byte @Nullable [] bareLosses,
      Outline vetoed) {
    int bytes() {
      return BYTES_PER_NOTICE * (1 + vetoed.names())
          + (notice == null ? 0 : notice.length)
          + (losses == null ? 0 : losses.length)
          + (bareLosses == null ? 0 : bareLosses.length);
    }
  }

  private final NavigableMap<Long, Kept> kept = new TreeMap<>();
  private final Map<Long, NoticeDraft> drafts = new HashMap<>();
  private long keptBytes;
  private long saved;
  private long chain;

  private Notices() {}

  public static Notices of(Mirror mirror) {
    var notices = new Notices();
    mirror.noteIn(notices);
    return notices;
  }

  /**
   * The next notices for a follower that knows the history up to this index and chain. They reach
   * no further if this member lacks them, or if the deltas would come nearly as soon.
   *
   * @param begun whether the follower knows some of that history by notices alone
   */
  public Page.Ahead after(long index, long itsChain, boolean begun) {
    var notices = new ArrayList<Notice>();
    Kept next = kept.get(index + 1);
    if (next == null
        || next.chain() != itsChain
        || (!begun && saved - next.saved() < LEAST_SAVING)) {
      return new Page.Ahead(index, index, itsChain, notices);
    }
    long reach = index;
    for (int bytes = 0;
        next != null && next.notice() != null && bytes < Publisher.PAGE_BYTES;
        next = kept.get(++reach + 1)) {
      if (next.notice().length > 0) {
        notices.add(CODEC.decode(next.notice()));
        bytes += next.notice().length;
      }
    }
    return new Page.Ahead(index, reach, next == null ? chain : next.chain(), notices);
  }

  /** That of this member's view at the index, if it has the notice that follows. */
  public long chainAt(long index) {
    Kept next = kept.get(index + 1);
    return next == null ? Chain.UNKNOWN : next.chain();
  }

  /** The outline of the next deltas after this index. It reaches no further if they have none. */
  public Page.Outlined outlineAfter(long index, int level) {
    return outlineAfter(index, level, false);
  }

  /** The same. A terse one has few sign-ins and tokens, and the gifts of small changes alone. */
  public Page.Outlined outlineAfter(long index, int level, boolean terse) {
    var draft = new OutlineDraft();
    int wholeBytes = 0;
    long reach = index;
    for (Kept next = kept.get(index + 1);
        next != null && !draft.isFull();
        next = kept.get(++reach + 1)) {
      byte[] notice = next.notice();
      byte[] losses = terse ? next.bareLosses() : next.losses();
      if (losses != null && (notice == null || wholeBytes + notice.length > WHOLE_BYTES)) {
        draft.add(Outline.CODEC.decode(losses));
      } else if (notice != null && notice.length > 0) {
        wholeBytes += losses == null ? 0 : notice.length;
        draft.add(Outline.wholeOf(CODEC.decode(notice)));
      }
      draft.add(next.vetoed());
    }
    return Page.Outlined.of(index, reach, draft.done(terse), level);
  }

  void stepped(View before, View after, List<Mark> marks, byte[] delta) {
    Notice notice =
        Feature.MARKS_AHEAD.isOnAt(before.level())
            ? noticeOf(Delta.CODEC.decode(delta), before, after, marks)
            : null;
    drafts.keySet().retainAll(after.staged().keySet());
    if (notice == null) {
      forget();
      return;
    }
    byte[] bytes =
        notice.names() > MOST_NAMES ? null : notice.isEmpty() ? new byte[0] : CODEC.encode(notice);
    var entry =
        new Kept(
            before.chain(),
            saved,
            bytes,
            lossesOf(notice, before, true),
            lossesOf(notice, before, false),
            notice.changesRights()
                ? Outline.underNewVetoes(notice, before.estate(), after.estate())
                : Outline.NONE);
    kept.put(after.index(), entry);
    chain = after.chain();
    saved += bytes == null ? 0 : Math.max(0, delta.length - bytes.length);
    keptBytes += entry.bytes();
    while (keptBytes > KEPT_BYTES) {
      keptBytes -= requireNonNull(kept.pollFirstEntry()).getValue().bytes();
    }
  }

  private static byte @Nullable [] lossesOf(Notice notice, View before, boolean withGifts) {
    return notice.names() == 0 || !Feature.NOTICES_EVERYWHERE.isOnAt(before.level())
        ? null
        : Outline.CODEC.encode(Outline.lossesOf(notice, before.estate(), withGifts));
  }

  /** Nobody can be told ahead of what lies beyond a step that has no notice. */
  void forget() {
    kept.clear();
    drafts.clear();
    keptBytes = 0;
  }

  private @Nullable Notice noticeOf(Delta delta, View before, View after, List<Mark> marks) {
    long index = before.index() + 1;
    return switch (delta) {
      case Delta.Edited(List<Edit> edits) -> {
        var draft = new NoticeDraft(before);
        draft.add(edits);
        yield finish(draft, before, after, marks);
      }
      case Delta.Staged(long bulk, List<Edit> edits) -> {
        drafts.computeIfAbsent(bulk, _ -> new NoticeDraft(before)).add(edits);
        yield Notice.of(index, marks);
      }
      case Delta.SwitchedOn(long bulk) -> finish(draftOf(bulk, before), before, after, marks);
      case Delta.Marked _, Delta.Discarded _, Delta.HorizonMoved _, Delta.Grown _, Delta.Closed _ ->
          Notice.of(index, marks);
      case Delta.Raised _, Delta.Upgraded _, Delta.Lost _, Delta.Salted _ -> null;
      // It takes nothing away, and a shard hands nothing over before it has the delta.
      case Delta.Drained _ ->
          Feature.NOTICES_EVERYWHERE.isOnAt(before.level()) ? Notice.of(index, marks) : null;
    };
  }

  private NoticeDraft draftOf(long bulk, View before) {
    NoticeDraft draft = drafts.get(bulk);
    if (draft == null
        || draft.base != before.estate()
        || draft.chunks != before.chunksOf(bulk).size()) {
      draft = new NoticeDraft(before);
      before.chunksOf(bulk).forEach(draft::add);
    }
    return draft;
  }

  private static @Nullable Notice finish(
      NoticeDraft draft, View before, View after, List<Mark> marks) {
    return draft.isWhole() ? draft.done(before, after, marks) : null;
  }
}
