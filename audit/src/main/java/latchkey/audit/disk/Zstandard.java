package latchkey.audit.disk;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import latchkey.linux.MemoryFile;

/**
 * Loads the native library. Left to itself it would need a temporary folder that allows programs.
 */
public final class Zstandard {
  private Zstandard() {}

  /** Call it before anything in the process compresses. */
  @SuppressWarnings("restricted")
  public static synchronized void load() {
    if (Native.isLoaded()) {
      return;
    }
    String name = "libzstd-jni-" + ZstdVersion.VERSION + ".so";
    String resource = "/linux/" + System.getProperty("os.arch") + "/" + name;
    try (InputStream library = requireNonNull(Native.class.getResourceAsStream(resource))) {
      System.load(MemoryFile.of(name, library.readAllBytes()).toString());
      Native.assumeLoaded();
    } catch (IOException | UncheckedIOException | UnsatisfiedLinkError forbidden) {
      // A security policy may forbid code in memory. The library then unpacks itself at first use.
    }
  }
}
