package latchkey.consensus.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import latchkey.runtime.Loop;

/**
 * A loop in the shape of the thread pool that JRaft wants. Each new entry is then sent to both
 * followers by the thread that owns their connections, instead of waking two more on the way.
 */
final class LoopPool extends ThreadPoolExecutor {
  private static final AtomicInteger NAMES = new AtomicInteger();

  private final Loop loop;

  private LoopPool(Loop loop) {
    super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
    this.loop = loop;
  }

  /** A new JRaft group name whose tasks run on this loop. Members need not agree on the name. */
  static String groupOn(Loop loop) {
    String name = "group-" + NAMES.incrementAndGet();
    ThreadPoolsFactory.registerThreadPool(name, new LoopPool(loop));
    return name;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }
}
