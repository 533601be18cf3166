package latchkey.audit.columns;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import latchkey.audit.Counter;
import latchkey.audit.DamagedException;
import latchkey.audit.Key;
import latchkey.audit.Ranges;
import latchkey.audit.Sifter;

/** Some rows of a page, which can be narrowed down, and printed as the lines that they were. */
public final class Selection {
  /** Takes whole lines. The array is used again. */
  public interface Printer {
    void print(byte[] lines, int offset, int length) throws IOException;
  }

  private static final int PRINTED_AT_ONCE = 32 << 10;

  private final List<BlockRows> blocks;

  Selection(List<Block> blocks) {
    this.blocks = blocks.stream().map(BlockRows::new).toList();
  }

  public void keep(Key key) throws IOException {
    for (BlockRows block : left()) {
      block.keep(key);
    }
  }

  /** Keeps all the rows whose lines would pass. */
  public void keep(Sifter sifter) throws IOException {
    for (BlockRows block : left()) {
      block.keep(sifter);
    }
  }

  public void keepOnly(Ranges wanted) throws IOException {
    for (BlockRows block : left()) {
      block.keepOnly(wanted);
    }
  }

  public void keepPeriod(long sinceMs, long untilMs) throws IOException {
    for (BlockRows block : left()) {
      block.keepPeriod(sinceMs, untilMs);
    }
  }

  /** The times of its rows, in no order. */
  public long[] times() throws IOException {
    var times = LongStream.builder();
    for (BlockRows block : left()) {
      long[] all = block.block.times();
      block.rows.stream().forEach(row -> times.add(all[row]));
    }
    return times.build().toArray();
  }

  /** Lets go of all that has been decompressed, and keeps the choice of rows. */
  public void shed() {
    blocks.forEach(it -> it.block.shed());
  }

  /** Counts those that its census takes. */
  public void countIn(Counter counter) throws IOException {
    keepPeriod(counter.census().sinceMs(), counter.census().untilMs());
    keep(counter.sifter());
    for (BlockRows block : left()) {
      block.countIn(counter);
    }
  }

  public byte[] lines() throws IOException {
    return firstLines(Integer.MAX_VALUE);
  }

  /** The first of them that take about so many bytes. */
  public byte[] firstLines(int mostBytes) throws IOException {
    var lines = new ByteArrayOutputStream();
    print(lines::write, mostBytes);
    return lines.toByteArray();
  }

  /** In their first order. It stops soon after so many bytes. */
  public void print(Printer printer, int mostBytes) throws IOException {
    List<BlockRows> left = left();
    var cursors = new Cursor[left.size()];
    var out = new Bytes();
    long printed = 0;
    try {
      for (byte turn : turnsOf(left)) {
        if (turn < 0) {
          continue;
        }
        if (cursors[turn] == null) {
          cursors[turn] = new Cursor(left.get(turn).block, left.get(turn).rows);
        }
        cursors[turn].printNext(out);
        if (printed + out.length >= mostBytes) {
          break;
        }
        if (out.length >= PRINTED_AT_ONCE) {
          printer.print(out.array, 0, out.length);
          printed += out.length;
          out.length = 0;
        }
      }
    } catch (IndexOutOfBoundsException _) {
      throw new DamagedException("a page's columns do not fit together");
    }
    printer.print(out.array, 0, out.length);
  }

  /** For each place in the page, the index of the block whose row is to be printed there, or -1. */
  private static byte[] turnsOf(List<BlockRows> left) throws IOException {
    if (left.size() == 1) {
      return new byte[left.getFirst().rows.cardinality()];
    }
    int end = 0;
    for (BlockRows block : left) {
      end = Math.max(end, (int) block.block.places()[block.rows.length() - 1] + 1);
    }
    var turns = new byte[end];
    Arrays.fill(turns, (byte) -1);
    for (int i = 0; i < left.size(); i++) {
      long[] places = left.get(i).block.places();
      byte turn = (byte) i;
      left.get(i).rows.stream().forEach(row -> turns[(int) places[row]] = turn);
    }
    return turns;
  }

  public int count() {
    return blocks.stream().mapToInt(it -> it.rows.cardinality()).sum();
  }

  private List<BlockRows> left() {
    return blocks.stream().filter(it -> !it.rows.isEmpty()).toList();
  }
}
