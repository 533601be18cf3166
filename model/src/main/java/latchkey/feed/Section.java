package latchkey.feed;

import java.util.List;
import latchkey.model.Prefix;
import latchkey.model.estate.Edit;
import latchkey.model.estate.PackedEstate;
import latchkey.model.estate.Tenures;
import latchkey.model.layout.Drain;
import latchkey.model.layout.Growth;
import latchkey.model.marks.FingerprintBucket;
import latchkey.model.names.Retirement;
import latchkey.model.names.Salt;
import latchkey.model.tables.BucketPatch;
import latchkey.wire.Codec;

/** What the pages of a {@link Patch} are made of. A page holds one large section, or several. */
sealed interface Section {
  Codec<Sections> CODEC = Codec.of(Sections.class);

  /** All of one page. */
  record Sections(List<Section> sections) {}

  /** One view of one history. */
  record Position(long index, long chain) {
    static Position of(View view) {
      return new Position(view.index(), view.chain());
    }
  }

  /** So many of a bulk change's chunks stay as they are. Its others follow in the patch. */
  record KeptChunks(long bulk, int count) {}

  /**
   * The first section of every patch: which views it joins, and all of the later one that is small.
   *
   * @param level that of the view, at which the records in buckets are encoded
   * @param keepsLostHistory otherwise the patch has all of it
   */
  record Head(
      Position from,
      Position to,
      int level,
      long horizon,
      List<Growth> growths,
      List<Drain> drains,
      PackedEstate.Summary estate,
      long namesBegunAt,
      Retirement era,
      Salt salt,
      Tenures.Summary tenures,
      List<KeptChunks> staged,
      boolean keepsLostHistory)
      implements Section {}

  /** Puts and removals of roles, grants, platforms and upstreams. */
  record Rules(List<Edit> edits) implements Section {}

  record Records(ViewTable.Name table, List<BucketPatch> buckets) implements Section {}

  /** The new rows of some {@link FingerprintBucket}s, in the order of their numbers. */
  record Credentials(List<byte[]> buckets) implements Section {
    public Credentials {
      for (byte[] bucket : buckets) {
        if (!FingerprintBucket.isWellFormed(bucket)) {
          throw new IllegalArgumentException("a bucket holds a header and one or more rows");
        }
      }
    }
  }

  /** See {@link EncodedChunk}. */
  record Chunk(long bulk, int count, byte[] edits) implements Section {}

  record Lost(List<Prefix> addresses, long[] kept, long[] passed) implements Section {}
}
