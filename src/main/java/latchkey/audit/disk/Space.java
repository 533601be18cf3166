package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Path;

/** How full a disk is. Records stop at a reserve, which is left for logs and snapshots. */
public record Space(long freeBytes, long diskBytes) {
  private static final long MAX_RESERVE_BYTES = 4L << 30;

  /** Measures the disk that a folder is on. */
  public interface Gauge {
    Space of(Path folder) throws IOException;
  }

  public static Space of(Path folder) throws IOException {
    long diskBytes = folder.toFile().getTotalSpace();
    if (diskBytes == 0) {
      throw new IOException("cannot measure the disk of " + folder);
    }
    return new Space(folder.toFile().getUsableSpace(), diskBytes);
  }

  /** What ordinary records may still use. */
  long roomBytes() {
    return freeBytes - reserveBytes();
  }

  /** Vital records, which are few, may use a quarter of the reserve. */
  boolean takes(boolean vital) {
    return roomBytes() > (vital ? -reserveBytes() / 4 : 0);
  }

  private long reserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, diskBytes / 10);
  }
}
