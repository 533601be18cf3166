package latchkey.audit.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;

/** How full a disk is. Records stop at a reserve, which is left for logs and snapshots. */
public record Space(long freeBytes, long diskBytes) {
  private static final long MAX_RESERVE_BYTES = 4L << 30;
  private static final long SAMPLE_NS = MILLISECONDS.toNanos(10);

  /** Records take far longer than this to use so much room. */
  private static final long AMPLE_SAMPLE_NS = MILLISECONDS.toNanos(900);

  private static final long AMPLE_BYTES = 2L << 30;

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

  /** A gauge for one folder that measures only now and then, and not for each sync. */
  public static Gauge sampled() {
    record Sample(Space space, long atNs) {}
    var last = new AtomicReference<Sample>();
    return folder -> {
      Sample sample = last.get();
      if (sample == null || System.nanoTime() - sample.atNs() > sample.space().lastsNs()) {
        sample = new Sample(of(folder), System.nanoTime());
        last.set(sample);
      }
      return sample.space();
    };
  }

  /** What ordinary records may still use. */
  long roomBytes() {
    return freeBytes - reserveBytes();
  }

  /** Vital records, which are few, may use a quarter of the reserve. */
  boolean takes(boolean vital) {
    return roomBytes() > (vital ? -reserveBytes() / 4 : 0);
  }

  private long lastsNs() {
    return roomBytes() > AMPLE_BYTES ? AMPLE_SAMPLE_NS : SAMPLE_NS;
  }

  private long reserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, diskBytes / 10);
  }
}
