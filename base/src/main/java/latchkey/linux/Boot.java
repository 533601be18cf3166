package latchkey.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** This run of the kernel. */
public final class Boot {
  private Boot() {}

  /**
   * The same for every process of this machine, in containers too, until it restarts. If the kernel
   * does not say, it is like no other.
   */
  public static String id() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      return UUID.randomUUID().toString();
    }
  }
}
