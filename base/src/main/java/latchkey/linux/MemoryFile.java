package latchkey.linux;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files that are in no folder, and so depend on no folder's room or mount options. */
public final class MemoryFile {
  private static final int MFD_CLOEXEC = 1;

  private MemoryFile() {}

  /** A path to these bytes, which lasts as long as this process. */
  public static Path of(String name, byte[] content) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long label = arena.allocateFrom(name).address();
      int descriptor = new Linux().call(Call.MEMFD_CREATE, label, MFD_CLOEXEC, 0);
      Path path = Path.of("/proc/self/fd/" + Linux.checked("memfd_create", descriptor));
      return Files.write(path, content);
    }
  }
}
