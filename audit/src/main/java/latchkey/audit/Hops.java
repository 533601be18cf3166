package latchkey.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** An experiment: notes how long each hop of a batch takes, in the folder that HOPS names. */
public final class Hops {
  private static final String FOLDER = System.getenv("HOPS");
  private static final String VARIANT = System.getenv().getOrDefault("VARIANT", "");
  private static final StringBuffer NOTES = new StringBuffer();
  public static volatile long startedNs;

  static {
    if (FOLDER != null) {
      Thread.ofPlatform().daemon().name("hops").start(Hops::save);
    }
  }

  private Hops() {}

  public static boolean on(char letter) {
    return VARIANT.indexOf(letter) >= 0;
  }

  /** With the variant S, five switches take turns. Otherwise this is 0. */
  public static int slot() {
    return on('S') ? (int) (System.nanoTime() / 400_000_000L % 5) : 0;
  }

  public static long note(String hop, long sinceNs) {
    long now = System.nanoTime();
    if (FOLDER != null) {
      synchronized (NOTES) {
        NOTES.append(hop).append(' ').append(now / 1000).append(' ');
        NOTES.append((now - sinceNs) / 1000).append('\n');
      }
    }
    return now;
  }

  private static void save() {
    try {
      while (true) {
        Thread.sleep(500);
        String text;
        synchronized (NOTES) {
          text = NOTES.toString();
          NOTES.setLength(0);
        }
        Files.writeString(
            Path.of(FOLDER, "" + ProcessHandle.current().pid()),
            text,
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
