package latchkey.feed;

import java.util.AbstractList;
import java.util.List;
import latchkey.model.estate.Edit;
import latchkey.model.tables.Deferred;
import latchkey.wire.Codec;

/**
 * A staged chunk that came in a patch. It is seldom decoded, since what its edits lead to comes in
 * another patch.
 */
final class EncodedChunk extends AbstractList<Edit> {
  private record Edits(List<Edit> edits) {}

  private static final Codec<Edits> CODEC = Codec.of(Edits.class);

  private final Section.Chunk section;
  private final int level;
  private final Deferred<List<Edit>> edits;

  EncodedChunk(Section.Chunk section, int level) {
    this.section = section;
    this.level = level;
    edits = Deferred.from(() -> CODEC.decode(section.edits(), level).edits());
  }

  static Section.Chunk sectionOf(long bulk, List<Edit> chunk, int level) {
    return chunk instanceof EncodedChunk it && it.level == level
        ? it.section
        : new Section.Chunk(bulk, chunk.size(), CODEC.encode(new Edits(chunk), level));
  }

  @Override
  public int size() {
    return section.count();
  }

  @Override
  public Edit get(int at) {
    return edits.get().get(at);
  }
}
