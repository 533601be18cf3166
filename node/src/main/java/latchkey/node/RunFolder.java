package latchkey.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import latchkey.config.SecretFile;

/** Where a store member keeps its promise record. */
final class RunFolder {
  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");

  private RunFolder() {}

  /**
   * Creates the folder, and refuses one whose record could lie: one that a restored disk could
   * bring back, or that another user made first in a shared place.
   */
  static void prepare(Path folder) throws IOException {
    SecretFile.createFolder(folder);
    if (!IN_MEMORY.contains(Files.getFileStore(folder).type())) {
      throw new IOException("run_dir " + folder + " is on a disk; put it under /dev/shm or /run");
    }
    if ((int) Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS)
        != (int) new UnixSystem().getUid()) {
      throw new IOException("run_dir " + folder + " belongs to another user");
    }
  }
}
