package latchkey.runtime;

import java.nio.file.Files;
import java.nio.file.Path;

/** For an experiment only: one letter turns one design on. */
public final class Knobs {
  private static volatile long on;

  static {
    Thread.ofPlatform()
        .daemon()
        .name("knobs")
        .start(
            () -> {
              while (true) {
                try {
                  Thread.sleep(25);
                  long all = 0;
                  for (byte it : Files.readAllBytes(Path.of("/tmp/login-knobs"))) {
                    all |= 1L << it;
                  }
                  on = all;
                } catch (java.io.IOException | InterruptedException _) {
                  on = 0;
                }
              }
            });
  }

  private Knobs() {}

  public static boolean has(char letter) {
    return (on >>> letter & 1) != 0;
  }
}
