package latchkey.wire;
import java.nio.file.*;
/** For an experiment: switches that change during a run, and a log of slow steps. */
@SuppressWarnings({"NullAway", "CatchAndPrintStackTrace", "EmptyCatch", "NonFinalStaticField"})
public final class Probe {
  private Probe() {}
  public static volatile String mode = "";
  public static volatile java.util.function.Function<Object, Object> links;
  private static final java.util.Queue<String> LINES = new java.util.concurrent.ConcurrentLinkedQueue<>();
  public static void slow(String what, long fromNanos, long limitUs) {
    long now = System.nanoTime();
    if (now - fromNanos > limitUs * 1000) {
      LINES.add(new StringBuilder().append(fromNanos).append(' ').append(now).append(' ').append(what).toString());
    }
  }
  public static void start() {
    Thread.ofPlatform().daemon().name("probe").start(() -> {
      while (true) {
        try {
          Thread.sleep(20);
          mode = Files.readString(Path.of("/tmp/latchkey-knobs"));
          if (mode.equals("dump") && !LINES.isEmpty()) {
            var all = new java.util.ArrayList<String>();
            while (!LINES.isEmpty()) { all.add(LINES.poll()); }
            Files.write(Path.of("/tmp/probe." + ProcessHandle.current().pid()), all, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          }
        } catch (Exception e) { }
      }
    });
  }
}
