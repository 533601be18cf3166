package latchkey.server.device;

import java.util.concurrent.atomic.AtomicReferenceArray;
import latchkey.model.names.LoginName;
import latchkey.tacacs.Request;
import org.jspecify.annotations.Nullable;

/**
 * The callers that devices have named lately, by the bytes that name them. A shell's next request
 * then needs no text decoded. It only saves work: a caller may lose its place to another at any
 * time. Any thread may call it.
 */
final class Shells {
  /** So a full table takes about a thirtieth of the heap. */
  private static final int HEAP_BYTES_PER_SLOT = 32_768;

  private static final int MOST_SLOTS = 1 << 17;

  /** No real device names a caller at such length. */
  private static final int MAX_KEY_BYTES = 160;

  /** A caller may be in either slot of a pair. */
  private final AtomicReferenceArray<@Nullable Shell> slots =
      new AtomicReferenceArray<>(
          Integer.highestOneBit(
              Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SLOT, 2, MOST_SLOTS)));

  Shell of(TacacsDevice device, Request request) {
    int hash = hashOf(device, request);
    Shell known = at(hash, hash, device, request);
    known = known != null ? known : at(hash ^ 1, hash, device, request);
    return known != null ? known : add(device, request, hash);
  }

  private Shell add(TacacsDevice device, Request request, int hash) {
    var shell = new Shell(device, device.asker(request.caller()), request.callerKey(), hash);
    // Whom an abbreviation stands for depends on the other principals.
    if (shell.key.length <= MAX_KEY_BYTES && !LoginName.parse(shell.asker.user()).isAbbreviated()) {
      int slot = slotOf(hash);
      Shell displaced = slots.getAndSet(slot, shell);
      if (displaced != null) {
        slots.setRelease(slot ^ 1, displaced);
      }
    }
    return shell;
  }

  /** What is dropped soon costs the collector nothing. */
  void forget(TacacsDevice device, Request request) {
    int hash = hashOf(device, request);
    for (int other = 0; other <= 1; other++) {
      if (at(hash ^ other, hash, device, request) != null) {
        slots.setRelease(slotOf(hash ^ other), null);
      }
    }
  }

  private @Nullable Shell at(int place, int hash, TacacsDevice device, Request request) {
    Shell known = slots.getAcquire(slotOf(place));
    return known != null
            && known.hash == hash
            && known.device.equals(device)
            && request.hasCallerKey(known.key)
        ? known
        : null;
  }

  private int slotOf(int hash) {
    return hash & (slots.length() - 1);
  }

  private static int hashOf(TacacsDevice device, Request request) {
    long mixed = (request.callerHash() * 31L + device.hashCode()) * 0x9e3779b97f4a7c15L;
    return (int) (mixed >>> Integer.SIZE);
  }
}
