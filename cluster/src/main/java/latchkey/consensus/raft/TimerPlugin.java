package latchkey.consensus.raft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.concurrent.TimeUnit;

/**
 * Timers that sleep until they are due; JRaft's own each wake a thousand times a second. JRaft
 * finds this class as a service.
 */
@SPI(priority = 1)
public final class TimerPlugin extends DefaultRaftTimerFactory {
  /**
   * A follower only looks at how long its leader has been silent when this timer fires. Looking
   * once a time-out, as JRaft does, can take two and a half time-outs to notice a death.
   */
  public static final int LOOKS_PER_TIMEOUT = 4;

  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new DefaultTimer(1, name) {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return super.newTimeout(task, delay / LOOKS_PER_TIMEOUT, unit);
      }
    };
  }
}
