package latchkey.feed;

import java.util.concurrent.atomic.AtomicLongArray;
import latchkey.model.Line;
import latchkey.model.Subject;

/**
 * The newest index at which a mark may have hit each line, in fixed memory.
 *
 * <p>Whatever was learnt of a line at or after that index still holds, so a mark flushes cached
 * lines without anyone looking for them. Names that share a slot cost a needless second look, never
 * a missed one. One thread writes, and any may read.
 */
public final class Touches {
  private static final int SLOT_BITS = 16;

  private final AtomicLongArray slots = new AtomicLongArray(1 << SLOT_BITS);
  private volatile long everything;

  public long latest(Line line) {
    return latest(line.user(), line.device());
  }

  public long latest(String principal, String device) {
    return latest(principal.hashCode(), device.hashCode());
  }

  /** By the hash codes of the two names. */
  public long latest(int principal, int device) {
    long ofUser = slots.get(slot(principal, 0));
    long ofDevice = slots.get(slot(0, device));
    long ofPair = slots.get(slot(principal, device));
    return Math.max(Math.max(ofUser, ofDevice), Math.max(ofPair, everything));
  }

  void touch(Subject subject, long index) {
    slots.set(slot(subject.principal().hashCode(), subject.device().hashCode()), index);
  }

  void touchEverything(long index) {
    everything = index;
  }

  private static int slot(int principal, int device) {
    int mixed = (principal * 0x85ebca6b + device) * 0x9e3779b9;
    return mixed >>> (Integer.SIZE - SLOT_BITS);
  }
}
