package latchkey.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.model.Refused;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import org.jspecify.annotations.Nullable;

/**
 * The work of each bulk change, done as its chunks arrive, so that switching it on stalls nobody.
 *
 * <p>Only a cache: with a draft or without one, the switch gives the same view.
 */
final class Drafts {
  /** Lets a draft that had to start again catch up with the chunks that keep coming. */
  private static final int CHUNKS_PER_STEP = 3;

  private static final class Draft {
    final Estate base;
    final int level;
    final EstateEditor editor;
    int chunks;
    boolean refused;

    Draft(View view) {
      base = view.estate();
      level = view.level();
      editor = new EstateEditor(base, level);
    }

    void advance(List<List<Edit>> staged, int most) {
      for (int i = 0; i < most && chunks < staged.size(); i++) {
        staged.get(chunks++).forEach(editor::apply);
      }
    }
  }

  private final Map<Long, Draft> drafts = new HashMap<>();

  void forget() {
    drafts.clear();
  }

  /** Follows each step of the view. */
  void advance(View view) {
    drafts.keySet().retainAll(view.staged().keySet());
    view.staged()
        .forEach(
            (bulk, chunks) -> {
              Draft draft = usable(drafts.get(bulk), view);
              drafts.put(bulk, draft);
              try {
                boolean comesAsAPatch = chunks.stream().anyMatch(EncodedChunk.class::isInstance);
                draft.advance(chunks, draft.refused || comesAsAPatch ? 0 : CHUNKS_PER_STEP);
              } catch (Refused _) {
                draft.refused = true; // The switch will start afresh, and meet the same refusal.
              }
            });
  }

  /**
   * An editor that has had every chunk of this change. Throws {@link Refused} if they do not fit.
   */
  EstateEditor finish(View view, long bulk) {
    Draft kept = drafts.remove(bulk);
    Draft draft = usable(kept == null || kept.refused ? null : kept, view);
    draft.advance(view.chunksOf(bulk), Integer.MAX_VALUE);
    return draft.editor;
  }

  private static Draft usable(@Nullable Draft draft, View view) {
    return draft != null && draft.base == view.estate() && draft.level == view.level()
        ? draft
        : new Draft(view);
  }
}
