package latchkey.audit.disk;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import latchkey.audit.DamagedException;
import latchkey.audit.Extent;
import latchkey.audit.Key;
import latchkey.wire.Codec;

/**
 * Which of some archives have which keys, so that a search need not open them all. It is made from
 * their own indexes, and a search does without it if it cannot be read. An archive is known by its
 * records, and so stays in the index when it is packed.
 *
 * <p>The file has parts, each for a range of {@linkplain KeyIndex hashes}, then where each of them
 * starts, then a summary, and last the summary's length and a magic number. The more archives it
 * covers the more parts it has, so a key costs the same to look up in any index.
 */
final class FileIndex {
  /** An archive's number in an index. */
  record Entry(FileIndex index, int number) {}

  /** Gives each hash that belongs in one part of a {@link KeyIndex}, {@link #pair}ed. */
  interface Source extends Closeable {
    LongStream pairsIn(int part) throws IOException;
  }

  /**
   * @param tier 1 if it was made from archives, and otherwise one more than its sources'
   */
  private record Summary(int tier, int parts, List<Extent> archives) {}

  /** The steps between its pairs, in order. */
  private record Pairs(int part, long[] steps) {}

  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);
  private static final Codec<Pairs> PAIRS = Codec.of(Pairs.class);
  private static final int MAGIC = 0x4c4b_4631; // "LKF1"
  private static final int TAIL_BYTES = 2 * Integer.BYTES;
  private static final int NUMBER_BITS = 12;
  private static final int ARCHIVES_FOR_FEWEST_PARTS = 16;

  static final int MOST_ARCHIVES = 1 << NUMBER_BITS;

  private final Path path;
  private final Summary summary;
  private final long startsAt;
  private volatile boolean hasFailed;

  private FileIndex(Path path, Summary summary, long startsAt) {
    this.path = path;
    this.summary = summary;
    this.startsAt = startsAt;
  }

  static FileIndex load(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      long tailAt = Math.max(0, file.size() - TAIL_BYTES);
      var tail = ByteBuffer.wrap(Pages.readAt(file, tailAt, TAIL_BYTES));
      int length = tail.getInt();
      if (tail.getInt() != MAGIC || length < 0 || length > tailAt) {
        throw new DamagedException("it does not end like an index");
      }
      Summary summary = Archive.decode(SUMMARY, Frames.read(file, tailAt - length, length, true));
      return new FileIndex(path, summary, tailAt - length - Long.BYTES * (summary.parts() + 1L));
    }
  }

  /** The sources must give each archive its number in this list. */
  static void write(int tier, List<Extent> archives, List<Source> sources, OutputStream out)
      throws IOException {
    assert archives.size() <= MOST_ARCHIVES;
    int split = Integer.highestOneBit(Math.max(1, archives.size() / ARCHIVES_FOR_FEWEST_PARTS));
    var summary = new Summary(tier, KeyIndex.PARTS * split, archives);
    var starts = ByteBuffer.allocate(Long.BYTES * (summary.parts() + 1));
    try (var zstd = new ZstdCompressCtx().setLevel(1).setChecksum(true)) {
      long written = 0;
      for (int coarse = 0; coarse < KeyIndex.PARTS; coarse++) {
        long[] pairs = sortedPairs(sources, coarse);
        for (int part = coarse * split, to = 0; part < (coarse + 1) * split; part++) {
          int from = to;
          while (to < pairs.length && partOf(hashIn(pairs[to]), summary) == part) {
            to++;
          }
          byte[] frame = zstd.compress(PAIRS.encode(new Pairs(part, stepsOf(pairs, from, to))));
          out.write(frame);
          starts.putLong(written);
          written += frame.length;
        }
      }
      out.write(starts.putLong(written).array());
      byte[] end = zstd.compress(SUMMARY.encode(summary));
      out.write(end);
      out.write(ByteBuffer.allocate(TAIL_BYTES).putInt(end.length).putInt(MAGIC).array());
    }
  }

  /** For one search. False only for a file that lacks one of the keys. It asks each index once. */
  static Predicate<Volume> mayHave(List<Key> keys) {
    var answers = new HashMap<FileIndex, BitSet>();
    return volume -> {
      Entry entry = volume.entry();
      return entry == null
          ? volume.mayHave(keys)
          : answers.computeIfAbsent(entry.index(), it -> it.archivesWith(keys)).get(entry.number());
    };
  }

  static long pair(int hash, int number) {
    return (long) hash << NUMBER_BITS | number;
  }

  Path path() {
    return path;
  }

  int tier() {
    return summary.tier();
  }

  List<Extent> archives() {
    return summary.archives();
  }

  /** Whether it could not be read, and should be made again. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** {@code numbers} has each archive's number in the new index, or -1 to leave it out. */
  Source asSource(int[] numbers) throws IOException {
    FileChannel file = open();
    int split = summary.parts() / KeyIndex.PARTS;
    return new Source() {
      @Override
      public LongStream pairsIn(int coarse) throws IOException {
        var kept = LongStream.builder();
        for (int part = coarse * split; part < (coarse + 1) * split; part++) {
          for (long pair : read(file, part)) {
            if (numbers[numberIn(pair)] >= 0) {
              kept.add(pair(hashIn(pair), numbers[numberIn(pair)]));
            }
          }
        }
        return kept.build();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private BitSet archivesWith(List<Key> keys) {
    var found = new BitSet();
    found.set(0, archives().size());
    for (Key key : keys) {
      try (FileChannel file = open()) {
        int hash = KeyIndex.hash(key);
        var having = new BitSet();
        LongStream.of(read(file, partOf(hash, summary)))
            .filter(pair -> hashIn(pair) == hash)
            .forEach(pair -> having.set(numberIn(pair)));
        found.and(having);
      } catch (IOException _) {
        // Each of its archives is then opened. It may only have been merged into another.
      }
    }
    return found;
  }

  private FileChannel open() throws IOException {
    try {
      return FileChannel.open(path);
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }

  private long[] read(FileChannel file, int part) throws IOException {
    try {
      long at = startsAt + (long) Long.BYTES * part;
      var bounds = ByteBuffer.wrap(Pages.readAt(file, at, 2 * Long.BYTES));
      long start = bounds.getLong();
      long end = bounds.getLong();
      if (start < 0 || end < start || end > startsAt) {
        throw new DamagedException("a part lies outside the index");
      }
      Pairs pairs = Archive.decode(PAIRS, Frames.read(file, start, (int) (end - start), true));
      if (pairs.part() != part) {
        throw new DamagedException("a part is in another's place");
      }
      long[] steps = pairs.steps();
      for (int i = 1; i < steps.length; i++) {
        steps[i] += steps[i - 1];
      }
      return steps;
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }

  private static long[] sortedPairs(List<Source> sources, int part) throws IOException {
    var all = LongStream.builder();
    for (Source source : sources) {
      source.pairsIn(part).forEach(all);
    }
    return all.build().sorted().toArray();
  }

  private static long[] stepsOf(long[] pairs, int from, int to) {
    var steps = new long[to - from];
    Arrays.setAll(steps, i -> pairs[from + i] - (i == 0 ? 0 : pairs[from + i - 1]));
    return steps;
  }

  private static int partOf(int hash, Summary summary) {
    return (int) (((long) hash * summary.parts()) >>> KeyIndex.HASH_BITS);
  }

  private static int hashIn(long pair) {
    return (int) (pair >>> NUMBER_BITS);
  }

  private static int numberIn(long pair) {
    return (int) pair & (MOST_ARCHIVES - 1);
  }
}
