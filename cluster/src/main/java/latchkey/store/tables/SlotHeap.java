package latchkey.store.tables;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Strings of bytes in numbered slots. They lie in a few large blocks, so the collector neither
 * copies nor follows them one by one, and a snapshot shares the blocks as they are.
 *
 * <p>A block is only ever added to. Once a quarter of all blocks is dead, the emptiest one is
 * copied out and dropped.
 */
public final class SlotHeap {
  private static final int FIRST_BLOCK_BYTES = 256;
  private static final int BLOCK_BYTES = 128 << 10;
  private static final int DEAD_ONE_IN = 4;
  private static final int MOST_COMPACTED_BYTES = 4 * BLOCK_BYTES;
  private static final int PAGE_SIZE = 256;

  /** Each string follows its slot and its length. */
  private static final int LABEL_BYTES = 2 * Integer.BYTES;

  private static final long VACANT = -1;
  private static final Block DROPPED = new Block(-1, 0);

  private static final class Block {
    final int number;
    final ByteBuffer bytes;
    int usedBytes;
    int liveBytes;

    Block(int number, int capacity) {
      this.number = number;
      bytes = ByteBuffer.allocate(capacity);
    }
  }

  private final List<Block> blocks = new ArrayList<>();
  private final Deque<Integer> droppedBlocks = new ArrayDeque<>();

  /** For each slot, its block's number above its offset there. */
  private final List<long[]> pages = new ArrayList<>();

  private final BitSet sharedPages = new BitSet();
  private final BitSet taken = new BitSet();

  /** No slot below this one is vacant. */
  private int firstVacant;

  private Block open = DROPPED;
  private long heldBytes;
  private long liveBytes;

  /** Returns its slot. */
  public int add(byte[] head, byte[] body) {
    int slot = taken.nextClearBit(firstVacant);
    taken.set(slot);
    firstVacant = slot + 1;
    if (slot == pages.size() * PAGE_SIZE) {
      pages.add(new long[PAGE_SIZE]);
    }
    write(slot, head, body);
    return slot;
  }

  public void replace(int slot, byte[] head, byte[] body) {
    release(slot);
    write(slot, head, body);
  }

  public void remove(int slot) {
    release(slot);
    taken.clear(slot);
    firstVacant = Math.min(firstVacant, slot);
  }

  /** A buffer of the caller's own, from its position to its limit. Nobody may write to it. */
  public ByteBuffer get(int slot) {
    return read(blocks, pages, slot);
  }

  /** What every slot holds now. Any thread may read it later. */
  public IntFunction<ByteBuffer> freeze() {
    List<Block> blocksNow = List.copyOf(blocks);
    List<long[]> pagesNow = List.copyOf(pages);
    sharedPages.set(0, pages.size());
    return slot -> read(blocksNow, pagesNow, slot);
  }

  long heldBytes() {
    return heldBytes;
  }

  private void write(int slot, byte[] head, byte[] body) {
    int length = head.length + body.length;
    if (!hasRoomFor(length)) {
      compact();
    }
    int at = reserve(slot, length);
    open.bytes.put(at, head).put(at + head.length, body);
  }

  private boolean hasRoomFor(int length) {
    return open.usedBytes + LABEL_BYTES + length <= open.bytes.capacity();
  }

  /** Returns where in the open block the string goes. */
  private int reserve(int slot, int length) {
    int size = LABEL_BYTES + length;
    if (!hasRoomFor(length)) {
      openABlock(Math.max(size, Math.clamp(liveBytes / 8, FIRST_BLOCK_BYTES, BLOCK_BYTES)));
    }
    int at = open.usedBytes;
    open.bytes.putInt(at, slot).putInt(at + Integer.BYTES, length);
    open.usedBytes += size;
    open.liveBytes += size;
    liveBytes += size;
    point(slot, addressOf(open, at));
    return at + LABEL_BYTES;
  }

  private void openABlock(int capacity) {
    Block full = open;
    if (droppedBlocks.isEmpty()) {
      droppedBlocks.push(blocks.size());
      blocks.add(DROPPED);
    }
    open = new Block(droppedBlocks.pop(), capacity);
    blocks.set(open.number, open);
    heldBytes += capacity;
    dropIfDead(full);
  }

  private void release(int slot) {
    long address = addressIn(pages, slot);
    Block block = blocks.get((int) (address >> Integer.SIZE));
    int size = LABEL_BYTES + block.bytes.getInt((int) address + Integer.BYTES);
    block.liveBytes -= size;
    liveBytes -= size;
    point(slot, VACANT);
    dropIfDead(block);
  }

  private void dropIfDead(Block block) {
    if (block.liveBytes == 0 && isFull(block)) {
      blocks.set(block.number, DROPPED);
      droppedBlocks.push(block.number);
      heldBytes -= block.bytes.capacity();
    }
  }

  private boolean isFull(Block block) {
    return !block.equals(open) && !block.equals(DROPPED);
  }

  private void compact() {
    for (int leftBytes = MOST_COMPACTED_BYTES; leftBytes > 0 && isWasteful(); ) {
      Block emptiest =
          blocks.stream()
              .filter(this::isFull)
              .min(Comparator.comparingDouble(it -> (double) it.liveBytes / it.bytes.capacity()))
              .orElseThrow();
      copyOut(emptiest);
      leftBytes -= emptiest.bytes.capacity();
    }
  }

  private boolean isWasteful() {
    long fullBytes = heldBytes - open.bytes.capacity();
    return (fullBytes - (liveBytes - open.liveBytes)) * DEAD_ONE_IN > fullBytes;
  }

  private void copyOut(Block block) {
    for (int at = 0; block.liveBytes > 0; ) {
      int slot = block.bytes.getInt(at);
      int length = block.bytes.getInt(at + Integer.BYTES);
      if (addressIn(pages, slot) == addressOf(block, at)) {
        release(slot);
        int to = reserve(slot, length);
        open.bytes.put(to, block.bytes, at + LABEL_BYTES, length);
      }
      at += LABEL_BYTES + length;
    }
  }

  private void point(int slot, long address) {
    int page = slot / PAGE_SIZE;
    if (sharedPages.get(page)) {
      sharedPages.clear(page);
      pages.set(page, pages.get(page).clone());
    }
    pages.get(page)[slot % PAGE_SIZE] = address;
  }

  private static long addressOf(Block block, int at) {
    return (long) block.number << Integer.SIZE | at;
  }

  private static long addressIn(List<long[]> pages, int slot) {
    return pages.get(slot / PAGE_SIZE)[slot % PAGE_SIZE];
  }

  private static ByteBuffer read(List<Block> blocks, List<long[]> pages, int slot) {
    long address = addressIn(pages, slot);
    ByteBuffer block = blocks.get((int) (address >> Integer.SIZE)).bytes;
    int at = (int) address;
    return ByteBuffer.wrap(block.array(), at + LABEL_BYTES, block.getInt(at + Integer.BYTES));
  }
}
