package latchkey.drill.load.device;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import latchkey.drill.load.net.Reactor;

/**
 * The probes that one thread owes after the run: each login that is still watched, on each server.
 * With hundreds of servers those are far more than a process has sockets, so they leave at a steady
 * pace. None is dropped, and the load stays until all have been answered.
 */
final class LastProbes {
  /** That is 8,000 a second, or under half of what a thread can send. */
  private static final int PER_TICK = 16;

  private final Reactor reactor;
  private final Queue<Iterator<Runnable>> rounds = new ArrayDeque<>();

  LastProbes(Reactor reactor) {
    this.reactor = reactor;
  }

  /** Takes one login's round, each step of which sends a probe. */
  void add(Iterator<Runnable> round) {
    rounds.add(round);
    if (rounds.size() == 1) {
      sendOnNextTick();
    }
  }

  private void sendOnNextTick() {
    reactor.at(reactor.nextTick(reactor.nowUs() + 1), this::sendSome);
  }

  private void sendSome() {
    for (int sent = 0; sent < PER_TICK && !rounds.isEmpty() && !reactor.isOutOfSockets(); ) {
      if (rounds.element().hasNext()) {
        rounds.element().next().run();
        sent++;
      } else {
        rounds.remove();
      }
    }
    if (!rounds.isEmpty()) {
      sendOnNextTick();
    }
  }
}
