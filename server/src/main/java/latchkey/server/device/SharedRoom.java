package latchkey.server.device;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import latchkey.model.Prefix;
import latchkey.server.device.UpstreamServers.Task;

/** Bounded room for work on virtual threads. A box may hold no more of it than is still free. */
final class SharedRoom {
  private static final int TURNS_FOR_A_BOX = 8;

  /** Work that may block. It shares those turns with its box's other work. */
  interface Job {
    void run(Semaphore turns) throws InterruptedException;
  }

  private record Held(int size, Semaphore turns) {}

  private final Semaphore room;
  private final Map<Prefix, Held> byBox = new ConcurrentHashMap<>();

  SharedRoom(int size) {
    room = new Semaphore(size);
  }

  /** False if there is no room for the job. */
  boolean start(Prefix box, int size, Job job) {
    Held held =
        requireNonNull(
            byBox.merge(
                box,
                new Held(size, new Semaphore(TURNS_FOR_A_BOX, true)),
                (old, _) -> new Held(old.size() + size, old.turns())));
    Task counted =
        () -> {
          try {
            job.run(held.turns());
          } finally {
            release(box, size);
          }
        };
    if (held.size() <= room.availablePermits() && start(room, size, counted)) {
      return true;
    }
    release(box, size);
    return false;
  }

  /** The same for a room that has no shares. */
  static boolean start(Semaphore room, int size, Task task) {
    if (!room.tryAcquire(size)) {
      return false;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } finally {
            room.release(size);
          }
        });
    return true;
  }

  private void release(Prefix box, int size) {
    byBox.computeIfPresent(
        box, (_, held) -> held.size() == size ? null : new Held(held.size() - size, held.turns()));
  }
}
